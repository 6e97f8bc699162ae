package dev.skald.core.shard;

import dev.skald.core.backup.Cuts;
import dev.skald.core.backup.Mark;
import dev.skald.core.backup.ScheduledCut;
import dev.skald.core.backup.ShardCut;
import dev.skald.core.context.LastLedHistory;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Store;
import dev.skald.core.state.CheckpointPolicy;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Rows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cuts that a replica keeps. Backups may overlap, and one must not take another's away. */
final class RetainedCuts {
  private static final long LONGEST_LEASE_MILLIS = 600_000;

  /** Each holds files that the store has done with. Those of failed attempts go first. */
  private static final int MOST = 3;

  /**
   * The files are let go once nobody has asked about them for this long. They keep whatever has
   * been deleted since the cut, so it is shorter than {@code eraseWithin}.
   */
  private final long leaseMillis;

  private final int node;
  private final Loop loop;
  private final Store store;
  private final List<RetainedCut> kept = new ArrayList<>();

  RetainedCuts(int node, Loop loop, Store store, Duration eraseWithin) {
    leaseMillis =
        Math.clamp(
            eraseWithin.toMillis() / 4 * 3,
            RetainedCut.SHORTEST_LEASE_MILLIS,
            LONGEST_LEASE_MILLIS);
    this.node = node;
    this.loop = loop;
    this.store = store;
  }

  /**
   * Keeps the state if that batch, which it has just applied, ends in a backup's cut. Every replica
   * does, so that a backup outlasts a move, a death or a change of leader.
   */
  void applied(byte[] batch, CommittedState state, CheckpointPolicy checkpoints) {
    ScheduledCut made = batch.length == 0 ? null : ScheduledCut.in(batch);
    ScheduledCut.Keeper keeper = made == null || made.cut() == 0 ? null : made.keeper();
    if (made == null
        || keeper == null
        || !keeper.nodes().contains(node)
        || !checkpoints.saveNow()) {
      return;
    }
    tick();
    if (kept.size() == MOST) {
      kept.sort(Comparator.comparingLong(RetainedCut::askedAt));
      kept.removeFirst().discard();
    }
    int era = new LastLedHistory(new Rows(state)).era();
    Mark mark = new Mark(era, state.batches(), state.time(), Cuts.reachedBy(batch).orElseThrow());
    ShardCut cut =
        new ShardCut(
            made.number(), keeper.shard(), keeper.end(), node, state.time(), List.of(), mark);
    kept.add(new RetainedCut(cut, state.position(), store, loop.millis()));
  }

  /** That cut, if it is kept or is being saved. Asking renews its lease. */
  @Nullable RetainedCut find(long number) {
    for (RetainedCut cut : kept) {
      if (cut.is(number)) {
        cut.renew(loop.millis());
        return cut;
      }
    }
    return null;
  }

  void tick() {
    for (RetainedCut cut : kept) {
      if (loop.millis() - cut.askedAt() > leaseMillis) {
        cut.discard();
      }
    }
    kept.removeIf(RetainedCut::isDiscarded);
  }

  void discard() {
    kept.forEach(RetainedCut::discard);
    kept.clear();
  }
}
