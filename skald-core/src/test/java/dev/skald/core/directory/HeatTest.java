package dev.skald.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HeatTest {
  private final List<ShardSpec> shards = Topology.even(3, 9).shards();
  private final Heat heat = new Heat();
  private long now;

  @Test
  void aRiseInEveryShardsLoadMakesNoneHotThoughTheyReportOneByOne() {
    for (int second = 0; second < 30; second++) {
      for (ShardSpec shard : shards) {
        assertThat(report(shard, second < 5 ? 0 : 20_000)).isEmpty();
      }
    }
  }

  @Test
  void aShardThatStaysBusierIsHot() {
    for (int second = 0; second < 15; second++) {
      shards.forEach(shard -> report(shard, shard.id() == 0 ? 4000 : 1000));
    }
    assertThat(heat.of(shards, now)).isEqualTo(Map.of(0, 4));
  }

  private Map<Integer, Integer> report(ShardSpec shard, long turns) {
    heat.report(shard.id(), turns);
    now += 1000 / shards.size();
    return heat.of(shards, now);
  }
}
