package dev.skald.core.context;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.History;
import dev.skald.core.cluster.Topology;
import dev.skald.core.leader.Leader;
import dev.skald.core.leader.UnreadableWork;
import dev.skald.core.port.Observer;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.StalledWork;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A leader of 0.4.0 notes that its shard may have lost writes, but lists nothing. */
class InheritedLossTest {
  private final LoneShard shard = new LoneShard(Topology.even(1, 2).shards().getLast());

  @Test
  void theNextLeaderListsTheShard() {
    assertThat(listedAfter(old -> {})).isOne();
  }

  @Test
  void unlessItsRecoveryHasEnded() {
    assertThat(listedAfter(old -> old.restores.end(0, 2000))).isZero();
  }

  @Test
  void orIsThatOfALaterRestore() {
    assertThat(
            listedAfter(
                old -> {
                  old.restores.end(0, 2000);
                  old.lastLed.restored();
                  old.restores.begin(3000);
                }))
        .isZero();
  }

  @Test
  void twoLossesAreListedFromTheEarlier() {
    Context next =
        leadAfter(
            old -> {
              assertThat(old.lastLed.elected(History.FIRST.without(1).without(2))).isTrue();
              old.restores.beginAlone(5000, 2);
            });

    assertThat(next.rows.keys(Table.STALLED.key(), 10))
        .map(key -> next.rows.require(key, StalledWork.Item::read).name())
        .containsExactly("reconcile-loss-1000");
  }

  private int listedAfter(Consumer<Context> later) {
    return leadAfter(later).rows.keys(Table.STALLED.key(), 10).size();
  }

  private Context leadAfter(Consumer<Context> later) {
    Context old = shard.newContext();
    assertThat(old.lastLed.elected(History.FIRST.without(1))).isTrue();
    old.restores.beginAlone(1000, 1);
    later.accept(old);
    shard.commitInFormat(4, old);

    Context next = shard.newContext();
    var unused = new Leader(next, new UnreadableWork(0, shard, Observer.NONE));
    return next;
  }
}
