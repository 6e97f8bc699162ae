package dev.skald.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Placement when under a sixth of the nodes are outside the largest zone. */
class SmallZoneTest {
  @Test
  void noShardLiesWhollyInTheLargestZone() {
    PaperCluster cluster =
        new PaperCluster(7, node -> new PaperCluster.Site(node == 0 ? "b" : "a", "", "m" + node));
    cluster.settle();

    assertThat(cluster.topology.shards()).allMatch(shard -> shard.isOn(0));
  }
}
