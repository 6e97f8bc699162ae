package dev.skald.node.api;

import static dev.skald.node.TestLoops.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.http.HttpServer.Limits;
import dev.skald.node.security.Tls;
import dev.skald.node.setup.ClusterSetup;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ConnectionsTest extends ApiFixture {
  private static final String CALL = "POST /v1/objects/t/k/h";
  private static final String HEAD = CALL + " HTTP/1.1\r\nAuthorization: Bearer " + CLIENT + "\r\n";
  private static final Limits ROOMY = Limits.of(100, 16 << 20);

  @Test
  void pipelinedRequestsAreAnsweredInOrderRejectedOnesIncluded() throws IOException {
    start(ROOMY, null);
    StringBuilder all = new StringBuilder();
    for (int i = 0; i < 600; i++) {
      all.append(Wire.request(CALL, i % 7 == 6 ? "wrong" : CLIENT, "" + i));
    }
    try (Wire wire = new Wire(port).send(all.toString())) {
      for (int i = 0; i < 600; i++) {
        assertThat(wire.read().body()).matches(i % 7 == 6 ? ".*401.*" : "" + i);
      }
      assertThat(wire.send(Wire.request("HEAD /health", "", "")).readHead().status())
          .isEqualTo(200);
      wire.send(Wire.request(CALL, CLIENT, "1", "Connection: close") + all.substring(0, 500));
      assertThat(wire.read().body()).isEqualTo("1");
      assertThat(wire.closedByServer()).isTrue();
    }
    assertThat(seen).hasSize(600 - 600 / 7 + 1);
  }

  @Test
  void bodiesMayBeChunkedOrAnnounced() throws IOException {
    start(ROOMY, null);
    try (Wire wire = new Wire(port)) {
      wire.send(HEAD + "Transfer-Encoding: chunked\r\n\r\n2\r\n[1\r\n1\r\n]\r\n0\r\n\r\n");
      assertThat(wire.read().body()).isEqualTo("[1]");
      wire.send(HEAD + "Expect: 100-continue\r\nContent-Length: 2\r\n\r\n");
      assertThat(wire.read().status()).isEqualTo(100);
      assertThat(wire.send("{}").read().body()).isEqualTo("{}");
      wire.send(HEAD + "Transfer-Encoding: chunked\r\n\r\n1\r\n7\r\nnonsense\r\n");
      assertThat(wire.read().status()).isEqualTo(400);
      assertThat(wire.closedByServer()).isTrue();
    }
    assertThat(seen).hasSize(2);
  }

  @Test
  void oversizedRequestsAreRefusedAndTheConnectionSurvivesABody() throws IOException {
    start(ROOMY, null);
    String largest = "1".repeat(Request.MAX_BODY);
    try (Wire wire = new Wire(port)) {
      wire.send(HEAD + "Content-Length: " + (largest.length() + 1) + "\r\n\r\n");
      assertThat(wire.read().status()).isEqualTo(413);
      wire.send(largest + "1" + HEAD + "Transfer-Encoding: chunked\r\n\r\n100001\r\n" + largest);
      assertThat(wire.send("1\r\n0\r\n\r\n").read().status()).isEqualTo(413);
      assertThat(wire.send(Wire.request(CALL, CLIENT, largest)).read().body()).isEqualTo(largest);
    }
    assertThat(ask("GET /" + "a".repeat(9000), CLIENT, "").status()).isEqualTo(414);
    assertThat(ask(CALL, CLIENT, "", "X: " + "a".repeat(9000)).status()).isEqualTo(431);
    assertThat(ask("NOT HTTP AT ALL", CLIENT, "").status()).isEqualTo(400);
    assertThat(seen).hasSize(1);
  }

  @Test
  void slowAndIdleClientsAreDroppedButALongWaitIsNot() throws IOException {
    start(new Limits(100, 16 << 20, 1, 2), null);
    gate = new CompletableFuture<>();
    try (Wire waiting = new Wire(port).send(Wire.request(CALL, CLIENT, "1"));
        Wire slowBody = new Wire(port).send(HEAD + "Content-Length: 2\r\n\r\n1");
        Wire slowHead = new Wire(port).send(HEAD);
        Wire silent = new Wire(port)) {
      assertThat(slowBody.read().status()).isEqualTo(408);
      for (Wire wire : List.of(slowBody, slowHead, silent)) {
        assertThat(wire.closedByServer()).isTrue();
      }
      gate.complete(null);
      assertThat(waiting.read().body()).isEqualTo("1");
    }
    assertThat(seen).hasSize(1);
  }

  @Test
  void aClientThatDoesNotReadGetsNoMoreWorkDoneAndIsDropped() throws IOException {
    start(new Limits(100, 16 << 20, 1, 300), null);
    core = request -> Response.ok(new byte[1 << 20]);
    try (Wire wire = new Wire(port)) {
      wire.send(Wire.request(CALL, CLIENT, "").repeat(200));
      eventually(() -> assertThat(seen).isNotEmpty());
      eventually(() -> assertThat(server.connections()).isZero());
      assertThat(seen).hasSizeLessThan(100);
      eventually(() -> assertThat(server.openRequests()).isZero());
    }
  }

  @Test
  void memoryIsHeldUntilTheCoreAnswersEvenIfTheClientLeaves() throws IOException {
    start(Limits.of(100, 1 << 20), null);
    gate = new CompletableFuture<>();
    String large = "1".repeat(600_000);
    new Wire(port).send(Wire.request(CALL, CLIENT, large)).close();
    eventually(() -> assertThat(seen).hasSize(1));

    Wire.Reply refused = ask(CALL, CLIENT, large);
    assertThat(refused.status()).isEqualTo(429);
    assertThat(refused.headers()).containsKey("retry-after");
    assertThat(ask("GET /health", "", "").status()).isEqualTo(200);

    gate.complete(null);
    eventually(() -> assertThat(server.openRequests()).isZero());
    assertThat(ask(CALL, CLIENT, large).status()).isEqualTo(200);
  }

  @Test
  void atTheConnectionLimitStrangersGoFirstAndBusyClientsStay() throws IOException {
    start(Limits.of(2, 1 << 20), null);
    try (Wire known = new Wire(port)) {
      assertThat(known.send(Wire.request(CALL, CLIENT, "1")).read().status()).isEqualTo(200);
      try (Wire stranger = new Wire(port);
          Wire newcomer = new Wire(port)) {
        assertThat(stranger.closedByServer()).isTrue();
        gate = new CompletableFuture<>();
        known.send(Wire.request(CALL, CLIENT, "2"));
        newcomer.send(Wire.request(CALL, CLIENT, "3"));
        eventually(() -> assertThat(seen).hasSize(3));
        try (Wire excess = new Wire(port)) {
          assertThat(excess.closedByServer()).isTrue();
        }
        gate.complete(null);
        assertThat(known.read().body() + newcomer.read().body()).isEqualTo("23");
      }
    }
  }

  @Test
  void atTheConnectionLimitNewcomersDoNotEvictEachOther() throws IOException {
    start(Limits.of(20, 16 << 20), null);
    List<Wire> wires = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      wires.add(new Wire(port));
    }
    for (Wire wire : wires) {
      wire.send(Wire.request(CALL, CLIENT, "1"));
    }
    for (Wire wire : wires) {
      assertThat(wire.read().body()).isEqualTo("1");
    }
    assertThat(server.connections()).isLessThanOrEqualTo(20);
    for (Wire wire : wires) {
      wire.close();
    }
  }

  @Test
  void aShortageOfFilesClosesIdleConnections() throws IOException {
    start(ROOMY, null);
    try (Wire first = new Wire(port);
        Wire second = new Wire(port)) {
      first.send(Wire.request(CALL, CLIENT, "1")).read();
      gate = new CompletableFuture<>();
      second.send(Wire.request(CALL, CLIENT, "2"));
      eventually(() -> assertThat(seen).hasSize(2));
      server.limitConnections(1);
      assertThat(first.closedByServer()).isTrue();
      gate.complete(null);
      assertThat(second.read().body()).isEqualTo("2");
    }
  }

  @Test
  void drainingFinishesOpenRequestsAndTakesNoNewConnections() throws IOException {
    start(ROOMY, null);
    gate = new CompletableFuture<>();
    try (Wire wire = new Wire(port).send(Wire.request(CALL, CLIENT, "1"))) {
      eventually(() -> assertThat(server.openRequests()).isEqualTo(1));
      server.drain();
      eventually(
          () -> assertThatThrownBy(() -> new Wire(port).close()).isInstanceOf(IOException.class));
      gate.complete(null);
      assertThat(wire.read().headers()).containsEntry("connection", "close");
    }
  }

  @Test
  void requestsThatOutlastTheDrainGet503() throws IOException {
    start(ROOMY, null);
    gate = new CompletableFuture<>();
    try (Wire running = new Wire(port).send(Wire.request(CALL, CLIENT, "1"));
        Wire arriving = new Wire(port).send(HEAD + "Content-Length: 2\r\n\r\n1")) {
      eventually(() -> assertThat(server.openRequests()).isEqualTo(2));
      eventually(() -> assertThat(seen).hasSize(1));
      server.drain();
      server.giveUp();
      gate.complete(null);

      assertThat(running.read().status()).isEqualTo(503);
      assertThat(running.closedByServer()).isTrue();
      assertThat(arriving.read().status()).isEqualTo(503);
      eventually(() -> assertThat(server.drained()).isTrue());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void httpsServesBothVersionsWithTheNodesOwnCertificate(HttpClient.Version version)
      throws Exception {
    var cluster = ClusterSetup.onLoopback(1, 9000).write(dir);
    start(
        ROOMY, Tls.clients(NodeConfig.load(cluster.nodes().getFirst().config()).peer().identity()));
    var trust =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(cluster.authority().toFile())
            .build();
    try (HttpClient client =
        HttpClient.newBuilder()
            .version(version)
            .sslContext(((JdkSslContext) trust).context())
            .build()) {
      assertThat(call(client, "wrong", "1").get().statusCode()).isEqualTo(401);
      String large = "1".repeat(Request.MAX_BODY);
      assertThat(call(client, CLIENT, large).get().body()).isEqualTo(large);
      assertThat(call(client, CLIENT, large + large).get().statusCode()).isEqualTo(413);
      gate = new CompletableFuture<>();
      var calls = IntStream.range(0, 20).mapToObj(i -> call(client, CLIENT, "" + i)).toList();
      eventually(() -> assertThat(seen).hasSize(21));
      gate.complete(null);
      for (int i = 0; i < calls.size(); i++) {
        assertThat(calls.get(i).get().body()).isEqualTo("" + i);
        assertThat(calls.get(i).get().version()).isEqualTo(version);
      }
      eventually(() -> assertThat(server.openRequests()).isZero());
    }
  }

  private CompletableFuture<HttpResponse<String>> call(
      HttpClient client, String token, String body) {
    return client.sendAsync(
        HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + port + "/v1/objects/t/k/h"))
            .header("Authorization", "Bearer " + token)
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
