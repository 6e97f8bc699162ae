package dev.skald.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.NodeSpec.State;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.directory.PaperCluster.Site;
import dev.skald.testsupport.Cases;
import org.junit.jupiter.api.Test;

/** Clusters of any shape, through any mix of growth, deaths, drains, bars and hot keys. */
class RandomPlacementTest {
  @Test
  void theOrdersEndWithEveryRepairDoneAndANewLeaderFindsNoMore() {
    Cases.check(
        40,
        any -> {
          int zones = any.between(1, 4);
          int racks = any.between(1, 5);
          int nodesAMachine = any.between(1, 3);
          PaperCluster cluster =
              new PaperCluster(
                  any.between(3, 20),
                  node ->
                      new Site(
                          "z" + any.below(zones),
                          "r" + any.below(racks),
                          "m" + node / nodesAMachine));
          for (int event = 0; event < 15; event++) {
            disturb(cluster, any);
            cluster.carryOutARound();
            disturb(cluster, any);

            cluster.settle();

            assertRepaired(cluster.state());
            cluster.failOver();
            assertThat(cluster.settle()).isZero();
          }
        });
  }

  private static void disturb(PaperCluster cluster, Cases any) {
    int node = any.below(cluster.nodes.size());
    int hotKey = any.below(Topology.HASHES);
    switch (any.below(7)) {
      case 0 -> cluster.growTo(cluster.nodes.size() + any.between(1, 4));
      case 1 -> cluster.dead.add(node);
      case 2 -> cluster.silent.add(node);
      case 3 -> cluster.set(node, State.DRAINING);
      case 4 -> cluster.nodes.set(node, cluster.nodes.get(node).leadingNothing(true));
      case 5 -> cluster.work(45, shard -> 1e5 * shard.share() + (shard.holds(hotKey) ? 2e4 : 0));
      default -> {
        cluster.dead.clear();
        cluster.silent.clear();
      }
    }
  }

  private static void assertRepaired(ClusterState state) {
    for (ShardSpec shard : state.topology().shards()) {
      boolean hasTaker = state.live().stream().anyMatch(n -> state.takes(n) && !shard.isOn(n));
      for (int node : shard.nodes()) {
        if (hasTaker
            && shard.nodes().stream().allMatch(n -> n == node || state.live().contains(n))) {
          assertThat(state.nodes().get(node).state()).isEqualTo(State.ACTIVE);
          assertThat(state.dead().contains(node) && !state.massLoss()).isFalse();
        }
      }
    }
  }
}
