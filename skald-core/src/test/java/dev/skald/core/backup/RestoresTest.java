package dev.skald.core.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.Topology;
import dev.skald.core.context.LoneShard;
import dev.skald.core.identity.Names;
import dev.skald.core.state.Rows;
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

    restored.begin(3000);
    wentBack.beginAlone(3000, 2);

    assertThat(restored.doubts(recovered.epoch())).isTrue();
    assertThat(wentBack.doubts(recovered.epoch())).isTrue();
  }

  @Test
  void aChangeIsKeptUntilAnOperatorVouchesForItOrItsLossIsForgotten() {
    Restores restores = ofNewShard();
    restores.buildChanged();
    assertThat(restores.change()).isEmpty();

    restores.begin(1000);
    restores.noteChange("a host has moved");
    restores.buildChanged();
    restores.buildChanged();
    restores.begin(2000);
    assertThat(restores.change()).isEqualTo("a host has moved; another build has run");
    restores.assumeSameCourse(3000);
    assertThat(restores.change()).isEmpty();

    restores.buildChanged();
    restores.forget(3500);
    assertThat(restores.change()).isNotEmpty(); // Its calls may still be listed.
    restores.begin(4000);
    assertThat(restores.change()).isEmpty();
  }

  @Test
  void forgettingALossFreesOnlyTheDecisionsOfLaterSagas() {
    Restores restores = ofNewShard();
    restores.allowForOthers(1000);
    restores.end(1, 2000);
    int fromLoss = -3;

    restores.forget(3000);

    assertThat(restores.holdsDecision(fromLoss, 3000)).isTrue();
    assertThat(restores.holdsDecision(fromLoss, 3001)).isFalse();
    assertThat(restores.holdsDecision(0, 500)).as("a saga of a shard that lost nothing").isFalse();
  }

  @Test
  void operatorsWordCoversNoLaterLossOrBuild() {
    Restores restores = ofNewShard();
    restores.begin(1000);
    restores.release(2000);
    assertThat(restores.holds(0)).isTrue();
    assertThat(restores.holds(restores.latest())).isFalse();

    restores.assumeSameCourse(3000);
    assertThat(restores.holds(0)).isFalse();
    restores.buildChanged();
    assertThat(restores.holds(0)).isTrue();

    restores.assumeSameCourse(4000);
    restores.beginAlone(5000, 1);
    assertThat(restores.holds(0)).isTrue();
  }
}
