package dev.skald.node.peer;

import static dev.skald.node.TestLoops.LOOPBACK;
import static dev.skald.node.TestLoops.eventually;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.MapUpdate;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.frame.Frames;
import dev.skald.model.deploy.Agreement;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import dev.skald.node.TestLoops;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.security.Tls;
import dev.skald.node.setup.ClusterSetup;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class TransportTest {
  @TempDir Path dir;
  private final int base = TestLoops.freePorts();
  private final List<Peer> peers = new ArrayList<>();

  @BeforeEach
  void makeCluster() {
    ClusterSetup.onLoopback(3, base).set("memory", "768MiB").write(dir.resolve("ours"));
  }

  @AfterEach
  void stop() {
    peers.forEach(peer -> peer.loops.close());
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void boringSslIsInUse() {
    assertThat(OpenSsl.versionString()).contains("BoringSSL");
  }

  @Test
  void framesReachTheirLoopWithTheirSenderOnOneConnectionForEachLoop() throws Exception {
    Peer a = start(config("ours", 0, text -> text));
    Peer b = start(config("ours", 1, text -> text));
    for (int loop = 0; loop < 2; loop++) {
      int first = loop * 1000;
      a.send(loop, 1, IntStream.range(first, first + 1000).mapToObj(i -> frame(i, 20)).toList());
    }
    a.send(0, 0, List.of(frame(0, 4), frame(1, 4)));

    eventually(() -> assertThat(b.numbers()).hasSize(2000).doesNotHaveDuplicates());
    assertThat(b.received).allMatch(got -> got.sender == 0 && got.onItsLoop);
    eventually(() -> assertThat(a.received).hasSize(2).allMatch(got -> got.onItsLoop));
    assertThat(a.transport.counters().writes().sum()).isLessThanOrEqualTo(2);
    for (LoopTransport port : b.transport.ports) {
      int connections = port.loop.submit(() -> port.connections.size()).get();
      assertThat(connections).isEqualTo(1);
    }
  }

  @Test
  void twoNodesComeToShareOneConnectionAndLoseNothingOnTheWay() throws Exception {
    Peer a = start(0);
    Peer b = start(1);
    connect(b, a);
    b.send(0, 0, IntStream.range(0, 40).mapToObj(i -> frame(2 * i, 100_000)).toList());
    share(a, b);
    a.send(0, 1, List.of(frame(500, 4)));
    b.send(0, 0, List.of(frame(500, 4)));

    eventually(() -> assertThat(List.of(a, b)).allMatch(peer -> peer.numbers().contains(500)));
    assertThat(a.numbers()).filteredOn(number -> number < 100).hasSize(40).isSorted();
    assertThat(List.of(a, b)).allMatch(peer -> peer.suspects.isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void eitherEndOfASharedConnectionNoticesThatTheOtherHasStopped(int stops) throws Exception {
    Peer staying = start(1 - stops);
    Peer stopping = start(stops);
    share(staying, stopping);
    stopping.loops.close();

    eventually(() -> assertThat(staying.suspects).contains(stops));
    staying.received.clear();
    share(staying, start(stops));
  }

  @Test
  void aCopyOfANodeAtAnotherAddressIsSentNothing() throws Exception {
    Peer real = start(0);
    Peer copy = start(config("ours", 0, t -> t.replace(":" + (base + 11), ":" + (base + 12))));
    Peer b = start(1);
    connect(b, real);
    connect(copy, b);

    b.send(0, 0, List.of(frame(8, 4)));

    eventually(() -> assertThat(real.numbers()).contains(8));
    assertThat(copy.received).isEmpty();
  }

  @Test
  void aPeerThatReadsTakesRoomFromOneThatDoesNot() throws Exception {
    Peer c = start(2);
    try (Relay relay = new Relay(base + 31)) {
      relay.paused = true;
      Peer a = startBehind(relay);
      connect(a, c);

      eventually(
          () -> {
            LoopTransport port = a.transport.port(0);
            port.loop
                .submit(
                    () -> {
                      port.send(1, new byte[17 << 20]);
                      port.send(2, frame(8, 4 << 20));
                    })
                .syncUninterruptibly();
            assertThat(c.numbers()).contains(8);
          });
      eventually(
          () ->
              assertThat(a.loops.first().submit(() -> a.transport.port(0).queued).get()).isZero());
    }
  }

  @Test
  void eachNewConnectionCarriesTheGreeting() throws Exception {
    Peer a = start(0);
    a.greeting = List.of(frame(42, 4));
    Peer b = start(1);
    connect(a, b);
    eventually(() -> assertThat(b.numbers()).contains(42));

    b.loops.close();
    Peer again = start(1);
    connect(a, again);
    eventually(() -> assertThat(again.numbers()).contains(42));
  }

  @Test
  void theLargestFrameArrivesWhole() throws Exception {
    Peer a = start(0);
    Peer b = start(1);
    connect(a, b);
    byte[] largest = frame(7, Frames.MAX_BYTES);
    a.send(0, 1, List.of(largest));
    eventually(() -> assertThat(b.numbers()).contains(7));
    assertThat(b.received).anyMatch(got -> Arrays.equals(got.frame, largest));
  }

  @Test
  void aStoppedPeerIsSuspectedAndReachedAgainWhenItReturns() throws Exception {
    Peer a = start(0);
    Peer b = start(1);
    connect(a, b);
    assertThat(a.suspects).isEmpty();
    b.loops.close();
    eventually(() -> assertThat(a.suspects).contains(1));

    a.suspects.clear();
    a.send(0, 1, List.of(frame(5, 4)));
    eventually(() -> assertThat(a.suspects).contains(1));
    Peer again = start(1);
    connect(a, again);
    assertThat(again.numbers()).doesNotContain(5);
  }

  @Test
  void aSilentlyDeadConnectionIsReplacedAndNothingIsSentTwice() throws Exception {
    Peer b = start(1);
    try (Relay relay = new Relay(base + 21)) {
      Peer a = startBehind(relay);
      connect(a, b);
      relay.paused = true;
      a.send(0, 1, List.of(frame(5, 4)));
      Thread.sleep(1500); // Long enough for new connections to hang as well.
      relay.forgetConnections();
      b.received.clear();

      connect(a, b);
      assertThat(b.numbers()).doesNotContain(5);
    }
  }

  @Test
  void aPausedPeerKeepsItsConnectionAndLosesNothing() throws Exception {
    Peer a = start(0);
    Peer b = start(1);
    connect(a, b);
    var pause =
        b.loops
            .first()
            .submit(
                () -> {
                  a.send(0, 1, List.of(frame(6, 4)));
                  Thread.sleep(1500);
                  return null;
                });
    pause.sync();
    eventually(() -> assertThat(b.numbers()).containsOnlyOnce(6));
    assertThat(a.suspects).isEmpty();
  }

  @Test
  void framesForAPeerThatDoesNotReadAreDroppedBeyondALimit() throws Exception {
    Peer b = start(1);
    try (Relay relay = new Relay(base + 21)) {
      Peer a = startBehind(relay);
      connect(a, b);
      relay.paused = true;
      List<byte[]> megabyte = List.of(frame(1, 1 << 20));
      for (int i = 0; i < 100; i++) {
        a.send(0, 1, megabyte);
      }
      assertThat(a.loops.first().submit(() -> a.transport.port(0).queued).get())
          .isBetween(1L << 20, 10L << 20);
      assertThat(a.transport.counters().framesDropped().sum()).isGreaterThan(50);
    }
  }

  @Test
  void whatANodeHoldsForManyPeersFitsInItsShareOfMemory() throws Exception {
    Peer a = start(0);
    try (ServerSocket silent = new ServerSocket(0, 1, LOOPBACK)) {
      String at = "127.0.0.1:" + silent.getLocalPort();
      List<NodeSpec> added =
          IntStream.range(3, 100)
              .mapToObj(
                  id ->
                      new NodeSpec(
                          id, "p" + id, at, "http://" + at, "", "", "", NodeSpec.State.ACTIVE, 1))
              .toList();
      a.clusterMap.learn(new MapUpdate(added, List.of()));
      LoopTransport port = a.transport.port(0);
      byte[] frame = frame(0, 1 << 20);

      // Within one task, nothing is written or given up.
      long held =
          port.loop
              .submit(
                  () -> {
                    added.forEach(peer -> port.send(peer.id(), frame));
                    return port.queued;
                  })
              .get();
      // Their buffers must not outlive the test.
      eventually(() -> assertThat(port.loop.submit(() -> port.queued).get()).isZero());
      a.loops.close();

      assertThat(held).isLessThanOrEqualTo(a.transport.config.memory().frames());
    }
  }

  @Test
  void aNodeOfAnotherClusterIsNeitherHeardNorSpokenTo() throws Exception {
    ClusterSetup.onLoopback(3, base).write(dir.resolve("theirs"));
    Peer ours = start(1);
    Peer theirs = start(config("theirs", 0, text -> text));
    theirs.send(0, 1, List.of(frame(1, 4)));
    ours.send(0, 0, List.of(frame(1, 4)));

    eventually(() -> assertThat(theirs.suspects).contains(1));
    eventually(() -> assertThat(ours.suspects).contains(0));
    assertThat(ours.received).isEmpty();
    assertThat(theirs.received).isEmpty();
  }

  @Test
  void aRemovedNodeIsTurnedAway() throws Exception {
    Peer removed = start(0);
    Peer b = start(1);
    NodeSpec gone = b.clusterMap.nodes().getFirst().in(NodeSpec.State.REMOVED);
    b.clusterMap.learn(new MapUpdate(List.of(gone), List.of()));

    removed.send(0, 1, List.of(frame(1, 4)));

    eventually(() -> assertThat(removed.suspects).contains(1));
    assertThat(b.received).isEmpty();
  }

  @Test
  void aConnectionThatWasOpenWhenItsNodeWasRemovedCarriesNothingMoreAndIsClosed() throws Exception {
    Peer removed = start(0);
    Peer b = start(1);
    connect(removed, b);
    NodeSpec gone = b.clusterMap.nodes().getFirst().in(NodeSpec.State.REMOVED);
    b.clusterMap.learn(new MapUpdate(List.of(gone), List.of()));

    eventually(
        () -> {
          removed.send(0, 1, List.of(frame(77, 4)));
          assertThat(removed.suspects).contains(1);
        });
    assertThat(b.numbers()).doesNotContain(77);
  }

  @Test
  void anAddressThatLeadsToTheWrongNodeIsRefused() throws Exception {
    Peer c = start(2);
    try (Relay relay = new Relay(base + 31)) {
      Peer a = startBehind(relay);
      a.send(0, 1, List.of(frame(1, 4)));
      eventually(() -> assertThat(a.suspects).contains(1));
      assertThat(c.received).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "theirs", "ours"})
  void onlyTheClustersOwnCertificateIsLetIn(String credentials) throws Exception {
    ClusterSetup.onLoopback(3, base).write(dir.resolve("theirs"));
    Peer b = start(1);
    var tls =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(dir.resolve("ours/n1/authority.crt").toFile());
    if (!credentials.equals("none")) {
      Path folder = dir.resolve(credentials).resolve("n1");
      tls.keyManager(folder.resolve("node.crt").toFile(), folder.resolve("node.key").toFile());
    }
    try (Socket plain = new Socket(LOOPBACK, base + 21)) {
      plain
          .getOutputStream()
          .write(ByteBufUtil.getBytes(PeerAcceptor.preface(Format.oldestWritten(), 0)));
      var sockets = ((JdkSslContext) tls.build()).context().getSocketFactory();
      Socket secure = sockets.createSocket(plain, "127.0.0.1", base + 21, true);
      Throwable refusal =
          catchThrowable(
              () -> {
                secure.getOutputStream().write(new byte[] {0, 0, 0, 8, 0, 0, 0, 0, 0, 0, 0, 1});
                secure.getOutputStream().write(new byte[] {0, 0, 0, 4, 0, 0, 0, 9});
                assertThat(secure.getInputStream().read()).isZero();
              });
      if (credentials.equals("ours")) {
        eventually(() -> assertThat(b.numbers()).containsExactly(9));
        secure.getOutputStream().write(new byte[] {127, 0, 0, 0}); // Far too long.
      } else {
        assertThat(refusal).isNotNull();
        assertThat(b.received).isEmpty();
      }
      eventually(() -> assertThat(b.transport.counters().turnedAway().sum()).isPositive());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SKLD\176\177\0\0", "SKLD\4\4\0\0", "GET / HTTP/1.1\r\n\r\n"})
  void otherVersionsAndProtocolsAreTurnedAway(String opening) throws Exception {
    assertTurnedAway(start(1), opening);
  }

  @Test
  void aNodeThatConvertsOlderDataTurnsTheLastReleaseAway() throws Exception {
    Peer b = start(1);
    b.clusterMap.beginConversion();
    assertTurnedAway(b, "SKLD\4\5\0\0");
  }

  @Test
  void soDoesOneWhoseClusterHasMovedToTheNewestFormat() throws Exception {
    Peer b = start(1);
    byte[] encoded = Agreement.INITIAL.writeTo(new Output(0)).toBytes();
    encoded[0] = 1; // Its revision.
    encoded[1] = (byte) Format.newest();
    b.clusterMap.learn(Agreement.read(new Input(encoded)));
    assertTurnedAway(b, "SKLD\4\5\0\0");
  }

  private void assertTurnedAway(Peer b, String opening) throws IOException {
    try (Socket socket = new Socket(LOOPBACK, base + 21)) {
      socket.getOutputStream().write(opening.getBytes(US_ASCII));
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(b.transport.counters().turnedAway().sum()).isEqualTo(1);
  }

  private static void connect(Peer from, Peer to) {
    eventually(
        () -> {
          from.send(0, to.transport.config.node(), List.of(frame(100, 4)));
          assertThat(to.numbers()).contains(100);
        });
  }

  /** Has both send, until one connection is left. */
  private static void share(Peer a, Peer b) {
    AtomicInteger sent = new AtomicInteger();
    eventually(
        () -> {
          List<byte[]> next = List.of(frame(1000 + 2 * sent.getAndIncrement(), 4));
          a.send(0, b.transport.config.node(), next);
          b.send(0, a.transport.config.node(), next);
          assertThat(List.of(a, b)).allMatch(p -> !p.received.isEmpty() && p.connections() == 1);
        });
  }

  private static byte[] frame(int number, int size) {
    byte[] frame = new byte[size];
    new Random(number).nextBytes(frame);
    Bytes.setInt(frame, 0, number);
    return frame;
  }

  private NodeConfig config(String cluster, int node, UnaryOperator<String> edit)
      throws IOException {
    Path file = ClusterSetup.configFile(dir.resolve(cluster), node);
    return NodeConfig.parse(edit.apply(Files.readString(file)), file);
  }

  private Peer startBehind(Relay relay) throws IOException {
    return start(config("ours", 0, t -> t.replace(":" + (base + 21), ":" + relay.port())));
  }

  private Peer start(int node) throws IOException {
    return start(config("ours", node, text -> text));
  }

  private Peer start(NodeConfig config) throws IOException {
    Peer peer = new Peer(config);
    peers.add(peer);
    peer.loops.start(loop -> peer.transport.port(loop).flush());
    peer.transport.listen();
    return peer;
  }

  private record Received(int sender, byte[] frame, boolean onItsLoop) {}

  /** Two loops, which take the even and the odd frames. */
  private static final class Peer implements FrameSink {
    final TestLoops loops = new TestLoops(2);
    final Queue<Received> received = new ConcurrentLinkedQueue<>();
    final Queue<Integer> suspects = new ConcurrentLinkedQueue<>();
    final ClusterMap clusterMap;
    final Transport transport;
    volatile List<byte[]> greeting = List.of();

    Peer(NodeConfig config) {
      clusterMap = config.clusterMap();
      transport = new Transport(config, clusterMap, Tls.peers(config), loops.all, this);
    }

    void send(int loop, int node, List<byte[]> frames) {
      loops.all.get(loop).execute(() -> frames.forEach(f -> transport.port(loop).send(node, f)));
    }

    int connections() {
      LoopTransport port = transport.port(0);
      return port.loop.submit(() -> port.connections.size()).syncUninterruptibly().getNow();
    }

    List<Integer> numbers() {
      return received.stream().map(got -> Bytes.getInt(got.frame, 0)).toList();
    }

    @Override
    public int loopFor(byte[] frame) {
      return Bytes.getInt(frame, 0) % 2;
    }

    @Override
    public void receive(int loop, int sender, byte[] frame) {
      received.add(new Received(sender, frame, loops.all.get(loopFor(frame)).inEventLoop()));
    }

    @Override
    public List<byte[]> greeting() {
      return greeting;
    }

    @Override
    public void suspect(int node) {
      suspects.add(node);
    }
  }
}
