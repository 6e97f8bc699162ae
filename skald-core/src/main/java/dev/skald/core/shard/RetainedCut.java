package dev.skald.core.shard;

import dev.skald.core.backup.Cuts;
import dev.skald.core.backup.Mark;
import dev.skald.core.backup.ScheduledCut;
import dev.skald.core.backup.ShardCut;
import dev.skald.core.context.LastLedHistory;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.core.state.CheckpointPolicy;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Rows;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps a replica's files as they were at its latest cut, until a backup has copied them. */
public final class RetainedCut {
  /** A backup must ask about a cut more often than this, to be sure of keeping it. */
  public static final long SHORTEST_LEASE_MILLIS = 8000;

  private static final long LONGEST_LEASE_MILLIS = 600_000;

  /**
   * The files are let go once nobody has asked about them for this long. They keep whatever has
   * been deleted since the cut, so it is shorter than {@code eraseWithin}.
   */
  private final long leaseMillis;

  private final int node;
  private final Loop loop;
  private final Store store;

  /** The cut that is kept or being saved, or 0. */
  private long number;

  private @Nullable ShardCut description;
  private Store.@Nullable Export files;
  private long askedAt;

  RetainedCut(int node, Loop loop, Store store, Duration eraseWithin) {
    leaseMillis =
        Math.clamp(eraseWithin.toMillis() / 4 * 3, SHORTEST_LEASE_MILLIS, LONGEST_LEASE_MILLIS);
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
    if (made != null && keeper != null && keeper.nodes().contains(node)) {
      int era = new LastLedHistory(new Rows(state)).era();
      Mark mark = new Mark(era, state.batches(), state.time(), Cuts.reachedBy(batch).orElseThrow());
      take(made.number(), keeper.shard(), keeper.end(), mark, state, checkpoints);
    }
  }

  /** {@code state} must be exactly that of the cut. */
  private void take(
      long cut, int shard, int end, Mark mark, CommittedState state, CheckpointPolicy checkpoints) {
    discard();
    if (!checkpoints.saveNow()) {
      return;
    }
    number = cut;
    askedAt = loop.millis();
    Position position = state.position();
    long time = state.time();
    // A store works in order, so this sees that checkpoint and no later one.
    store.export(
        export -> {
          if (export != null && number == cut && export.position().equals(position)) {
            files = export;
            description = new ShardCut(cut, shard, end, node, time, export.parts(), mark);
            return;
          }
          if (export != null) {
            export.close();
          }
          if (number == cut) {
            discard();
          }
        });
  }

  /** Whether that cut is kept, or is being saved. Asking renews its lease. */
  boolean has(long cut) {
    boolean has = cut != 0 && cut == number;
    askedAt = has ? loop.millis() : askedAt;
    return has;
  }

  /** The kept cut, once it has been saved. */
  public Optional<ShardCut> description() {
    return Optional.ofNullable(description);
  }

  /** Gives bytes of one of the cut's files, or null if they can't be had. */
  public void read(int part, long offset, int length, Consumer<byte @Nullable []> done) {
    if (files != null) {
      files.read(part, offset, length, done);
    } else {
      done.accept(null);
    }
  }

  public void discard() {
    if (files != null) {
      files.close();
    }
    files = null;
    description = null;
    number = 0;
  }

  void tick() {
    if (number != 0 && loop.millis() - askedAt > leaseMillis) {
      discard();
    }
  }
}
