package dev.skald.node.outbound;

import static dev.skald.node.TestLoops.LOOPBACK;
import static dev.skald.node.TestLoops.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Http;
import dev.skald.api.Service;
import dev.skald.core.port.NotSentException;
import dev.skald.node.TestLoops;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class HttpCallerTest {
  @TempDir static Path spills;

  private static final String OK = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}";

  /** In a scripted answer, closes the connection. */
  private static final String CLOSE = "<close>";

  private final TestLoops loops = new TestLoops(1).start();
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private final AtomicInteger opened = new AtomicInteger();
  private final AtomicInteger closed = new AtomicInteger();
  private HttpCaller caller = new HttpCaller(loops.first(), 3, 64 << 20, spills);
  private volatile String answer = OK;

  /** So many connections, from the first, answer nothing more. */
  private volatile int deadUpTo;

  private Service<?> service =
      Service.of("pay", String.class, "").withKeyLifetime(Duration.ofHours(3));
  private final List<String> lookedUp = new CopyOnWriteArrayList<>();
  private volatile InetAddress[] addresses = {};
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
            "POST /%C3%A9?a=b HTTP/1.1\r\nhost: "
                + uri.getAuthority()
                + "\r\nKey: é\r\nuser-agent: skald\r\naccept-encoding: identity\r\ncontent-type: application/json\r\ncontent-length: 11\r\n\r\n"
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

  @ParameterizedTest
  @CsvSource({"HEAD, 200, 9", "HEAD, 200, 9000000000", "GET, 304, 9000000"})
  void anAnswerWithNoBodyMayNameAnyLength(String method, int status, String length)
      throws Exception {
    answer = "HTTP/1.1 " + status + " OK\r\nContent-Length: " + length + "\r\n\r\n";
    Http.Response response = send(new Http.Request(method, uri, Map.of(), null)).get();

    assertThat(response.body()).isEmpty();
    assertThat(response.header("Content-Length")).contains(length);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {CLOSE, "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n{}" + CLOSE, "junk\r\n\r\n"})
  void aBrokenAnswerFailsAndIsNotRetried(String broken) throws Exception {
    send(Http.get(uri)).get();
    answer = broken;
    assertThatThrownBy(send(Http.get(uri))::get)
        .cause()
        .isInstanceOf(IOException.class)
        .isNotInstanceOf(NotSentException.class);
    assertThat(requests).hasSize(2);
  }

  @Test
  void anOversizedAnswerFails() {
    answer = "HTTP/1.1 200 OK\r\n\r\n" + "x".repeat(ResponseReader.MAX_RESPONSE + 1);
    assertThatThrownBy(send(Http.get(uri))::get).hasMessageContaining("an answer of over");
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 1200})
  void timeOutsCloseConnectionsAndEndCallsThatStillWait(int millis) {
    long began = System.nanoTime();
    answer = "";
    var calls =
        IntStream.range(0, 8).mapToObj(i -> caller.send(service, Http.get(uri), millis)).toList();
    for (var call : calls) {
      assertThatThrownBy(call.toCompletableFuture()::get)
          .hasRootCauseInstanceOf(TimeoutException.class);
      assertThat(System.nanoTime() - began).isGreaterThan(millis * 1_000_000L);
    }
    eventually(() -> assertThat(closed).hasValue(opened.get()));
    answer = OK;
    assertThat(send(Http.get(uri)).join().status()).isEqualTo(200);
  }

  @Test
  void connectionsThatDieSilentlyCostOneTimeOutBetweenThem() {
    openEveryConnection();
    deadUpTo = opened.get();

    assertThatThrownBy(caller.send(service, Http.get(uri), 1000).toCompletableFuture()::get)
        .hasRootCauseInstanceOf(TimeoutException.class);
    assertThat(send(Http.get(uri)).join().status()).isEqualTo(200);
  }

  @Test
  void aMethodCannotBringALineOfItsOwn() {
    Http.Request request = new Http.Request("GET / HTTP/1.1\r\nX:", uri, Map.of(), null);
    assertThatThrownBy(send(request)::get).hasCauseInstanceOf(NotSentException.class);
  }

  private void openEveryConnection() {
    eventually(
        () -> {
          IntStream.range(0, 20)
              .mapToObj(i -> send(Http.get(uri)))
              .toList()
              .forEach(CompletableFuture::join);
          assertThat(opened).hasValueGreaterThanOrEqualTo(3);
        });
  }

  @ParameterizedTest
  @CsvSource({"timeout=0, 2", "'max=9, Timeout=1', 2", "timeout=600, 1", "timeout=soon, 1"})
  void aConnectionIsNotUsedWhenTheServiceIsAboutToCloseIt(String hint, int connections)
      throws Exception {
    answer = "HTTP/1.1 200 OK\r\nKeep-Alive: " + hint + "\r\nContent-Length: 0\r\n\r\n";
    send(Http.get(uri)).get();
    loops.first().submit(() -> {}).sync(); // The read that brought the answer has ended.
    Thread.sleep(600);
    send(Http.get(uri)).get();

    assertThat(opened).hasValue(connections);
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
    assertThatThrownBy(send(Http.get(nobody))::get)
        .hasCauseInstanceOf(NotSentException.class)
        .hasRootCauseInstanceOf(ConnectException.class);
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
      assertThatThrownBy(send(request)::get)
          .hasCauseInstanceOf(NotSentException.class)
          .hasRootCauseInstanceOf(IllegalArgumentException.class);
    }
    assertThat(opened).hasValue(0);
  }

  @Test
  void aRequestIsUnsentOnlyIfNoneOfItLeft() {
    answer = "";
    caller = new HttpCaller(loops.first(), 1, 64 << 20, spills);
    var written = caller.send(service, Http.get(uri), 60_000).toCompletableFuture();
    eventually(() -> assertThat(requests).hasSize(1));
    var waiting = caller.send(service, Http.get(uri), 50).toCompletableFuture();

    assertThatThrownBy(waiting::get).hasCauseInstanceOf(NotSentException.class);
    assertThat(written).isNotDone();
    assertThat(requests).hasSize(1);
  }

  @Test
  void reachesNamesThatUrisRejectAndSendsTheirCredentials() throws Exception {
    resolveTo(LOOPBACK);
    send(Http.get(URI.create("http://ada:p%40ss@pay_1:" + uri.getPort() + "/"))).get();
    send(Http.get(URI.create("HTTP://bücher.test:" + uri.getPort()))).get();

    assertThat(lookedUp).containsExactly("pay_1", "xn--bcher-kva.test");
    assertThat(requests.getFirst()).contains("host: pay_1:", "authorization: Basic YWRhOnBAc3M=");
    assertThat(Origin.of(URI.create("https://[::1]/")).authority()).isEqualTo("[::1]");
  }

  @Test
  void busyConnectionsLeaveAnAddressThatTheNameHasLeft() throws Exception {
    InetAddress moved = InetAddress.getByName("127.0.0.2");
    try (ServerSocket first = server) {
      resolveTo(LOOPBACK);
      URI named = URI.create("http://pay.test:" + first.getLocalPort());
      send(Http.get(named)).get();
      serve(new ServerSocket(first.getLocalPort(), 50, moved), "http");
      addresses = new InetAddress[] {moved};

      eventually(
          () -> {
            send(Http.get(named)).join();
            assertThat(opened).hasValue(2);
            assertThat(closed).hasValue(1);
          });
    }
  }

  @Test
  void theNextAddressIsTriedWhenOneRefuses() throws Exception {
    resolveTo(InetAddress.getByName("127.0.0.2"), LOOPBACK);
    assertThat(send(Http.get(URI.create("http://pay.test:" + uri.getPort()))).get().status())
        .isEqualTo(200);
  }

  @Test
  void aProxyGetsWholeAddressesAndTunnelsWhatIsSecure() throws Exception {
    service = service.withProxy(URI.create("http://ada:pass@" + uri.getAuthority()));
    send(Http.get(URI.create("http://pay.test/a?b"))).get();
    answer = "HTTP/1.1 403 No\r\nContent-Length: 0\r\n\r\n";
    assertThatThrownBy(send(Http.get(URI.create("https://pay.test/a")))::get)
        .hasCauseInstanceOf(NotSentException.class)
        .hasMessageContaining("403");

    assertThat(requests.getFirst()).startsWith("GET http://pay.test/a?b ");
    assertThat(requests.getLast()).startsWith("CONNECT pay.test:443 ");
    assertThat(requests).allMatch(sent -> sent.contains("Basic YWRhOnBhc3M="));
  }

  @ParameterizedTest
  @CsvSource({
    "https://pay.test, true",
    "http://pay.test, false",
    "https://a.inner.test, false",
    "https://winner.test, true",
    "https://10.1.2.3, false",
    "https://10.128.2.3, true",
    "https://127.0.0.1, false"
  })
  void theEnvironmentNamesAProxyAsItDoesForCurl(URI address, boolean proxied) {
    Map<String, String> environment =
        Map.of("HTTPS_PROXY", "proxy.test:3128", "no_proxy", ".inner.test, 10.0.0.0/9");
    assertThat(Proxy.fromEnvironment(Origin.of(address), environment) != null).isEqualTo(proxied);
  }

  @Test
  void aFalseOfferOfHttp2IsForgotten() throws Exception {
    answer = "HTTP/1.1 200 OK\r\nUpgrade: h2c\r\nContent-Length: 0\r\n\r\n";
    for (int i = 0; i < 3; i++) {
      assertThat(send(Http.get(uri)).get().status()).isEqualTo(200);
    }
    assertThat(requests).filteredOn(sent -> sent.startsWith("GET")).hasSize(3);
    assertThat(opened).hasValue(3);
  }

  private void resolveTo(InetAddress... found) {
    addresses = found;
    HttpCaller.Resolver resolver =
        host -> {
          lookedUp.add(host);
          return addresses;
        };
    caller = new HttpCaller(loops.first(), 3, 64 << 20, spills, resolver, Map.of());
  }

  private CompletableFuture<Http.Response> send(Http.Request request) {
    return caller.send(service, request, 60_000).toCompletableFuture();
  }

  private void serve(ServerSocket listener, String scheme) {
    server = listener;
    uri = URI.create(scheme + "://127.0.0.1:" + listener.getLocalPort());
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket socket = listener.accept();
              int number = opened.incrementAndGet();
              Thread.startVirtualThread(() -> converse(socket, number));
            }
          } catch (IOException over) {
            // The test has closed the listener.
          }
        });
  }

  private void converse(Socket socket, int number) {
    byte[] buffer = new byte[4096];
    try (socket) {
      InputStream in = socket.getInputStream();
      for (int count; (count = in.read(buffer)) > 0; ) { // Each request is one small write.
        requests.add(new String(buffer, 0, count, UTF_8));
        String script = number <= deadUpTo ? "" : answer;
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
