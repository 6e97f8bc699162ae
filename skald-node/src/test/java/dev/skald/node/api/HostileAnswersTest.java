package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.skald.core.request.Response;
import dev.skald.node.http.HttpServer.Limits;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever the core answers, and whether or not it is read, other clients are served. */
class HostileAnswersTest extends ApiFixture {
  static List<String> values() {
    return List.of(
        "{\"\\uFFFD\":1,\"\\uFFFD\":2}",
        "[".repeat(500) + "]".repeat(500),
        "9".repeat(5000),
        "{\"" + "k".repeat(60_000) + "\":1}",
        "-0.0",
        "1e999999999999",
        "\"é😀\"");
  }

  @ParameterizedTest
  @MethodSource("values")
  void aListingShowsAValueJustAsItsShardDid(String value) throws IOException {
    start(Limits.of(100, 16 << 20), null);
    String row = "{\"key\":\"k\",\"state\":" + value + "}";
    core = request -> ok("{\"objects\":[" + row + "," + row + "],\"next\":null}");

    assertThat(ask("GET /v1/objects/doc?state=true", ADMIN, "").body())
        .isEqualTo("{\"objects\":[" + row + "," + row + "],\"unavailable\":[],\"next\":null}");
  }

  @Test
  void anAnswerThatCannotBeMadeFailsOnlyItsRequest() throws IOException {
    start(Limits.of(100, 16 << 20), null);
    core = request -> ok("{\"objects\":[{");

    assertThat(ask("GET /v1/objects/doc", ADMIN, "").status()).isEqualTo(503);
    assertThat(ask("GET /v1/admin/paused", ADMIN, "").status()).isEqualTo(503);
  }

  @Test
  void aStreamThatIsNotReadTakesNoMoreThanItsShareOfMemory() throws IOException {
    start(Limits.of(100, 16 << 20), null);
    Response large = ok('"' + "x".repeat(50_000) + '"');
    core = request -> large;
    gate = new CompletableFuture<>();
    ByteBuffer waits = ByteBuffer.allocate(60_000);
    for (int id = 0; id < 3000; id++) {
      waits.putInt(id).put((byte) 2).putInt(0);
      waits
          .putShort((short) 1)
          .put("t".getBytes(UTF_8))
          .putShort((short) 1)
          .put("i".getBytes(UTF_8))
          .putShort((short) 0);
    }
    WebSocket.Listener deaf =
        new WebSocket.Listener() {
          @Override
          public void onOpen(WebSocket socket) {}
        };
    try (HttpClient http = HttpClient.newHttpClient()) {
      WebSocket socket =
          http.newWebSocketBuilder()
              .header("Authorization", "Bearer " + CLIENT)
              .buildAsync(URI.create("ws://127.0.0.1:" + port + "/v1/stream"), deaf)
              .join();
      try {
        socket.sendBinary(waits.flip(), true).join();
        await().until(() -> seen.size() == 3000);
        gate.complete(null);

        assertThat(ask("GET /v1/objects/doc/d", ADMIN, "").body()).hasSize(large.body().length);
      } finally {
        socket.abort();
      }
    }
  }
}
