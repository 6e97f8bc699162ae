package dev.skald.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Placement when under a sixth of the nodes are outside the largest zone. */
class SmallZoneTest {
  @Test
  void smallZoneHoldsSomeShardsButNotAll() {
    PaperCluster cluster =
        new PaperCluster(7, node -> new PaperCluster.Site(node == 0 ? "b" : "a", "", "m" + node));
    cluster.settle();

    var shards = cluster.topology.shards();
    long confined = shards.stream().filter(shard -> !shard.isOn(0)).count();
    assertThat(confined).isBetween(1L, shards.size() - 1L);
  }
}
