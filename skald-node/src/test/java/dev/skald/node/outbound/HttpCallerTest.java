package dev.skald.node.outbound;

import static dev.skald.node.TestLoops.LOOPBACK;
import static dev.skald.node.TestLoops.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Http;
import dev.skald.node.TestLoops;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.setup.ClusterSetup;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class HttpCallerTest {
  private static final String OK = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}";

  /** In a scripted answer, closes the connection. */
  private static final String CLOSE = "<close>";

  private final TestLoops loops = new TestLoops(1).start();
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private final AtomicInteger opened = new AtomicInteger();
  private final AtomicInteger closed = new AtomicInteger();
  private HttpCaller caller = new HttpCaller(loops.first(), 3);
  private volatile String answer = OK;
  private ServerSocket server;
  private URI uri;

  public record Charge(String id) {}

  @BeforeEach
  void start() throws IOException {
    serve(new ServerSocket(0, 50, LOOPBACK), "http");
  }

  @AfterEach
  void stop() throws IOException {
    server.close();
    loops.close();
  }

  @Test
  void sendsJsonAndReadsItOnOneConnection() throws Exception {
    answer =
        "HTTP/1.1 402 No\r\nRetry-After: 3\r\nContent-Length: 16\r\n\r\n{\"id\":\"c\",\"x\":1}";
    Http.Request request = Http.post(uri.resolve("/é?a=b"), new Charge("é")).header("Key", "é");
    Http.Response response = send(request).get();
    send(request).get();

    assertThat(response.status()).isEqualTo(402);
    assertThat(response.header("retry-after")).contains("3");
    assertThat(response.json(Charge.class)).isEqualTo(new Charge("c"));
    assertThat(requests.getFirst())
        .isEqualTo(
            "POST /%C3%A9?a=b HTTP/1.1\r\nHost: "
                + uri.getAuthority()
                + "\r\nKey: é\r\nContent-Type: application/json\r\nContent-Length: 11\r\n\r\n"
                + "{\"id\":\"é\"}");
    assertThat(opened).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n{\r\n1\r\n}\r\n0\r\n\r\n",
        "HTTP/1.1 103 Early Hints\r\n\r\n" + OK,
        "HTTP/1.0 200 OK\r\n\r\n{}" + CLOSE,
        "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 2\r\n\r\n{}" + CLOSE,
        OK + "HTTP/1.1 500 Stray\r\nContent-Length: 0\r\n\r\n"
      })
  void readsEveryFormOfAnswer(String form) throws Exception {
    answer = form;
    for (int i = 0; i < 3; i++) {
      assertThat(send(Http.get(uri)).get().body()).asString(UTF_8).isEqualTo("{}");
    }
  }

  @Test
  void theAnswerToHeadHasNoBody() throws Exception {
    answer = "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n";
    assertThat(send(new Http.Request("HEAD", uri, Map.of(), null)).get().body()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {CLOSE, "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n{}" + CLOSE, "junk\r\n\r\n"})
  void aBrokenAnswerFailsAndIsNotRetried(String broken) throws Exception {
    send(Http.get(uri)).get();
    answer = broken;
    assertThatThrownBy(send(Http.get(uri))::get).hasCauseInstanceOf(IOException.class);
    assertThat(requests).hasSize(2);
  }

  @Test
  void anOversizedAnswerFails() {
    answer = "HTTP/1.1 200 OK\r\n\r\n" + "x".repeat(ServiceConnection.MAX_RESPONSE + 1);
    assertThatThrownBy(send(Http.get(uri))::get).hasMessageContaining("an answer of over");
  }

  @Test
  void timeOutsCloseConnectionsAndEndCallsThatStillWait() {
    answer = "";
    var calls = IntStream.range(0, 8).mapToObj(i -> caller.send(Http.get(uri), 500)).toList();
    for (var call : calls) {
      assertThatThrownBy(call.toCompletableFuture()::get)
          .hasCauseInstanceOf(TimeoutException.class);
    }
    eventually(() -> assertThat(closed).hasValue(opened.get()));
    answer = OK;
    assertThat(send(Http.get(uri)).join().status()).isEqualTo(200);
  }

  @Test
  void callsBeyondTheConnectionLimitWaitTheirTurn() {
    var calls = IntStream.range(0, 200).mapToObj(i -> send(Http.get(uri))).toList();
    assertThat(calls).allMatch(call -> call.join().status() == 200);
    assertThat(opened).hasValueBetween(1, 3);
  }

  @Test
  void aRefusedConnectionFails() {
    URI nobody = URI.create("http://127.0.0.1:" + TestLoops.freePorts());
    assertThatThrownBy(send(Http.get(nobody))::get).hasCauseInstanceOf(ConnectException.class);
  }

  @Test
  void requestsThatCouldBeMisreadAreNeverSent() {
    for (Http.Request request :
        List.of(
            Http.get(uri).header("Key", "a\r\nOther: b"),
            Http.get(uri).header("Key", "a\nb"),
            Http.get(uri).header("Key\r\nOther", "b"),
            Http.get(uri).header("content-length", "5"),
            new Http.Request("GET /other", uri, Map.of(), null),
            Http.get(URI.create("ftp://" + uri.getAuthority())),
            Http.get(URI.create("/relative")))) {
      assertThatThrownBy(send(request)::get).hasCauseInstanceOf(IllegalArgumentException.class);
    }
    assertThat(opened).hasValue(0);
  }

  @Test
  void httpsChecksTheAuthorityAndTheHost(@TempDir Path dir) throws Exception {
    var cluster = ClusterSetup.onLoopback(1, 9000).write(dir);
    var identity = NodeConfig.load(cluster.nodes().getFirst().config()).peer().identity();
    var tls =
        SslContextBuilder.forServer(identity.certificate().toFile(), identity.key().toFile())
            .sslProvider(SslProvider.JDK)
            .build();
    server.close();
    var sockets = ((JdkSslContext) tls).context().getServerSocketFactory();
    serve(sockets.createServerSocket(0, 50, LOOPBACK), "https");
    assertThatThrownBy(send(Http.get(uri))::get).hasMessageContaining("SSL");

    var trust = SslContextBuilder.forClient().trustManager(cluster.authority().toFile());
    caller = new HttpCaller(loops.first(), 3, trust::build);
    URI otherName = URI.create("https://localhost:" + uri.getPort());
    assertThatThrownBy(send(Http.get(otherName))::get).hasMessageContaining("SSL");
    assertThat(requests).isEmpty();
    assertThat(send(Http.get(uri)).get().status()).isEqualTo(200);
  }

  @Test
  void blockingWorkRunsOffTheLoopAndIsInterruptedAtItsTimeOut() throws Exception {
    var virtual = Blocking.run(loops.first(), () -> Thread.currentThread().isVirtual(), 60_000);
    assertThat(virtual.toCompletableFuture().get()).isTrue();

    Semaphore interrupted = new Semaphore(0);
    var endless =
        Blocking.run(
            loops.first(),
            () -> {
              try {
                new Semaphore(0).acquire();
              } catch (InterruptedException e) {
                interrupted.release();
              }
              return 1;
            },
            50);
    assertThatThrownBy(endless.toCompletableFuture()::get)
        .hasCauseInstanceOf(TimeoutException.class);
    interrupted.acquire();
  }

  private CompletableFuture<Http.Response> send(Http.Request request) {
    return caller.send(request, 60_000).toCompletableFuture();
  }

  private void serve(ServerSocket listener, String scheme) {
    server = listener;
    uri = URI.create(scheme + "://127.0.0.1:" + listener.getLocalPort());
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket socket = listener.accept();
              opened.incrementAndGet();
              Thread.startVirtualThread(() -> converse(socket));
            }
          } catch (IOException over) {
            // The test has closed the listener.
          }
        });
  }

  private void converse(Socket socket) {
    byte[] buffer = new byte[4096];
    try (socket) {
      InputStream in = socket.getInputStream();
      for (int count; (count = in.read(buffer)) > 0; ) { // Each request is one small write.
        requests.add(new String(buffer, 0, count, UTF_8));
        String script = answer;
        socket.getOutputStream().write(script.replace(CLOSE, "").getBytes(UTF_8));
        if (script.endsWith(CLOSE)) {
          break;
        }
      }
    } catch (IOException gone) {
      // The caller has hung up.
    }
    closed.incrementAndGet();
  }
}
