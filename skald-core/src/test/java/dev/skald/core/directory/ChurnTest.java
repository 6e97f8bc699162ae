package dev.skald.core.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.directory.PaperCluster.Site;
import dev.skald.testsupport.Cases;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.DoubleConsumer;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;

/**
 * What rebalancing costs on its way, when a copy takes as long as a weighing. Data is counted in
 * shares, where one is the mean of what the nodes hold.
 */
class ChurnTest {
  @Test
  void rebalancingEndsCopiesLittleAndNeitherDrainsNorFillsANode() {
    Cases.check(60, any -> threeEvents(any, copied -> assertThat(copied).isLessThan(10)));
  }

  @Test
  void eachOfFifteenNewNodesCostsAboutTwoSharesAndLeavesTheLoopsEven() {
    for (int loops = 1; loops <= 4; loops++) {
      PaperCluster cluster = new PaperCluster(21, loops, Site::inThreeZones);
      DoubleSummaryStatistics copied = new DoubleSummaryStatistics();
      for (int size = 22; size <= 36; size++) {
        cluster.growTo(size);
        copied.accept(run(cluster, 40, shard -> 0, 2.25));

        // Shards of the founding width grow to 36/21 of a loop's share.
        assertThat(cluster.busiestLoop()).isLessThan(1.9);
      }

      assertThat(copied.getAverage()).isLessThan(2.3);
      assertThat(copied.getMax()).isLessThan(5);
    }
  }

  @Test
  void theNodeThatCompletesATrioCostsFewCopiesToo() {
    assumeTrue(Cases.firstSeed() == 1);
    List<Cases> cases = new ArrayList<>();
    Cases.check(77, cases::add);

    threeEvents(cases.getLast(), copied -> assertThat(copied).isLessThan(10));
  }

  @Test
  void rebalancingEndsEvenIfEachRoundHasANewLeader() {
    PaperCluster cluster = new PaperCluster(18, 4, n -> new Site("z" + n % 4, "", "m" + n));
    cluster.growTo(19);
    for (int round = 0; round < 150; round++) {
      cluster.failOver();
      run(cluster, 1, shard -> 0, 2.25);
    }

    assertThat(cluster.settle()).isZero();
  }

  /** Three nodes join or die. {@code afterEach} is told how many shares each has cost. */
  private static void threeEvents(Cases any, DoubleConsumer afterEach) {
    int zones = any.between(1, 4);
    PaperCluster cluster =
        new PaperCluster(
            any.between(6, 24), any.between(1, 4), n -> new Site("z" + n % zones, "", "m" + n));
    ToDoubleFunction<ShardSpec> load = noisy(any, any.between(0, 30) / 100.0);
    // A small zone's nodes may take about twice a share, to keep copies apart.
    double fullest = zones == 1 ? 1.5 : 2.25;
    for (int event = 0; event < 3; event++) {
      if (any.below(3) == 0) {
        cluster.growTo(cluster.nodes.size() + 1);
      } else {
        cluster.dead.add(any.below(cluster.nodes.size()));
      }

      double copied = run(cluster, any.below(10), load, fullest);
      cluster.failOver();
      copied += run(cluster, 60, load, fullest);

      afterEach.accept(copied);
      run(cluster, 40, shard -> 0, fullest);
      cluster.failOver();
      assertThat(cluster.settle()).isZero();
    }
  }

  @Test
  void anHourOfNoiseAfterOneDeathAmongTwelveCopiesLittle() {
    Cases.check(
        10,
        any -> {
          PaperCluster cluster = new PaperCluster(12, 2, Site::unlabelled);
          cluster.dead.add(5);

          assertThat(run(cluster, 180, noisy(any, 0.15), 1.5)).isLessThan(4);
        });
  }

  @Test
  void aRebuiltNodeThatIsHeardOfOnceMoreTakesNothingFromItsPartners() {
    PaperCluster cluster = new PaperCluster(12, 2, Site::unlabelled);
    cluster.dead.add(5);
    cluster.settle();

    cluster.dead.clear();
    cluster.silent.add(5);
    cluster.settle();

    assertThat(cluster.copies).isEqualTo(6);
  }

  @Test
  void aNewLeaderFinishesALongMoveToAPlaceWithASpare() {
    PaperCluster cluster = new PaperCluster(6, Site::unlabelled);
    cluster.growTo(7);
    ShardSpec begun = cluster.topology.shardOf(0).movedTo(List.of(0, 1, 3));
    cluster.topology = cluster.topology.with(List.of(begun));
    PendingMoves pendingMoves = new PendingMoves(List.of(), Map.of(0, List.of(3, 4, 6)));
    cluster.rebalancer = new Rebalancer(0, pendingMoves, () -> 0, node -> 0);

    cluster.carryOutARound();
    cluster.carryOutARound();

    assertThat(cluster.topology.shardOf(0).nodes()).containsOnly(3, 4, 6);
  }

  private static ToDoubleFunction<ShardSpec> noisy(Cases any, double noise) {
    SplittableRandom random = new SplittableRandom(any.seed());
    return shard -> 2e5 * shard.share() * (1 + noise * random.nextDouble(-1, 1));
  }

  /** Carries out a round of orders every 20 s, and returns how many shares were copied. */
  private static double run(
      PaperCluster cluster, int rounds, ToDoubleFunction<ShardSpec> load, double fullest) {
    double share = (double) cluster.replicas / (cluster.nodes.size() - cluster.dead.size());
    double copied = 0;
    for (int round = 0; round < rounds; round++) {
      Topology before = cluster.topology;
      for (int window = 0; window < 4; window++) {
        cluster.report(load);
      }
      if (!cluster.carryOutARound()) {
        continue;
      }
      Topology after = cluster.topology;
      if (after.shardOf(Directory.SHARD).epoch() != before.shardOf(Directory.SHARD).epoch()) {
        cluster.failOver();
      }
      for (ShardSpec shard : after.shards()) {
        int copies = Draft.without(shard.nodes(), before.shardOf(shard.id()).nodes()).size();
        copied += copies * shard.share() / share;
      }
      for (int node : cluster.state().live()) {
        double had = held(before, node) / share;
        assertThat(held(after, node) / share)
            .as("The shares on node %d", node)
            .isBetween(Math.min(had, 0.5) - 1e-6, Math.max(had, fullest) + 1e-6);
      }
    }
    return copied;
  }

  private static double held(Topology topology, int node) {
    return topology.shardsOn(node).stream().mapToDouble(ShardSpec::share).sum();
  }
}
