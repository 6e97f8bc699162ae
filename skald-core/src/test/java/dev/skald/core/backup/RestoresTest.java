package dev.skald.core.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.Topology;
import dev.skald.core.context.LoneShard;
import dev.skald.core.identity.Names;
import dev.skald.core.state.Rows;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RestoresTest {
  private static Restores ofNewShard() {
    LoneShard loop = new LoneShard(Topology.even(1, 1).shardOf(0));
    Rows rows = new Rows(loop.replica().state());
    var unused = new Names(rows, loop);
    return new Restores(rows);
  }

  @Test
  void aLaterLossDoubtsTheWorkOfAShardThatHadRecoveredAlone() {
    Restores recovered = ofNewShard();
    recovered.beginAlone(1000, 1);
    recovered.end(0, 2000);
    Restores restored = ofNewShard();
    Restores wentBack = ofNewShard();

    restored.begin(3000, Set.of());
    wentBack.beginAlone(3000, 2);

    assertThat(restored.doubts(recovered.epoch())).isTrue();
    assertThat(wentBack.doubts(recovered.epoch())).isTrue();
  }

  @Test
  void anotherRestoredClusterPutsStoredKeysInDoubtEvenIfHostsShareThem() {
    Restores moved = ofNewShard();
    Restores second = ofNewShard();

    moved.begin(1000, Set.of(Restores.Change.HOSTS));
    second.begin(1000, Set.of(Restores.Change.KEYS));

    assertThat(moved.doubtsStoredKey(0, true)).isFalse();
    assertThat(second.doubtsStoredKey(0, true)).isTrue();
    assertThat(second.doubtsStoredKey(second.latest(), false)).isFalse();
  }
}
