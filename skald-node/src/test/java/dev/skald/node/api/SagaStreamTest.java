package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.skald.api.App;
import dev.skald.api.Saga;
import dev.skald.client.ClientOptions;
import dev.skald.client.SagaStarter;
import dev.skald.client.SagaStatus;
import dev.skald.client.SkaldClient;
import dev.skald.client.SkaldException;
import dev.skald.client.StartKey;
import dev.skald.client.Transport;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.node.http.HttpServer.Limits;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client against the real server, over {@code /v1/stream}. */
class SagaStreamTest extends ApiFixture {
  private static final Saga<String, Boolean> ECHO =
      Saga.of(
          "echo", String.class, plan -> plan.awaitSignal("go", Boolean.class, Duration.ofDays(1)));
  private static final Duration WAIT = Duration.ofMinutes(1);

  private final AtomicReference<String> token = new AtomicReference<>(CLIENT);
  private SkaldClient client;

  @BeforeEach
  void connect() throws IOException {
    start(Limits.of(100, 16 << 20), null);
    core =
        request ->
            ok("{\"status\":\"completed\",\"result\":" + new String(request.body(), UTF_8) + "}");
    ClientOptions options =
        ClientOptions.of(List.of(URI.create("http://127.0.0.1:" + port)), CLIENT);
    client = SkaldClient.connect(App.named("echo").saga(ECHO), options.withToken(token::get));
  }

  @AfterEach
  void disconnect() {
    client.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 70_000}) // On the stream, and too large for it.
  void aStartForAnotherHistoryNeverReachesTheCore(int padding) {
    ClientOptions options =
        ClientOptions.of(List.of(URI.create("http://127.0.0.1:" + port)), CLIENT)
            .withTimeout(Duration.ofSeconds(1));
    try (Transport transport = new Transport(options)) {
      SagaStarter starter = new SagaStarter(transport, options);
      starter.tieTo("an/earlier one");
      byte[] input = ("true" + " ".repeat(padding)).getBytes(UTF_8);

      assertThatThrownBy(() -> starter.start("echo", "late", input, StartKey.NONE).join())
          .hasCauseInstanceOf(SkaldException.class);
    }
    assertThat(seen).isEmpty();
  }

  @Test
  void thousandsOfSagasWaitOnOneConnectionAndEachGetsItsOwnAnswer() {
    gate = new CompletableFuture<>();
    var runs =
        IntStream.range(0, 5000)
            .mapToObj(i -> client.async().run(ECHO, "é" + i, text(i), WAIT))
            .toList();
    await().until(() -> seen.size() == runs.size());
    assertThat(server.connections()).isEqualTo(1);
    assertThat(server.openRequests()).isEqualTo(runs.size());
    gate.complete(null);

    for (int i = 0; i < runs.size(); i++) {
      assertThat(runs.get(i).join().result(String.class)).isEqualTo(text(i));
    }
    assertThat(((Request.Start) seen.getFirst()).address()).hasToString("echo/é0");
    await().until(() -> server.openRequests() == 0);
  }

  private static String text(int i) {
    return i + "x".repeat(i % 500 == 0 ? 50_000 : i % 100);
  }

  @Test
  void aSagaThatWaitsHoldsUpNoOther() {
    CompletableFuture<?> slowGate = new CompletableFuture<>();
    gate = slowGate;
    var slow = client.async().run(ECHO, "slow", "1", WAIT);
    await().until(() -> seen.size() == 1);
    gate = CompletableFuture.completedFuture(null);
    assertThat(client.run(ECHO, "quick", "2", WAIT).ended()).isTrue();
    assertThat(slow).isNotDone();
    slowGate.complete(null);
    assertThat(slow.join().result(String.class)).isEqualTo("1");
  }

  @Test
  void largeInputsAndResultsGetThrough() {
    String large = "x".repeat(900_000);
    assertThat(client.run(ECHO, "in", large, WAIT).result(String.class)).isEqualTo(large);
    core = request -> ok("{\"status\":\"completed\",\"result\":\"" + large + "\"}");
    assertThat(client.await(ECHO, "out", WAIT).result(String.class)).isEqualTo(large);
    assertThat(client.await(ECHO, "again", WAIT).result(String.class)).isEqualTo(large);
  }

  @Test
  void anUnknownStartIsRepeatedAndAnAcknowledgedOneIsOnlyAskedAfter() {
    var answers =
        List.of(
                Response.problem(ResultCode.UNKNOWN, "no leader"),
                new Response(ResultCode.ACCEPTED, "{\"status\":\"running\"}".getBytes(UTF_8)),
                ok("{\"status\":\"compensated\"}"))
            .iterator();
    core = request -> answers.next();
    assertThat(client.run(ECHO, "a", "1", WAIT).phase()).isEqualTo(SagaStatus.Phase.COMPENSATED);
    assertThat(seen)
        .extracting(request -> request.getClass().getSimpleName())
        .containsExactly("Start", "Start", "Inspect");
  }

  @Test
  void aWithdrawnTokenStopsWorkingOnAnOpenStreamAndItsSuccessorWorks() throws IOException {
    client.start(ECHO, "a", "1");
    String next = "successor-0123456789abcdef";
    Files.writeString(dir.resolve("client"), next);
    guard.clients().reload();
    assertThatThrownBy(() -> client.start(ECHO, "b", "1"))
        .isInstanceOfSatisfying(SkaldException.class, e -> assertThat(e.status()).isEqualTo(401));
    token.set(next);
    client.start(ECHO, "c", "1");
    assertThat(seen).hasSize(2);
  }

  @Test
  void aTokenThatMayOnlyReadStartsNothing() throws IOException {
    Files.writeString(dir.resolve("client"), "[support] read:echo " + CLIENT);
    guard.clients().reload();
    core = request -> ok("{\"status\":\"completed\"}");
    assertThatThrownBy(() -> client.start(ECHO, "a", "1"))
        .hasMessageContaining("lacks the scope start:echo");
    assertThat(client.await(ECHO, "a", WAIT).ended()).isTrue();
    assertThat(seen).singleElement().isInstanceOf(Request.Inspect.class);
  }

  @Test
  void aStopWaitsForOpenSagasAndTheClientThenLeaves() {
    gate = new CompletableFuture<>();
    var run = client.async().run(ECHO, "a", "1", WAIT);
    await().until(() -> seen.size() == 1);
    server.drain();
    assertThat(server.drained()).isFalse();
    gate.complete(null);
    assertThat(run.join().ended()).isTrue();
    await().until(server::drained);
  }

  /**
   * Each follows a well-formed start: cut short, an unknown operation, and an id that is not UTF-8.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "00",
        "00000002010000000000ff",
        "000000020900000000000174000161" + "0000",
        "0000000201000000000001740001ff0000"
      })
  void aMalformedMessageEndsTheStreamAndNoneOfItRuns(String hex) {
    byte[] message = HexFormat.of().parseHex("000000010100000000000174000161000131" + hex);
    assertClosedWith(1007, message);
  }

  @Test
  void aMessageWhoseFragmentsAreTooLargeTogetherIsToldSo() {
    assertClosedWith(1009, new byte[60 << 10], new byte[5 << 10]);
  }

  private void assertClosedWith(int code, byte[]... fragments) {
    CompletableFuture<Integer> closed = new CompletableFuture<>();
    WebSocket.Listener listener =
        new WebSocket.Listener() {
          @Override
          public CompletionStage<?> onClose(WebSocket socket, int status, String reason) {
            closed.complete(status);
            return null;
          }
        };
    try (HttpClient http = HttpClient.newHttpClient()) {
      WebSocket socket =
          http.newWebSocketBuilder()
              .header("Authorization", "Bearer " + CLIENT)
              .buildAsync(URI.create("ws://127.0.0.1:" + port + "/v1/stream"), listener)
              .join();
      for (int i = 0; i < fragments.length; i++) {
        socket
            .sendBinary(ByteBuffer.wrap(fragments[i]), i == fragments.length - 1)
            .exceptionally(closedMeanwhile -> socket)
            .join();
      }
      assertThat(closed.join()).isEqualTo(code);
      socket.abort();
    }
    assertThat(seen).isEmpty();
  }

  @Test
  void aPlainRequestIsToldWhatTheRouteIs() throws IOException {
    assertThat(ask("GET /v1/stream", CLIENT, "").body()).contains("WebSocket");
    assertThat(ask("GET /v1/stream", "wrong", "").status()).isEqualTo(401);
  }
}
