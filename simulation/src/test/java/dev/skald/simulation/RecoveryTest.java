package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.testkit.cluster.Node;
import dev.skald.testsupport.OpenBug;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a service sees when nodes fail under sagas that span shards, and some clients wait where the
 * cluster can't see them. {@code -Dmarket.clusters=3:100,100:20000} chooses the numbers of nodes
 * and the round trips, in microseconds.
 */
@ParameterizedClass
@MethodSource("clusters")
class RecoveryTest {
  private final Market market;
  private final int rate;

  /** What a sale takes beyond its charge when all is well, or 100 ms if that is more. */
  private final long normalMillis;

  RecoveryTest(long seed, int nodes, int roundTripMicros) {
    market = new Market(seed, nodes, nodes, Duration.ofSeconds(30), 0, 0);
    market.cluster.network().setRoundTripMicros(roundTripMicros);
    market.cluster.network().keepOrder();
    market.shelves = true;
    market.rate = rate = Math.max(600, 10 * nodes);
    long from = market.run(10);
    normalMillis = Math.max(100, market.p99(from + 4000, from + 7000) * 3 / 2);
  }

  static Stream<Arguments> clusters() {
    return Stream.of(System.getProperty("market.clusters", "3:500").split(","))
        .map(cluster -> Stream.of(cluster.split(":")).map(Integer::valueOf).toList())
        .flatMap(size -> Market.seeds().mapToObj(s -> Arguments.of(s, size.get(0), size.get(1))));
  }

  private void assertNoSurge(long from) {
    assertThat(market.peak(from)).as("%s", market).isLessThanOrEqualTo(rate * 3 / 2);
  }

  private void assertUnderTwiceNormal(long from) {
    assertThat(market.peak(from)).as("%s", market).isLessThanOrEqualTo(rate * 2);
  }

  private void assertNormal(long from, long to) {
    assertThat(market.p99(from, to)).as("%s", market).isLessThan(normalMillis);
  }

  @Test
  void withNoFaultBurstsAndLullsAreServedAsTheyCome() {
    long from = market.now();
    for (double factor : new double[] {4, 0, 4, 0.2, 1, 0, 6}) {
      market.rate = factor * rate;
      market.run(0.8);
    }
    market.rate = 0;
    assertNormal(from, market.run(1));
  }

  @Test
  void aHostDiesAsASlowServiceRecoversAndClientsHaveRunOutOfConnections() {
    market.connections = 3 * rate;
    market.latencyMillis = 15_000;
    market.flood(0, 8000, 10);
    market.run(10);
    market.cluster.node(market.cluster.leaders().get(0).leader()).crash();
    market.latencyMillis = 50;
    long crash = market.run(60);

    assertNoSurge(crash);
    assertThat(market.flood).allMatch(visit -> visit.over);
    assertNormal(crash + 55_000, crash + 59_000);
  }

  @Test
  void aBurstOfSagasWaitsForADeadHost() {
    Node victim = market.cluster.node(market.cluster.leaders().get(0).leader());
    victim.pause();
    long began = market.run(0.05);
    market.floodShelves(0, rate);
    market.run(0.2);
    victim.crash();
    market.run(12);

    assertNoSurge(began);
    assertThat(market.flood).allMatch(visit -> visit.over && !visit.missedDeadline);
    assertNormal(began + 8000, began + 11_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void afterAPowerCutNewSagasPassThoseThatWaited(int outageSeconds) {
    market.cluster.nodes().forEach(Node::losePower);
    market.run(outageSeconds);
    market.cluster.nodes().forEach(Node::start);
    market.unreachableUntil = market.now() + 2000;
    long started = market.run(25);

    assertUnderTwiceNormal(started);
    assertNormal(started + 5000, started + 24_000);
    assertThat(market.visits).noneMatch(visit -> visit.missedDeadline || visit.refused);
  }

  @Test
  void clientsThatWereCutOffFromAHealthyClusterCauseNoSurge() {
    market.unreachableUntil = market.now() + 4000;
    long cut = market.run(7);

    OpenBug.expect(
        "No shard sees a fault, so the clients' return is not paced",
        () -> assertUnderTwiceNormal(cut),
        () -> assertThat(market.peak(cut) / market.rate).isBetween(2.0, 8.0));
  }

  @Test
  void clientsThatReturnLongAfterAPowerCutCauseNoSurge() {
    market.cluster.nodes().forEach(Node::losePower);
    market.run(3);
    market.cluster.nodes().forEach(Node::start);
    market.unreachableUntil = market.now() + 11_000;
    long started = market.run(25);

    assertUnderTwiceNormal(started);
  }
}
