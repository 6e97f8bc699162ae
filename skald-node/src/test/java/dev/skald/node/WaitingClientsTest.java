package dev.skald.node;

import static dev.skald.node.TestLoops.LOOPBACK;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.skald.api.App;
import dev.skald.api.Saga;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.setup.ClusterSetup;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Clients that ask a whole node to wait a minute for a saga which does not end. */
@Timeout(180)
class WaitingClientsTest {
  private static final App APP =
      App.named("waiting")
          .saga(
              Saga.of(
                  "w",
                  Integer.class,
                  plan -> plan.awaitSignal("go", Boolean.class, Duration.ofDays(1))));

  @TempDir Path dir;
  private final HttpClient client = HttpClient.newHttpClient();
  private Skald node;

  @AfterEach
  void stop() {
    client.shutdownNow();
    node.close();
  }

  @Test
  void theirRequestsEndOnceTheyHaveHungUp() throws Exception {
    node = Skald.embedded(APP, dir, 0);
    WebSocket stream =
        client
            .newWebSocketBuilder()
            .header("Authorization", "Bearer " + node.token())
            .buildAsync(
                URI.create("ws://" + node.uri().getAuthority() + "/v1/stream"),
                new WebSocket.Listener() {})
            .get();
    Socket starting = send("PUT", "1");
    awaitSaga();
    Socket inspecting = send("GET", "");
    // Its id, a start, 60,000 ms, and then "w", "b" and "1".
    String start = "00000001" + "01" + "0000ea60" + "000177" + "000162" + "000131";
    stream.sendBinary(ByteBuffer.wrap(HexFormat.of().parseHex(start)), true).get();
    awaitWaiting(3);

    starting.close();
    inspecting.close();
    stream.abort();

    awaitWaiting(0);
  }

  @Test
  void theyAreToldTheStatusWhenTheNodeStops() throws Exception {
    node = Skald.embedded(APP, dir, 0);
    try (Socket starting = send("PUT", "1")) {
      awaitSaga();

      node.close();

      assertThat(starting.getInputStream().readAllBytes())
          .asString(UTF_8)
          .startsWith("HTTP/1.1 202")
          .contains("\"status\":\"running\"");
    }
  }

  @Test
  void aRequestThatOutlastsTheStopGets503() throws Exception {
    node = Skald.embedded(APP, dir, 0);
    try (Socket unfinished = send("PUT", "1", 2)) {
      awaitWaiting(1);

      node.close();

      assertThat(unfinished.getInputStream().readAllBytes())
          .asString(UTF_8)
          .startsWith("HTTP/1.1 503");
    }
  }

  @Test
  void anIdleConnectionIsClosedAfterTheConfiguredTime() throws Exception {
    ClusterSetup.onLoopback(1, 9000).write(dir);
    Path file = ClusterSetup.configFile(dir, 0);
    String text = Files.readString(file).replace("[http]\n", "[http]\nidleTimeout = '1s'\n");
    node = Skald.start(NodeConfig.parse(text, file).withHttpPort(0), APP);

    try (Socket idle = new Socket(LOOPBACK, node.uri().getPort())) {
      idle.setSoTimeout(60_000);
      assertThat(idle.getInputStream().read()).isEqualTo(-1);
    }
  }

  private Socket send(String method, String body) throws IOException {
    return send(method, body, body.length());
  }

  private Socket send(String method, String body, int announcedLength) throws IOException {
    Socket socket = new Socket(LOOPBACK, node.uri().getPort());
    String head =
        "%s /v1/sagas/w/a HTTP/1.1\r\nAuthorization: Bearer %s\r\nPrefer: wait=60\r\nContent-Length: %s\r\n\r\n"
            .formatted(method, node.token(), announcedLength);
    socket.getOutputStream().write((head + body).getBytes(UTF_8));
    return socket;
  }

  private void awaitSaga() {
    await().atMost(Duration.ofSeconds(50)).until(() -> get("/v1/sagas/w/a").contains("running"));
  }

  /** It gives up before the waits would end by themselves. The request for the count is in it. */
  private void awaitWaiting(int count) {
    await()
        .atMost(Duration.ofSeconds(50))
        .until(() -> get("/metrics").contains("\nskald_http_open_requests " + (count + 1) + ".0"));
  }

  private String get(String path) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(node.uri().resolve(path))
            .header("Authorization", "Bearer " + node.adminToken())
            .build();
    return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }
}
