package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.frame.Frames;
import dev.skald.core.request.Request;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Costs;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two-hop routes among 140 nodes of two loops, in rows of twelve. One node has the traffic. */
class GridTest {
  private static final int NODES = 140;
  private static final int WIDTH = 12;
  private static final int BUSY = 36;
  private static final int RELAY = 44;

  /** It is in the relay's column. */
  private static final int BEYOND = 92;

  private final Cluster cluster = new FlatOut(NODES, 2, 0).cluster;
  private final Timeline time = cluster.time();
  private final RandomGenerator random = cluster.newRandom();

  /** How long each read took that was sent since {@link #watch} last began. */
  private List<Long> waitsMillis = new ArrayList<>();

  private int reads;
  private int gapMicros = 35;

  GridTest() {
    cluster.nodes().forEach(node -> node.setCosts(Costs.NONE));
  }

  @ParameterizedTest
  @ValueSource(ints = {BUSY, NODES - 1})
  void aNodeWritesOnlyToItsRelaysForAsLongAsItIsBusy(int node) {
    flood(() -> read(node, anyRead()));
    assertThat(peers(watch(200), frame -> frame.from() == node && isRelay(frame)))
        .hasSize(WIDTH - 1);
    assertAllReadsPrompt();

    gapMicros = 1000;
    time.runFor(1200);
    assertThat(watch(200)).noneMatch(GridTest::isRelay);
  }

  @ParameterizedTest
  @ValueSource(strings = {"dies", "stutters", "retires", "is cut off"})
  void framesGoDirectOnceTheirRelay(String fault) {
    flood(() -> read(BUSY, anyRead()));
    assertThat(peers(watch(50), GridTest::leavesBusyByRelay)).contains(RELAY);
    Node relay = cluster.node(RELAY);
    switch (fault) {
      case "dies" -> relay.losePower();
      case "stutters" -> relay.setCosts(new Costs(0, 0, 120_000, 0));
      case "retires" -> relay.host().retire();
      default -> cluster.network().cut(List.of(BUSY), List.of(RELAY));
    }
    time.runFor(300);

    for (int i = 0; i < 20; i++) {
      assertThat(millisToRead(BUSY, BEYOND)).isLessThan(100);
    }
    assertThat(peers(watch(50), GridTest::leavesBusyByRelay)).hasSizeGreaterThan(WIDTH - 3);
  }

  @Test
  void questionsGoDirectOnceTheyAreLostBeyondTheRelay() {
    flood(() -> read(BUSY, anyRead()));
    cluster.network().cut(List.of(RELAY), List.of(BEYOND));

    assertThat(millisToRead(BUSY, BEYOND)).isBetween(100L, 2000L);
    assertThat(millisToRead(BUSY, BEYOND)).isLessThan(100);
  }

  @Test
  void answersGoDirectOnceTheyAreLostBeyondTheRelay() {
    Request hot = readAt(BUSY);
    flood(() -> read(random.nextInt(NODES), hot));
    cluster.network().cut(List.of(RELAY), List.of(BEYOND));

    assertThat(millisToRead(BEYOND, BUSY)).isBetween(100L, 2000L);
    assertThat(millisToRead(BEYOND, BUSY)).isLessThan(100);
  }

  @Test
  void lightLoadIsNotRelayedAndItsPeersAreNotPinged() {
    gapMicros = 2000;
    flood(() -> read(BUSY, anyRead()));

    assertThat(watch(500))
        .extracting(Network.Frame::kind)
        .doesNotContain(Frames.Kind.RELAY, Frames.Kind.PROBE);
    assertAllReadsPrompt();
  }

  private void flood(Runnable send) {
    repeat(send);
    time.runFor(400);
  }

  private void repeat(Runnable send) {
    send.run();
    time.afterMicros(gapMicros, () -> repeat(send));
  }

  private Request anyRead() {
    return Request.read("wallet", "k" + random.nextInt(1_000_000));
  }

  private Request readAt(int leader) {
    return Stream.generate(this::anyRead)
        .filter(read -> cluster.topology().shardOf(read.hash()).nodes().getFirst() == leader)
        .findFirst()
        .orElseThrow();
  }

  private void read(int node, Request read) {
    List<Long> waits = waitsMillis;
    long began = time.micros();
    reads++;
    cluster
        .node(node)
        .submit(
            List.of(read),
            answers -> {
              if (answers.getFirst().status() == 200) {
                waits.add((time.micros() - began) / 1000);
              }
            });
  }

  private long millisToRead(int node, int leader) {
    long began = time.micros();
    assertThat(cluster.ask(cluster.node(node), readAt(leader)).status()).isEqualTo(200);
    return (time.micros() - began) / 1000;
  }

  /** The frames between nodes in the next while. */
  private List<Network.Frame> watch(int millis) {
    List<Network.Frame> frames = new ArrayList<>();
    waitsMillis = new ArrayList<>();
    reads = 0;
    cluster.network().watch(frames::add);
    time.runFor(millis);
    cluster.network().watch(frame -> {});
    return frames.stream().filter(frame -> frame.from() != frame.to()).toList();
  }

  private void assertAllReadsPrompt() {
    List<Long> waits = waitsMillis;
    int sent = reads;
    watch(100);
    assertThat(waits).hasSize(sent).allMatch(millis -> millis < 100);
  }

  private static boolean isRelay(Network.Frame frame) {
    return frame.kind() == Frames.Kind.RELAY;
  }

  private static boolean leavesBusyByRelay(Network.Frame frame) {
    return frame.from() == BUSY && isRelay(frame);
  }

  private static Set<Integer> peers(List<Network.Frame> frames, Predicate<Network.Frame> which) {
    return frames.stream().filter(which).map(Network.Frame::to).collect(Collectors.toSet());
  }
}
