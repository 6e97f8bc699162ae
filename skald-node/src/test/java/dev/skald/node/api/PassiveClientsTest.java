package dev.skald.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.node.http.HttpServer.Limits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients that only wait, or have stopped reading, shut nobody else out. */
class PassiveClientsTest extends ApiFixture {
  private final List<Wire> wires = new ArrayList<>();

  @AfterEach
  void hangUp() throws IOException {
    for (Wire wire : wires) {
      wire.close();
    }
  }

  private Wire send(String line, String header) throws IOException {
    wires.add(new Wire(port));
    return wires.getLast().send(Wire.request(line, ADMIN, "", header));
  }

  @Test
  void waitsLeaveSomeConnectionsToProbes() throws IOException {
    start(Limits.of(20, 16 << 20), null);
    core = request -> ok("{}");
    gate = new CompletableFuture<>();
    for (int i = 0; i < 20; i++) {
      send("GET /v1/sagas/order/o" + i, "Prefer: wait=60");
      await().until(() -> seen.size() == wires.size());
    }

    assertThat(ask("GET /health/alive", "", "").status()).isEqualTo(200);
    assertThat(wires.getLast().read().headers()).containsEntry("connection", "close");
    gate.complete(null);
    assertThat(wires.getFirst().read().headers()).doesNotContainKey("connection");
  }

  /** The state is more than the kernel takes for a client that does not read. */
  @ParameterizedTest
  @CsvSource({"/watch, text/event-stream", "'', application/json"})
  void unreadStatesLeaveRoomForRequestsAndSoonForOtherAnswers(String suffix, String type)
      throws IOException {
    start(Limits.of(100, 20 << 20), null);
    Response large = ok("{\"state\":\"" + "x".repeat(12 << 20) + "\",\"version\":\"a\"}");
    core = request -> request instanceof Request.Invoke ? Response.ok(request.body()) : large;
    for (int i = 0; i < 2; i++) {
      assertThat(send("GET /v1/objects/wallet/c1" + suffix, "Accept: " + type).readHead().status())
          .isEqualTo(200);
    }

    assertThat(ask("POST /v1/objects/wallet/c2/add", CLIENT, "1").status()).isEqualTo(200);
    await()
        .atMost(Duration.ofSeconds(25))
        .pollInterval(Duration.ofMillis(500))
        .until(() -> ask("GET /v1/objects/wallet/c3", ADMIN, "").status() == 200);
  }
}
