package dev.skald.core.scheduler;

import dev.skald.core.port.DamagedException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares one loop's time between the tasks of all the shards that it leads, by start-time fair
 * queueing. Each task is charged the time that it really took, so nothing here depends on what a
 * turn costs, or on how often a shard commits.
 *
 * <p>Bulk work stands apart. It runs when nothing else is ready, or when it is owed its floor, and
 * each of its tasks has at most one slice in a round. The floor of a task that is overdue is half
 * of the loop's time, in as many slices as that takes.
 *
 * <p>The loop works in rounds, and reads its sockets between them. A commit takes several rounds,
 * so a round's turns are cut off after a short time however much is waiting.
 */
public final class Scheduler {
  private static final long ROUND_NANOS = 1_000_000;

  /** A task runs for this part of a round before the scheduler chooses again. */
  private static final int SLICES_PER_ROUND = 4;

  /**
   * Turns get at least this part of the time that the loop spent between rounds. Otherwise a loop
   * that is slow, or flooded through its sockets, would hardly run any.
   */
  private static final int PARTS_OF_THE_GAP = 16;

  /**
   * Up to this much of that time for each peer is put down to the peer's socket, and turns get
   * twice as long. Otherwise a loop with many peers would spend most of its time on small writes.
   */
  private static final long GAP_NANOS_A_PEER = 250_000;

  private static final int MOST_PEERS = 16;

  /** Bulk work gets at least one part for every so many that the rest takes, sockets included. */
  private static final int LIVE_PARTS = 19;

  /** It saves up what it earns in 20 ms, since a commit takes the loop's time in such lumps. */
  private static final long MOST_OWED_NANOS = 20_000_000 / LIVE_PARTS;

  /** A task in this round, and who must hear if its shard's store proves damaged. */
  private static final class Entry {
    @Nullable Task task;
    Consumer<DamagedException> onDamage = damage -> {};
    int group;
    boolean hadSlice;
  }

  private final LongSupplier clock;
  private final IntSupplier peers;

  /** Reused from round to round. The first {@code offered} are this round's. */
  private final List<Entry> entries = new ArrayList<>();

  private int offered;
  private long virtualTime;
  private long bulkSlices;
  private long bulkNanos;
  private long owedToBulk;
  private long roundNanos = ROUND_NANOS;
  private long endedAt;
  private boolean workLeft;

  /** {@code clock} gives monotonic nanoseconds, and {@code peers} the number of other nodes. */
  public Scheduler(LongSupplier clock, IntSupplier peers) {
    this.clock = clock;
    this.peers = peers;
  }

  /** Forgets the last round's tasks, even if that round was abandoned half-way. */
  public void beginRound() {
    for (int i = 0; i < offered; i++) {
      entries.get(i).task = null;
    }
    offered = 0;
  }

  /** Adds one shard's tasks to the round. None of them runs after {@code onDamage} is called. */
  public void offer(List<? extends Task> tasks, Consumer<DamagedException> onDamage) {
    int group = offered;
    for (int i = 0; i < tasks.size(); i++) {
      if (offered == entries.size()) {
        entries.add(new Entry());
      }
      Entry entry = entries.get(offered++);
      entry.task = tasks.get(i);
      entry.onDamage = onDamage;
      entry.group = group;
      entry.hadSlice = false;
    }
  }

  /** How long the turns of the present round may take. */
  public long roundNanos() {
    return roundNanos;
  }

  /** How long bulk work has run, in all. */
  public long bulkNanos() {
    return bulkNanos;
  }

  /** Runs the round, and returns whether any task is still ready. */
  public boolean run() {
    if (offered == 0) {
      workLeft = false;
      return false;
    }
    long now = clock.getAsLong();
    // With nothing left the loop may have slept, and that gap is no measure of its speed.
    roundNanos = Math.max(ROUND_NANOS, workLeft ? earnedBy(now - endedAt) : 0);
    long end = now + roundNanos;
    owe(workLeft ? now - endedAt : 0);
    workLeft = false;
    for (Entry next; (next = choose()) != null; ) {
      if (now - end >= 0) {
        workLeft = true;
        break;
      }
      // Otherwise a loop that is flooded through its sockets would leave overdue work no time.
      boolean lengthens = isFurtherBulk(next);
      long began = now;
      now = runSlice(next, now);
      end += lengthens ? now - began : 0;
    }
    endedAt = now;
    return workLeft;
  }

  private long earnedBy(long gap) {
    long onPeers = Math.min(gap, GAP_NANOS_A_PEER * Math.min(peers.getAsInt(), MOST_PEERS));
    return Math.max(2 * onPeers, gap / PARTS_OF_THE_GAP);
  }

  /** The ready task that is owed the most time. Of equals, it is the one of the earliest class. */
  private @Nullable Entry choose() {
    Entry best = null;
    Entry urgent = null;
    Task bestTask = null;
    for (int i = 0; i < offered; i++) {
      Entry entry = entries.get(i);
      Task task = entry.task;
      if (task == null) {
        continue;
      }
      if (!isReady(entry, task)) {
        // Nobody waits for such work, so what this round's turns give it is left to the next.
        entry.task = task.isBulk() ? null : entry.task;
        continue;
      }
      if (entry.hadSlice && task.isBulk() && !(owedToBulk >= 0 && task.overdue())) {
        workLeft = true;
        continue;
      }
      if (!task.isBulk()) {
        // Time that a task had no use for is not saved up.
        task.virtualTime = Math.max(task.virtualTime, virtualTime);
      }
      if (bestTask == null || comesFirst(task, bestTask)) {
        best = entry;
        bestTask = task;
      }
      urgent = task.workClass() == WorkClass.URGENT ? entry : urgent;
    }
    // Overdue work has its further slices only while nothing urgent waits.
    return best != null && isFurtherBulk(best) && urgent != null ? urgent : best;
  }

  private static boolean isFurtherBulk(Entry entry) {
    return entry.hadSlice && entry.task != null && entry.task.isBulk();
  }

  private boolean comesFirst(Task task, Task other) {
    if (task.isBulk() != other.isBulk()) {
      return task.isBulk() == (owedToBulk >= 0);
    }
    return task.virtualTime != other.virtualTime
        ? task.virtualTime < other.virtualTime
        : task.workClass().compareTo(other.workClass()) < 0;
  }

  private boolean isReady(Entry entry, Task task) {
    try {
      return task.ready();
    } catch (DamagedException damage) {
      withdraw(entry, damage);
      return false;
    }
  }

  /** Returns the time at which it ended. */
  private long runSlice(Entry entry, long began) {
    Task task = entry.task;
    if (task == null) {
      return began; // Its shard was withdrawn after it was chosen.
    }
    entry.hadSlice = true;
    try {
      task.run(began, began + roundNanos / SLICES_PER_ROUND);
    } catch (DamagedException damage) {
      withdraw(entry, damage);
    }
    long ended = clock.getAsLong();
    charge(task, ended - began);
    return ended;
  }

  private void charge(Task task, long nanos) {
    if (task.isBulk()) {
      task.virtualTime = ++bulkSlices;
      bulkNanos += nanos;
      if (owedToBulk >= 0) { // Spare time is free.
        owedToBulk -= task.overdue() ? nanos / LIVE_PARTS : nanos;
      }
    } else {
      virtualTime = task.virtualTime;
      task.virtualTime += 1 + nanos / task.workClass().weight;
      owe(nanos);
    }
  }

  private void owe(long liveNanos) {
    owedToBulk = Math.min(owedToBulk + liveNanos / LIVE_PARTS, MOST_OWED_NANOS);
  }

  private void withdraw(Entry damaged, DamagedException damage) {
    for (int i = damaged.group; i < offered && entries.get(i).group == damaged.group; i++) {
      entries.get(i).task = null;
    }
    damaged.onDamage.accept(damage);
  }
}
