package dev.skald.core.state;

import dev.skald.core.memory.Budget;
import dev.skald.core.memory.Budgets;
import dev.skald.core.memory.Use;
import dev.skald.core.port.Log;
import dev.skald.core.port.Loop;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;

/** Decides when a replica's recent batches go to its store, and when it must wait for that. */
public final class CheckpointPolicy {
  private static final long IDLE_MILLIS = 5000;
  private static final long OLDEST_MILLIS = 60_000;

  /**
   * A new store's first few come early, at a size that doubles up to the limit. Code that is
   * compiled before any checkpoint is thrown away at the first, and that would be in the first
   * burst of load. After a restart they would all fall due as the log is replayed, and delay the
   * first election.
   */
  private static final int EARLY_CHECKPOINTS = 4;

  private final Loop loop;
  private final Log log;
  private final CommittedState state;
  private final LongConsumer done;
  private final IntSupplier limit;
  private final Budget.Account memory;
  private final Budget.Account records;
  private int early;
  private long threshold;
  private long lastApplied;
  private long changedAt;
  private long startedAt;
  private boolean held;
  private long hurriedTo;

  public CheckpointPolicy(
      Loop loop,
      Log log,
      CommittedState state,
      IntSupplier limit,
      Budgets budgets,
      LongConsumer done) {
    this.loop = loop;
    this.log = log;
    this.state = state;
    this.limit = limit;
    memory = budgets.of(Use.APPLIED_BATCHES).open(loop::millis);
    records = budgets.of(Use.RECORDS).open(loop::millis);
    this.done =
        index -> {
          memory.hold(state.heapBytes());
          done.accept(index);
        };
    changedAt = startedAt = loop.millis();
    early = state.checkpointed() == 0 ? EARLY_CHECKPOINTS : 0;
    threshold = nextThreshold();
  }

  /** Random, so that a node's replicas don't all checkpoint at once. */
  private long nextThreshold() {
    int size = limit.getAsInt() >> early;
    early = Math.max(0, early - 1);
    return size - loop.random().nextLong(size / 4 + 1);
  }

  public void applied() {
    chargeRecords();
    memory.hold(state.heapBytes());
    if (hasEnough()) {
      start();
    }
  }

  /** A node that is short of memory saves sooner, though not so soon that it frees next to none. */
  private boolean hasEnough() {
    return state.unsavedBytes() >= threshold
        || (!memory.hasRoom() && state.heapBytes() >= threshold / 8);
  }

  private void chargeRecords() {
    if (!records.hasRoom()) {
      state.streams().trim();
    }
    records.hold(state.streams().heapBytes());
  }

  public void tick() {
    chargeRecords();
    long now = loop.millis();
    if (threshold > limit.getAsInt()) {
      threshold = nextThreshold();
    }
    if (lastApplied != state.applied()) {
      lastApplied = state.applied();
      changedAt = now;
    }
    if (state.checkpointed() == lastApplied) {
      startedAt = now;
    } else if (hasEnough()
        || now - changedAt > IDLE_MILLIS
        || now - startedAt > OLDEST_MILLIS
        || hurrying()
        || log.wantsCheckpoint()) {
      start();
    }
  }

  /** Has all that is applied so far saved soon. */
  public void hurry() {
    hurriedTo = state.applied();
  }

  public boolean hurrying() {
    return state.checkpointed() < hurriedTo;
  }

  /** Saves all that is applied, and then nothing more until {@link #endHold}. */
  public void saveAndHold() {
    state.checkpointNow(done);
    held = true;
  }

  /** Starts saving all that is applied, unless the store must stay as it is. Says which. */
  public boolean saveNow() {
    if (!held) {
      state.checkpointNow(done);
    }
    return !held;
  }

  /** Whether the store must stay as it is, until the upper half of a split has its copy. */
  public boolean held() {
    return held;
  }

  public void endHold() {
    held = false;
  }

  private void start() {
    if (!held && state.checkpoint(done)) {
      startedAt = loop.millis();
      threshold = nextThreshold();
    }
  }

  /** Whether another batch must wait for a checkpoint, of this replica or of the node's others. */
  public boolean backlogged() {
    return state.unsavedBytes() > 2L * limit.getAsInt() || !nodeHasRoom();
  }

  /** Whether the next checkpoint is nearly due, though the last has not ended. */
  public boolean lagging() {
    return state.saving() && state.unsavedBytes() >= threshold - threshold / 4;
  }

  public boolean nodeHasRoom() {
    return memory.pollForRoom();
  }

  /** The state is being dropped. */
  public void close() {
    memory.close();
    records.close();
  }
}
