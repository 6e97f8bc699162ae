package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.testkit.cluster.Node;
import org.junit.jupiter.api.Test;

class SlowTrioTest {
  @Test
  void nineHostsFlatOutRunAtTheRateOfAGuestThatLeadsTwoShards() {
    FlatOut load = new FlatOut(new Site(9, 1, 0, FlatOut.ROUND_TRIP_MICROS), 25, 25);
    load.measure(6000);
    double before = load.measure(2000).rate();
    assertThat(load.cluster.topology().shards()).allMatch(shard -> shard.epoch() == 0);

    load.slowATrio();
    load.measure(26_000);

    assertThat(load.measure(3000).rate()).isGreaterThan(0.48 * before);
    assertThat(load.cluster.topology().shards()).hasSize(9);
    assertThat(load.cluster.nodes().stream().filter(node -> node.host().resting()).map(Node::index))
        .containsExactlyInAnyOrder(3, 4, 5);
  }
}
