package dev.skald.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.BatchContext;
import dev.skald.core.context.LoneShard;
import java.util.List;
import org.junit.jupiter.api.Test;

class SilencesTest {
  private static final long WAIT_MILLIS = 300_000;

  @Test
  void aDeadNodeIsDeadToTheNextLeaderAsSoonAsItPlans() {
    NodeSpec node = new NodeSpec(0, "n0", "", "", "m0", "", "", NodeSpec.State.ACTIVE, 1);
    LoneShard shard = new LoneShard(Topology.even(1, 1).shards().getFirst());
    BatchContext leader = new BatchContext(shard.replica());
    Census census = new Census(shard, 0, WAIT_MILLIS);
    Silences silences = new Silences(leader, census);
    while (!census.dead(node.id())) {
      shard.beginRound(leader, 200);
      silences.record(List.of(node));
      shard.commit(leader);
    }

    Census next = new Census(shard, 0, WAIT_MILLIS);
    new Silences(new BatchContext(shard.replica()), next);
    shard.spend(Census.SILENCE_MILLIS, 0);

    assertThat(next.dead(node.id())).isTrue();
  }
}
