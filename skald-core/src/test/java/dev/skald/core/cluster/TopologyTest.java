package dev.skald.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TopologyTest {
  private static final Topology FOUNDING = Topology.even(5, 2);

  @Test
  void oldNewsChangesNothing() {
    ShardSpec first = FOUNDING.shards().getFirst();
    Topology moved = FOUNDING.with(List.of(first.movedTo(List.of(0, 1, 4))));

    assertThat(moved.shardOf(0).generation()).isEqualTo(1);
    assertThat(moved.with(List.of(first))).isSameAs(moved);
  }

  @Test
  void theLowerHalfOfASplitLeavesAGuessThatNoNodeActsOn() {
    ShardSpec whole = FOUNDING.shards().getFirst();

    Topology known = FOUNDING.with(List.of(new ShardSpec(0, 100, whole.nodes(), 0, 1, 0)));

    assertThat(known.shardOf(100).id()).isEqualTo(100);
    assertThat(known.shardOf(100).end()).isEqualTo(whole.end());
    assertThat(known.shardsOn(0)).noneMatch(shard -> shard.id() == 100);
  }

  @Test
  void newsInAnyOrderComesToTheSameMap() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<ShardSpec> truth = new ArrayList<>(FOUNDING.shards());
      List<ShardSpec> history = new ArrayList<>();
      for (int change = 0; change < 20; change++) {
        int at = random.nextInt(truth.size());
        List<ShardSpec> next = change(truth.remove(at), random);
        truth.addAll(at, next);
        history.addAll(next);
      }
      Collections.shuffle(history, random);

      Topology known = FOUNDING;
      for (ShardSpec account : history) {
        known = known.with(List.of(account));
        assertThat(known.shards().stream().mapToInt(shard -> shard.end() - shard.id()).sum())
            .isEqualTo(Topology.HASHES);
      }

      assertThat(known.shards()).isEqualTo(truth);
    }
  }

  private static List<ShardSpec> change(ShardSpec shard, Random random) {
    if (random.nextBoolean()) {
      return List.of(shard.movedTo(List.of(0, 1, 2 + random.nextInt(3))));
    }
    int middle = (shard.id() + shard.end()) >>> 1;
    int epoch = shard.epoch() + 1;
    return List.of(
        new ShardSpec(shard.id(), middle, shard.nodes(), shard.slot(), epoch, shard.generation()),
        new ShardSpec(middle, shard.end(), shard.nodes(), epoch, epoch, shard.generation()));
  }
}
