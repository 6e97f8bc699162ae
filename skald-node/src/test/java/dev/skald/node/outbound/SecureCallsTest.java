package dev.skald.node.outbound;

import static dev.skald.node.TestLoops.LOOPBACK;
import static dev.skald.node.TestLoops.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Http;
import dev.skald.api.Service;
import dev.skald.core.port.NotSentException;
import dev.skald.core.scheduler.Load;
import dev.skald.node.TestLoops;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.setup.ClusterSetup;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.DefaultHttp2GoAwayFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2FrameWriter;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls over TLS and HTTP/2, to a server that echoes each request's body. */
@Timeout(120)
class SecureCallsTest {
  @TempDir static Path spills;

  private static final int LARGE = 3 << 20;

  private final TestLoops loops = new TestLoops(1).start();
  private final HttpCaller caller = new HttpCaller(loops.first(), 100, 2 << 20, spills);
  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final List<Channel> connections = new CopyOnWriteArrayList<>();
  private final List<String> paths = new CopyOnWriteArrayList<>();
  private final AtomicInteger toTurnAway = new AtomicInteger();
  private volatile int requestsPerConnection = Integer.MAX_VALUE;
  private Service<?> service =
      Service.of("pay", String.class, "").withKeyLifetime(Duration.ofHours(3));
  private File authority;
  private File certificate;
  private File key;

  @BeforeEach
  void makeCertificates(@TempDir Path dir) throws Exception {
    var cluster = ClusterSetup.onLoopback(1, 9000).write(dir);
    var identity = NodeConfig.load(cluster.nodes().getFirst().config()).peer().identity();
    authority = cluster.authority().toFile();
    certificate = identity.certificate().toFile();
    key = identity.key().toFile();
  }

  @AfterEach
  void stop() {
    group.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    loops.close();
  }

  @Test
  void httpsChecksTheAuthorityAndTheHost() throws Exception {
    SslContext tls = SslContextBuilder.forServer(certificate, key).build();
    URI uri = serve("https", channel -> speakHttp1(secure(channel, tls)));
    assertThatThrownBy(post(uri)::get)
        .hasCauseInstanceOf(NotSentException.class)
        .hasMessageContaining("SSL");

    service =
        Service.of("trusting", String.class, "")
            .withKeyLifetime(Duration.ofHours(3))
            .withTls(clientTls(false));
    assertThatThrownBy(post(URI.create("https://localhost:" + uri.getPort()))::get)
        .hasMessageContaining("SSL");
    assertThat(paths).isEmpty();
    assertThat(post(uri).get().status()).isEqualTo(200);
  }

  @Test
  void theHostIsCheckedThoughTheApplicationsTrustManagerDoesNot() throws Exception {
    SslContext tls = SslContextBuilder.forServer(certificate, key).build();
    URI uri = serve("https", channel -> speakHttp1(secure(channel, tls)));
    SSLContext own = SSLContext.getInstance("TLS");
    // An X509ExtendedTrustManager that ignores the connection, as one that pins a key may.
    own.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
    service =
        Service.of("pinning", String.class, "").withKeyLifetime(Duration.ofHours(3)).withTls(own);

    assertThatThrownBy(post(URI.create("https://localhost:" + uri.getPort()))::get)
        .hasCauseInstanceOf(NotSentException.class)
        .hasMessageContaining("SSL");
    assertThat(paths).isEmpty();
    assertThat(post(uri).get().status()).isEqualTo(200);
  }

  @Test
  void anAnswerOnHttp2ThatIsShorterThanItsLengthIsInDoubtUnlessItIsToHead() throws Exception {
    URI uri = serveHttp2(1).resolve("/short");
    for (byte[] body : List.of(new byte[3], new byte[0])) {
      assertInDoubt(send(Http.post(uri, body)));
    }
    assertThat(send(new Http.Request("HEAD", uri, Map.of(), null)).get().body()).isEmpty();
  }

  @Test
  void anAnswerThatEndsByClosingIsWholeOnlyIfTlsSaysSo() throws Exception {
    SslContext tls = SslContextBuilder.forServer(certificate, key).build();
    URI uri = serve("https", channel -> speakHttp1(secure(channel, tls)));
    service = service.withTls(clientTls(false));

    assertThat(post(uri.resolve("/closed")).get().body()).asString(UTF_8).isEqualTo("12");
    assertInDoubt(post(uri.resolve("/cut")));
  }

  private static void assertInDoubt(CompletableFuture<Http.Response> answer) {
    assertThatThrownBy(answer::get)
        .cause()
        .isInstanceOf(IOException.class)
        .isNotInstanceOf(NotSentException.class);
  }

  @Test
  void aServiceMayAskForAClientCertificate() throws Exception {
    SslContext tls =
        SslContextBuilder.forServer(certificate, key)
            .trustManager(authority)
            .clientAuth(ClientAuth.REQUIRE)
            .build();
    URI uri = serve("https", channel -> speakHttp1(secure(channel, tls)));
    service = service.withTls(clientTls(false));
    assertThatThrownBy(post(uri)::get).hasCauseInstanceOf(IOException.class);

    service =
        Service.of("known", String.class, "")
            .withKeyLifetime(Duration.ofHours(3))
            .withTls(clientTls(true));
    assertThat(post(uri).get().status()).isEqualTo(200);
    assertThat(paths).hasSize(1);
  }

  @Test
  void http2CarriesManyRequestsOnOneConnectionAndMovesOnAtAGoAway() throws Exception {
    URI uri = serveHttp2(1000);
    assertEchoes(uri, 300);
    assertThat(connections).hasSize(1);

    connections.getFirst().writeAndFlush(new DefaultHttp2GoAwayFrame(Http2Error.NO_ERROR));
    eventually(() -> assertThat(connections.getFirst().isOpen()).isFalse());
    assertEchoes(uri, 10);
    assertThat(connections).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 250})
  void noRequestCrossesAServersLimitOnAConnectionOnceThatIsKnown(int limit) throws Exception {
    URI uri = serveHttp2(100);
    requestsPerConnection = limit;
    while (limit != 1000 && paths.size() < 2 * limit) {
      IntStream.range(0, 70)
          .mapToObj(i -> post(uri).exceptionally(cutOff -> null))
          .toList()
          .forEach(CompletableFuture::join);
    }
    for (int round = 0; round < 40; round++) {
      assertEchoes(uri, 70);
    }
  }

  @Test
  void connectionsLiveLongerWhereTheServerHasNoSuchLimit() throws Exception {
    URI uri = serveHttp2(100);
    for (int round = 0; round < 80; round++) {
      assertEchoes(uri, 50);
    }
    assertThat(connections).hasSizeLessThan(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/refused", "/goaway", "/reset", "/goaway-after", "/refused-after-head"})
  void aRequestThatHasLeftIsInDoubtWhateverItsPeerSaysAndIsNotWrittenAgain(String path)
      throws Exception {
    toTurnAway.set(1);
    assertInDoubt(post(serveHttp2(10).resolve(path)));
    assertThat(paths).hasSize(1);
  }

  @Test
  void http2ConnectionsThatDieSilentlyCostOneTimeOutBetweenThem() throws Exception {
    URI uri = serveHttp2(1);
    eventually(
        () -> {
          assertEchoes(uri, 20);
          assertThat(connections).hasSizeGreaterThan(2);
        });
    for (Channel connection : connections) {
      connection.eventLoop().submit(() -> connection.pipeline().addFirst(new BlackHole())).sync();
    }

    assertThatThrownBy(caller.send(service, Http.get(uri), 1000).toCompletableFuture()::get)
        .hasRootCauseInstanceOf(TimeoutException.class);
    assertEchoes(uri, 1);
  }

  @Test
  void norIsOneAwaitedThatDiedAsItWasBeingOpened() throws Exception {
    URI uri =
        serve(
            "http",
            channel -> {
              switch (connections.size()) {
                case 1 -> speakHttp1(channel);
                case 3 -> channel.pipeline().addFirst(new BlackHole());
                default -> speakHttp2(channel, 1);
              }
            });
    assertEchoes(uri, 1);
    assertEchoes(uri, 1);
    var lost = caller.send(service, Http.get(uri.resolve("/silent")), 1000).toCompletableFuture();
    var behind = post(uri);

    assertThatThrownBy(lost::get).hasRootCauseInstanceOf(TimeoutException.class);
    assertThat(behind.get().status()).isEqualTo(200);
  }

  private static final class BlackHole extends SimpleChannelInboundHandler<Object> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Object lost) {}
  }

  @Test
  void http2KeepsToTheServicesLimitOnStreams() throws Exception {
    assertEchoes(serveHttp2(2), 100);
  }

  @Test
  void aTimeOutOnHttp2SparesTheOtherRequests() throws Exception {
    URI uri = serveHttp2(1000);
    assertEchoes(uri, 1);
    var silent = caller.send(service, Http.get(uri.resolve("/silent")), 4000).toCompletableFuture();
    while (!silent.isDone()) {
      assertEchoes(uri, 1);
      Thread.sleep(10); // So that the connection's life has room for them all.
    }

    assertThatThrownBy(silent::get).hasCauseInstanceOf(TimeoutException.class);
    assertEchoes(uri, 1);
    assertThat(connections).hasSize(1);
  }

  @Test
  void anOfferOfHttp2WithoutTlsIsTakenUp() throws Exception {
    URI uri =
        serve(
            "http",
            channel -> {
              if (connections.size() == 1) {
                speakHttp1(channel);
              } else {
                speakHttp2(channel, 1000);
              }
            });
    assertEchoes(uri, 1);
    assertEchoes(uri, 100);

    assertThat(connections).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aServiceThatIsTooBusyForANewConnectionIsNotTakenToHaveLostHttp2(boolean hangsUp)
      throws Exception {
    URI uri =
        serve(
            "http",
            channel -> {
              int number = connections.size();
              if (number == 3 && hangsUp) {
                channel.pipeline().addLast(new HangUp());
              } else if (number == 1 || (number == 4 && hangsUp)) {
                speakHttp1(channel);
              } else if (number != 3) {
                speakHttp2(channel, 1000);
              }
            });
    assertEchoes(uri, 1);
    assertEchoes(uri, 100);
    connections.get(1).close().sync();
    while (connections.size() < 3) {
      post(uri).handle((answer, failure) -> 0).get();
    }

    assertEchoes(uri, 100);
    assertThat(connections).hasSize(hangsUp ? 5 : 4);
  }

  @Test
  void httpsGoesThroughAProxysTunnel() throws Exception {
    URI uri = serveHttp2(1000);
    try (ServerSocket proxy = new ServerSocket(0, 1, LOOPBACK)) {
      service = service.withProxy(URI.create("http://127.0.0.1:" + proxy.getLocalPort()));
      var answer = post(uri);
      try (Socket client = proxy.accept();
          Socket server = new Socket(LOOPBACK, uri.getPort())) {
        byte[] head = new byte[4096];
        assertThat(new String(head, 0, client.getInputStream().read(head), UTF_8))
            .startsWith("CONNECT " + uri.getAuthority());
        client.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(UTF_8));
        copy(client, server);
        copy(server, client);

        assertThat(answer.get().status()).isEqualTo(200);
      }
    }
  }

  private static void copy(Socket from, Socket to) {
    Thread.ofPlatform()
        .start(
            () -> {
              try {
                from.getInputStream().transferTo(to.getOutputStream());
              } catch (IOException over) {
                // The test has closed the sockets.
              }
            });
  }

  @Test
  void http2TakesAsLongAHeadAsHttp1() throws Exception {
    Http.Response answer = post(serveHttp2(10).resolve("/padded")).get();

    assertThat(answer.header("padding").orElseThrow()).hasSize(20_000);
  }

  @Test
  void aRequestThatAPauseHasMadeTooLateNeverLeaves() throws Exception {
    assertNothingLateLeaves(serve("http", this::speakHttp1), 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void norDoesOneThatWaitsForAnHttp2Flush(int hops) throws Exception {
    assertNothingLateLeaves(serveHttp2(10), hops);
  }

  /** The loop stands still so many tasks after the request was handed over. */
  private void assertNothingLateLeaves(URI uri, int hops) throws Exception {
    post(uri).get();
    CompletableFuture<CompletionStage<Http.Response>> asked = new CompletableFuture<>();
    CompletableFuture<Boolean> cameInTime = new CompletableFuture<>();
    loops
        .first()
        .execute(
            () -> {
              long sendBy = Math.floorDiv(System.nanoTime(), 1_000_000) + 100;
              Runnable pause =
                  () -> {
                    while (System.nanoTime() / 1_000_000 < sendBy + 400) {
                      LockSupport.parkNanos(10_000_000);
                    }
                    cameInTime.complete(paths.contains("/late"));
                  };
              asked.complete(
                  caller.send(service, Http.post(uri.resolve("/late"), 1), 60_000, sendBy));
              after(hops, pause);
            });
    asked.get().handle((answer, failure) -> 0).toCompletableFuture().get();

    assertThat(paths.contains("/late")).isEqualTo(cameInTime.get());
  }

  @Test
  void norDoesOneThatAnotherLoopIsToSend() throws Exception {
    URI uri = serveHttp2(1000);
    try (TestLoops two = new TestLoops(2).start()) {
      Callers.Sender sender = withManyOpen(two, uri);
      sender.send(service, Http.post(uri, 1), 60_000, Long.MAX_VALUE).toCompletableFuture().get();
      long sendBy = HttpCaller.millis() + 100;
      CompletableFuture<Void> asked = new CompletableFuture<>();
      two.all
          .getLast()
          .execute(
              () -> {
                asked.join();
                while (HttpCaller.millis() <= sendBy) {
                  LockSupport.parkNanos(10_000_000);
                }
              });
      var late = sender.send(service, Http.post(uri.resolve("/late"), 1), 60_000, sendBy);
      asked.complete(null);

      assertThatThrownBy(late.toCompletableFuture()::get)
          .hasCauseInstanceOf(NotSentException.class);
      assertThat(paths).doesNotContain("/late");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/echo", "/large", "/short", "/silent"})
  void aCallThatAClientLoopMakesEndsOnTheLoopThatAsked(String path) throws Exception {
    URI uri = serveHttp2(1000);
    try (TestLoops two = new TestLoops(2).start()) {
      Callers.Sender sender = withManyOpen(two, uri);
      Http.Request request = Http.post(uri.resolve(path), 1);
      long timeout = path.equals("/silent") ? 500 : 60_000;
      Callable<CompletionStage<String>> ask =
          () ->
              sender
                  .send(service, request, timeout, Long.MAX_VALUE)
                  .handle((answer, failure) -> two.first().inEventLoop() + " " + (failure == null));

      assertThat(two.first().submit(ask).get().toCompletableFuture().get())
          .isEqualTo("true " + (path.equals("/echo") || path.equals("/large")));
      assertThat(connections).as("one for each loop").hasSize(2);
    }
  }

  /** The first loop's sender, once it has enough calls open to pass the next ones on. */
  private Callers.Sender withManyOpen(TestLoops two, URI uri) {
    Callers.Sender sender = new Callers(two.all, 1, loop -> Load.IDLE, 100, 2 << 20, spills).of(0);
    for (int i = 0; i < Callers.FEW; i++) {
      var unused =
          sender.send(service, Http.post(uri.resolve("/silent"), i), 60_000, Long.MAX_VALUE);
    }
    TestLoops.eventually(() -> assertThat(paths).hasSize(Callers.FEW));
    assertThat(connections).hasSize(1);
    return sender;
  }

  @Test
  void http2LeavesOutTheHeadersThatItForbids() throws Exception {
    Http.Request request =
        Http.post(serveHttp2(10), 7).header("Connection", "keep-alive").header("TE", "gzip");

    assertThat(caller.send(service, request, 60_000).toCompletableFuture().get().status())
        .isEqualTo(200);
  }

  @Test
  void http1AnswersBeyondTheBudgetArriveWhole() throws Exception {
    service = service.withTls(clientTls(false));
    SslContext tls = SslContextBuilder.forServer(certificate, key).build();
    URI uri = serve("https", channel -> speakHttp1(secure(channel, tls)));

    var answers = IntStream.range(0, 12).mapToObj(i -> post(uri.resolve("/large"))).toList();

    answers.forEach(answer -> assertThat(answer.join().body()).hasSize(LARGE));
  }

  @Test
  void http2AnswersBeyondTheBudgetArriveWhole() throws Exception {
    URI uri = serveHttp2(100);

    // From the loop, so that both are asked for before the connection is open.
    URI large = uri.resolve("/large");
    var answers = loops.first().submit(() -> List.of(post(large), post(large))).get();

    answers.forEach(answer -> assertThat(answer.join().body()).hasSize(LARGE));
    assertThat(post(uri.resolve("/large")).get().body()).hasSize(LARGE);
    assertThat(connections).hasSize(1);
  }

  private void after(int hops, Runnable task) {
    if (hops == 0) {
      task.run();
    } else {
      loops.first().execute(() -> loops.first().atEndOfRound(() -> after(hops - 1, task)));
    }
  }

  private void assertEchoes(URI uri, int requests) {
    var answers =
        IntStream.range(0, requests)
            .mapToObj(i -> caller.send(service, Http.post(uri, i), 60_000).toCompletableFuture())
            .toList();
    for (int i = 0; i < requests; i++) {
      assertThat(answers.get(i).join().json(Integer.class)).isEqualTo(i);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAnswerIsReadInItsDeclaredEncodingAndCharset(boolean http2) throws Exception {
    URI uri = http2 ? serveHttp2(1) : serve("http", this::speakHttp1);
    String json = "\"Zoë\"";
    byte[] latin = json.getBytes(ISO_8859_1);
    Map<String, byte[]> encoded =
        Map.of(
            "identity", latin,
            "ISO-8859-1", latin,
            "GZip", gzip(latin),
            "gzip", Arrays.copyOf(gzip(latin), 99),
            "x-gzip", latin,
            "DEFLATE", Arrays.copyOf(deflate(latin, false), 99),
            "deflate", deflate(latin, false),
            "Deflate", deflate(latin, true),
            "deflate, x-gzip", gzip(deflate(latin, false)));
    for (var sent : encoded.entrySet()) {
      Http.Response answer = echo(uri, sent.getValue(), sent.getKey(), "\"iso-8859-1\"");
      assertThat(answer.body()).as(sent.getKey()).isEqualTo(latin);
      assertThat(answer.json(String.class)).isEqualTo("Zoë");
      assertThat(answer.header("Content-Encoding")).isEmpty();
    }
    for (String charset : List.of("windows-1252", "IBM500", "GB18030", "UTF-16LE", "UTF-16")) {
      assertThat(
              echo(uri, json.getBytes(Charset.forName(charset)), null, charset).json(String.class))
          .isEqualTo("Zoë");
    }
    for (String charset : List.of("utf8", "us-ascii", "binary", "\"\"")) {
      assertThat(echo(uri, json.getBytes(UTF_8), null, charset).json(String.class))
          .isEqualTo("Zoë");
    }
    for (String charset : List.of("ISO-2022-JP", "Shift_JIS", "EUC-JP")) {
      byte[] tokyo = "\"東京\"".getBytes(Charset.forName(charset));
      assertThat(echo(uri, tokyo, null, charset).json(String.class)).isEqualTo("東京");
    }
    Http.Response marked = echo(uri, ("\uFEFF" + json).getBytes(UTF_8), null, "iso-8859-1");
    assertThat(marked.json(String.class)).isEqualTo("Zoë");
    Http.Response wrong = echo(uri, latin, null, "EUC-KR");
    assertThatThrownBy(() -> wrong.json(String.class)).hasMessageContaining("not in EUC-KR");
    assertThat(echo(uri, new byte[0], "gzip", "utf-8").body()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAnswerThatCantBeDecodedWithinTheLimitHasOnlyItsStatus(boolean http2) throws Exception {
    URI uri = http2 ? serveHttp2(1) : serve("http", this::speakHttp1);
    byte[] largest = gzip(new byte[ResponseReader.MAX_RESPONSE]);
    assertThat(echo(uri, largest, "gzip", "utf-8").body()).hasSize(ResponseReader.MAX_RESPONSE);

    byte[] withBadSum = largest.clone();
    withBadSum[largest.length - 8]++;
    byte[] deflated = deflate(new byte[9], false);
    Map<String, Http.Response> unreadable =
        Map.of(
            "holds over", echo(uri, gzip(new byte[ResponseReader.MAX_RESPONSE + 1]), "gzip", "x"),
            "Unexpected end", echo(uri, Arrays.copyOf(largest, 99), "gzip", "x"),
            "Not in GZIP", echo(uri, new byte[] {0x1f, 0}, "gzip", "x"),
            "Corrupt", echo(uri, withBadSum, "gzip", "x"),
            "end of ZLIB", echo(uri, Arrays.copyOf(deflated, deflated.length - 1), "deflate", "x"),
            "Accept-Encoding: gzip", echo(uri, largest, "br", "x"));
    unreadable.forEach(
        (reason, answer) -> {
          assertThat(answer.status()).isEqualTo(200);
          assertThatThrownBy(answer::body).hasMessageContaining(reason);
        });
    Http.Request head = new Http.Request("HEAD", uri.resolve("/declared"), Map.of(), null);
    assertThat(send(head.header("Content-Encoding", "gzip")).get().body()).isEmpty();
    assertThat(connections).hasSize(1);
  }

  private Http.Response echo(URI uri, byte[] body, @Nullable String coding, String charset)
      throws Exception {
    Http.Request request =
        Http.post(uri.resolve("/declared"), body)
            .header("Content-Type", "application/json; charset=" + charset);
    return send(coding == null ? request : request.header("Content-Encoding", coding)).get();
  }

  private static byte[] gzip(byte[] plain) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(bytes)) {
      out.write(plain);
    }
    return bytes.toByteArray();
  }

  private static byte[] deflate(byte[] plain, boolean bare) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new DeflaterOutputStream(bytes, new Deflater(6, bare))) {
      out.write(plain);
    }
    return bytes.toByteArray();
  }

  private CompletableFuture<Http.Response> post(URI uri) {
    return send(Http.post(uri, 1));
  }

  private CompletableFuture<Http.Response> send(Http.Request request) {
    return caller.send(service, request, 60_000).toCompletableFuture();
  }

  private SSLContext clientTls(boolean withCertificate) throws IOException {
    var builder =
        SslContextBuilder.forClient().sslProvider(SslProvider.JDK).trustManager(authority);
    if (withCertificate) {
      builder.keyManager(certificate, key);
    }
    return ((JdkSslContext) builder.build()).context();
  }

  private URI serveHttp2(int streams) throws Exception {
    service = service.withTls(clientTls(false));
    SslContext tls =
        SslContextBuilder.forServer(certificate, key)
            .applicationProtocolConfig(
                new ApplicationProtocolConfig(
                    ApplicationProtocolConfig.Protocol.ALPN,
                    ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                    ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                    "h2"))
            .build();
    return serve("https", channel -> speakHttp2(secure(channel, tls), streams));
  }

  private URI serve(String scheme, Consumer<Channel> setUp) throws InterruptedException {
    Channel listener =
        new ServerBootstrap()
            .group(group)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                onEach(
                    channel -> {
                      connections.add(channel);
                      setUp.accept(channel);
                    }))
            .bind(LOOPBACK, 0)
            .sync()
            .channel();
    return URI.create(
        scheme + "://127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort());
  }

  private static Channel secure(Channel channel, SslContext tls) {
    return channel.pipeline().addLast(tls.newHandler(channel.alloc())).channel();
  }

  private void speakHttp1(Channel channel) {
    channel.pipeline().addLast(new HttpServerCodec(), new HttpObjectAggregator(8192), new Echo());
  }

  private void speakHttp2(Channel channel, int streams) {
    channel
        .pipeline()
        .addLast(
            Http2FrameCodecBuilder.forServer()
                .initialSettings(new Http2Settings().maxConcurrentStreams(streams))
                .build(),
            new Http2MultiplexHandler(
                onEach(
                    stream ->
                        stream
                            .pipeline()
                            .addLast(
                                new Http2StreamFrameToHttpObjectCodec(true),
                                new HttpObjectAggregator(8192),
                                new Echo()))));
  }

  private static ChannelHandler onEach(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        setUp.accept(channel);
      }
    };
  }

  private static final class HangUp extends SimpleChannelInboundHandler<Object> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Object bytes) {
      context.close();
    }
  }

  private final class Echo extends SimpleChannelInboundHandler<FullHttpRequest> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
      paths.add(request.uri());
      if (context.channel() instanceof Http2StreamChannel stream && isBeyondTheLimit(stream)) {
        return;
      }
      if (toTurnAway.getAndDecrement() > 0) {
        turnAway((Http2StreamChannel) context.channel(), request.uri());
      } else if (request.uri().equals("/closed") || request.uri().equals("/cut")) {
        // Closing below the TLS handler leaves out its notice.
        var closer = request.uri().equals("/cut") ? context.pipeline().firstContext() : context;
        context
            .pipeline()
            .context(HttpServerCodec.class)
            .writeAndFlush(Unpooled.copiedBuffer("HTTP/1.1 200 OK\r\n\r\n12", UTF_8))
            .addListener(written -> closer.close());
      } else if (!request.uri().equals("/silent")) {
        var answer =
            new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.OK,
                request.uri().equals("/large")
                    ? Unpooled.wrappedBuffer(new byte[LARGE])
                    : request.content().retain());
        int missing = request.uri().equals("/short") ? 5 : 0;
        answer.headers().setInt("content-length", answer.content().readableBytes() + missing);
        if (request.uri().equals("/declared")) {
          for (String name : List.of("content-type", "content-encoding")) {
            answer.headers().set(name, request.headers().getAll(name));
          }
        } else {
          answer.headers().set("upgrade", "h2c");
        }
        if (request.uri().equals("/padded")) {
          answer.headers().set("padding", "x".repeat(20_000));
        }
        context.writeAndFlush(answer);
      }
    }

    /** Sends GOAWAY with the last request that it takes, as nginx does, and drops later ones. */
    private boolean isBeyondTheLimit(Http2StreamChannel stream) {
      int id = stream.stream().id();
      int number = (id - 1) / 2; // Netty's client begins at 3.
      if (number == requestsPerConnection) {
        ChannelHandlerContext wire = stream.parent().pipeline().context(Http2FrameCodec.class);
        Http2FrameWriter frames = ((Http2FrameCodec) wire.handler()).encoder().frameWriter();
        frames.writeGoAway(wire, id, 0, Unpooled.EMPTY_BUFFER, wire.newPromise());
      }
      return number > requestsPerConnection;
    }

    private void turnAway(Http2StreamChannel stream, String how) {
      ChannelHandlerContext wire = stream.parent().pipeline().context(Http2FrameCodec.class);
      Http2FrameWriter frames = ((Http2FrameCodec) wire.handler()).encoder().frameWriter();
      int id = stream.stream().id();
      if (how.equals("/refused-after-head")) {
        frames.writeHeaders(
            wire, id, new DefaultHttp2Headers().status("200"), 0, false, wire.newPromise());
      }
      if (how.startsWith("/goaway")) {
        int last = how.equals("/goaway") ? Math.max(0, id - 2) : id;
        frames
            .writeGoAway(wire, last, 0, Unpooled.EMPTY_BUFFER, wire.newPromise())
            .addListener(written -> wire.close());
      } else {
        Http2Error error =
            how.equals("/reset") ? Http2Error.INTERNAL_ERROR : Http2Error.REFUSED_STREAM;
        frames.writeRstStream(wire, id, error.code(), wire.newPromise());
      }
      wire.flush();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
