package dev.skald.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.directory.PaperCluster.Site;
import dev.skald.core.scheduler.Load;
import dev.skald.testsupport.Cases;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;

class SpeedsTest {
  private static final double FLAT_OUT = Double.MAX_VALUE;

  /** Hosts of given speeds, under a load that is spread evenly over the hashes. */
  private static final class Hosts {
    final PaperCluster cluster;
    final double[] speeds;

    /** What is asked of each host, where 1 is all that a usual one can do. */
    double offered;

    /** The time that a shard's turns take, beside the usual. */
    ToDoubleFunction<ShardSpec> dearness = shard -> 1;

    /** The part of a usual turn's time that goes to the application's code. */
    double codePart = 0.1;

    final Set<Integer> cold = new HashSet<>();
    boolean timesCode = true;
    boolean warm = true;

    Hosts(PaperCluster cluster, double offered) {
      this.cluster = cluster;
      this.offered = offered;
      speeds = new double[cluster.nodes.size()];
      Arrays.fill(speeds, 1);
    }

    Hosts(int size, double offered) {
      this(new PaperCluster(size, 1, Site::inThreeZones), offered);
    }

    List<Integer> slowATrio(double speed) {
      List<Integer> trio = cluster.topology.shards().get(1).nodes();
      trio.forEach(node -> speeds[node] = speed);
      return trio;
    }

    /** By node, what it leads, where 1 is an even share. */
    double[] leading(ToDoubleFunction<ShardSpec> weight) {
      double[] leading = new double[speeds.length];
      for (ShardSpec shard : cluster.topology.shards()) {
        leading[shard.nodes().getFirst()] +=
            shard.share() * speeds.length * weight.applyAsDouble(shard);
      }
      return leading;
    }

    /** The cluster goes no faster than its slowest shard. */
    double rate() {
      double[] work = leading(dearness);
      double rate = offered;
      for (int node = 0; node < speeds.length; node++) {
        rate = Math.min(rate, speeds[node] / work[node]);
      }
      return rate;
    }

    /** Returns the mean rate. */
    double run(int seconds) {
      double sum = 0;
      for (int second = 0; second < seconds; second++) {
        double rate = rate();
        double[] turns = leading(shard -> 1000 * rate);
        double[] work = leading(dearness);
        sum += rate;
        cluster.pace(
            node -> {
              double needed = rate * work[node] / speeds[node];
              // Batches shrink to fill spare time.
              Load load = new Load(Math.pow(needed, 0.7), needed > 0.95 ? 1 : 0);
              double inCode = needed - (1 - codePart) * turns[node] / 1000 / speeds[node];
              return new NodeSpeed(
                  load,
                  (long) turns[node],
                  timesCode ? inCode : 0,
                  warm,
                  false,
                  cold.contains(node));
            });
      }
      return sum / seconds;
    }

    List<Integer> resting() {
      return relieved().stream().filter(n -> cluster.nodes.get(n).relief().resting()).toList();
    }

    List<Integer> relieved() {
      return cluster.nodes.stream()
          .filter(node -> node.relief().underWay())
          .map(NodeSpec::id)
          .toList();
    }
  }

  @Test
  void aSlowTrioAtThePeakCostsOneCopyAShardAndOneMoreOnceItHasRecovered() {
    Hosts hosts = new Hosts(600, 0.4);
    PaperCluster cluster = hosts.cluster;
    List<ShardSpec> before = cluster.topology.shards();
    List<Integer> trio = hosts.slowATrio(1 / 3.0);

    hosts.run(7);

    assertThat(hosts.rate()).isEqualTo(0.4);
    assertThat(hosts.relieved()).containsExactlyInAnyOrderElementsOf(trio);
    assertThat(cluster.overview().nodes().get(trio.getFirst()).relief())
        .endsWith("of the typical node's speed. Others lead its shards for now.");
    assertThat(cluster.copies).isEqualTo(3);

    trio.forEach(node -> hosts.speeds[node] = 1);
    assertThat(hosts.run(190)).isGreaterThan(0.399);

    assertThat(hosts.relieved()).isEmpty();
    assertThat(cluster.copies).isEqualTo(6);
    assertThat(cluster.mostCrowded).isZero();
    assertThat(cluster.busiest(ShardSpec::share)).isLessThan(1.01);
    assertThat(cluster.topology.shards())
        .hasSameSizeAs(before)
        .allSatisfy(
            shard ->
                assertThat(shard.nodes())
                    .hasSameElementsAs(before.get(cluster.topology.ordinalOf(shard.id())).nodes()));
  }

  @Test
  void flatOutASlowTriosRestSplitsNothingAndItsTrialsCopyNothing() {
    Hosts hosts = new Hosts(48, FLAT_OUT);
    hosts.slowATrio(1 / 3.0);

    hosts.run(60);

    assertThat(hosts.rate()).isGreaterThan(0.49);
    assertThat(hosts.cluster.copies).isEqualTo(3);
    assertThat(hosts.run(3600)).isGreaterThan(0.49);
    assertThat(hosts.cluster.copies).isEqualTo(3);
    assertThat(hosts.cluster.topology.shards()).hasSize(48);
  }

  @Test
  void nobodyRestsWhileAPartnerIsDownOrCold() {
    Hosts hosts = new Hosts(12, 0.4);
    List<Integer> trio = hosts.slowATrio(1);
    hosts.speeds[trio.getFirst()] = 0.2;

    hosts.cold.add(trio.get(1));
    hosts.run(20);
    assertThat(hosts.relieved()).isEmpty();

    hosts.cold.clear();
    hosts.run(10);
    assertThat(hosts.resting()).containsExactly(trio.getFirst());

    hosts.cluster.silent.add(trio.get(2));
    hosts.run(2);
    assertThat(hosts.resting()).isEmpty();
    hosts.run(20);
    assertThat(hosts.resting()).isEmpty();
  }

  @Test
  void oneBadReportDoesNotRestAHostThatIsOnlyALittleSlow() {
    Hosts hosts = new Hosts(6, FLAT_OUT);
    hosts.slowATrio(0.6);
    hosts.run(10);

    hosts.slowATrio(0.2);
    hosts.run(1);
    hosts.slowATrio(0.6);
    hosts.run(10);

    assertThat(hosts.relieved()).isEmpty();
  }

  @Test
  void aRestartEndsARest() {
    Hosts hosts = new Hosts(12, 0.4);
    int slow = hosts.slowATrio(1).getFirst();
    hosts.speeds[slow] = 0.2;
    hosts.run(10);
    assertThat(hosts.resting()).containsExactly(slow);

    hosts.speeds[slow] = 1;
    hosts.cold.add(slow);
    hosts.run(2);

    assertThat(hosts.resting()).isEmpty();
  }

  @Test
  void theOneSoundHostOfATrioIsNotLeftToLeadForAllThree() {
    Hosts hosts = new Hosts(48, FLAT_OUT);
    hosts.speeds[hosts.slowATrio(0.2).getFirst()] = 1;

    hosts.run(60);

    assertThat(hosts.relieved()).hasSize(2);
    assertThat(hosts.rate()).isGreaterThan(0.49);
  }

  @Test
  void nothingMovesIfAllAreOverloadedOrCopeOrAreCold() {
    SplittableRandom random = new SplittableRandom(1);
    Hosts alike = new Hosts(48, FLAT_OUT);
    Arrays.setAll(alike.speeds, node -> random.nextDouble(0.85, 1.15));
    Hosts coping = new Hosts(480, 0.3);
    Arrays.setAll(coping.speeds, node -> random.nextDouble(0.4, 1.2));
    Hosts cold = new Hosts(48, FLAT_OUT);
    cold.slowATrio(0.1);
    cold.warm = false;

    for (Hosts hosts : List.of(alike, coping, cold)) {
      hosts.run(30);

      assertThat(hosts.relieved()).isEmpty();
      assertThat(hosts.cluster.orders).isZero();
    }
  }

  @Test
  void aSlowNodeKeepsItsShardsUntilOthersCanTakeThem() {
    Hosts hosts = new Hosts(12, 0.5);
    List<Integer> trio = hosts.slowATrio(0.3);
    for (int second = 0; second < 30; second++) {
      // Work that arrives whether or not it is done keeps every host queueing.
      hosts.cluster.pace(
          node ->
              new NodeSpeed(
                  new Load(0.95, trio.contains(node) ? 1 : 0.3),
                  (long) (1000 * hosts.speeds[node]),
                  0,
                  true,
                  false,
                  false));
    }

    assertThat(hosts.relieved()).isEmpty();
    assertThat(hosts.cluster.orders).isZero();

    hosts.run(10);

    assertThat(hosts.relieved()).containsExactlyInAnyOrderElementsOf(trio);
  }

  @Test
  void aGuestIsOfTheHomeZone() {
    PaperCluster cluster = new PaperCluster(30, 1, 5, n -> new Site("z" + n % 5 / 2, "", "m" + n));
    cluster.nodes.replaceAll(node -> node.zone().equals("z0") ? node.atHome(1) : node);
    cluster.settle();
    Hosts hosts = new Hosts(cluster, 0.15);
    hosts.slowATrio(0.2);

    hosts.run(20);

    assertThat(hosts.rate()).isEqualTo(0.15);
    assertThat(cluster.topology.shards())
        .allMatch(shard -> cluster.nodes.get(shard.nodes().getFirst()).home() == 1);
    assertThat(cluster.mostCrowded).isZero();
  }

  @Test
  void aGuestThatFallsSilentIsReplacedAtOnce() {
    Hosts hosts = new Hosts(12, 0.4);
    PaperCluster cluster = hosts.cluster;
    List<Integer> trio = hosts.slowATrio(0.2);
    hosts.run(10);
    int guest = cluster.topology.shards().get(1).nodes().getFirst();
    assertThat(trio).doesNotContain(guest);
    int copies = cluster.copies;

    cluster.silent.add(guest);
    hosts.run(2);

    assertThat(cluster.topology.shards().get(1).nodes().getFirst())
        .isNotEqualTo(guest)
        .isNotIn(trio);
    assertThat(cluster.copies).as("its own shards wait for it").isEqualTo(copies + 1);
    assertThat(cluster.mostCrowded).isZero();

    cluster.silent.clear();
    hosts.run(30);
    assertThat(cluster.copies).isEqualTo(copies + 1);
  }

  @Test
  void aRestEndsThoughTheDirectoryKeepsChangingItsLeader() {
    Hosts hosts = new Hosts(12, 0.4);
    hosts.slowATrio(0.2);
    hosts.run(10);
    assertThat(hosts.relieved()).hasSize(3);

    Arrays.fill(hosts.speeds, 1);
    for (int leaders = 0; leaders < 10; leaders++) {
      hosts.cluster.failOver();
      hosts.run(20);
    }

    assertThat(hosts.relieved()).isEmpty();
  }

  @Test
  void shortStallsMoveNothing() {
    Hosts hosts = new Hosts(12, 0.5);
    for (int stall = 0; stall < 20; stall++) {
      hosts.slowATrio(0.05);
      hosts.run(3);
      hosts.slowATrio(1);
      hosts.run(4);
    }

    assertThat(hosts.cluster.orders).isZero();
  }

  @Test
  void halfOfASmallClusterRestsOnlyIfTheOtherHalfWouldDoMore() {
    Hosts hosts = new Hosts(6, FLAT_OUT);
    hosts.slowATrio(0.6);
    assertThat(hosts.run(30)).isGreaterThan(0.59);
    assertThat(hosts.cluster.orders).isZero();

    hosts.slowATrio(0.2);
    hosts.run(30);
    assertThat(hosts.rate()).isGreaterThan(0.49);
  }

  @Test
  void aShardWhoseTurnsAreDearOutsideItsHandlersIsNotPassedFromHostToHost() {
    Hosts hosts = new Hosts(48, 0.5);
    hosts.timesCode = false;
    int key = hosts.cluster.topology.shards().get(7).id();
    hosts.dearness = shard -> shard.holds(key) ? 1 + 5 / (48 * shard.share()) : 1;

    hosts.run(1200);

    assertThat(hosts.relieved()).hasSizeLessThan(4);
    assertThat(hosts.cluster.copies).isLessThan(25);
  }

  @Test
  void aShardWithCostlyHandlersRestsNobody() {
    for (double codePart : new double[] {0.05, 0.3, 0.8}) {
      for (double times : new double[] {1.5, 5, 100}) {
        Hosts hosts = new Hosts(48, 0.5);
        hosts.codePart = codePart;
        int key = hosts.cluster.topology.shards().get(7).id();
        hosts.dearness = shard -> shard.holds(key) ? 1 + times / (48 * shard.share()) : 1;

        hosts.run(60);

        assertThat(hosts.relieved()).isEmpty();
        assertThat(hosts.cluster.orders).isZero();
      }
    }
  }

  @Test
  void anyClusterKeepsItsCopiesApartAndComesBackToRest() {
    Cases.check(
        30,
        any -> {
          int zones = any.between(1, 4);
          int replicas = any.below(3) == 0 ? 5 : 3;
          PaperCluster cluster =
              new PaperCluster(
                  any.between(15, 40),
                  any.between(1, 3),
                  replicas,
                  n -> new Site("z" + n % zones, "", "m" + n));
          cluster.settle();
          long crowded = cluster.overview().crowdedShards();
          Hosts hosts = new Hosts(cluster, any.below(2) == 0 ? FLAT_OUT : 0.5);
          hosts.slowATrio(0.2);
          double slow = hosts.rate();
          hosts.run(any.between(1, 20));
          cluster.failOver();
          hosts.run(80);
          assertThat(hosts.rate()).isGreaterThan(2 * slow);
          assertThat(cluster.overview().crowdedShards() > 0).isEqualTo(crowded > 0);

          Arrays.fill(hosts.speeds, 1);
          hosts.run(200);

          assertThat(hosts.relieved()).isEmpty();
          cluster.settle();
          assertThat(cluster.busiest(ShardSpec::share)).isLessThan(1.35);
          cluster.failOver();
          assertThat(cluster.settle()).isZero();
        });
  }
}
