package dev.skald.core.relay;

import dev.skald.core.port.Loop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/**
 * Gathers one loop's frames for each peer, so that they share a write. A write costs far more than
 * a frame, so the loop has a budget of writes. Within it nothing waits. Beyond it the peers take
 * turns, and their batches grow meanwhile. The budget falls towards half as the loop runs out of
 * time.
 */
final class WriteBatcher {
  /** The budget: one write in this time. See journal/scale-on-separate-machines.md. */
  static final long NANOS_A_WRITE = 800_000;

  /** How many writes a quiet spell saves up. A client's batch may need one for each call. */
  static final int BURST = 256;

  /** While peers wait, a loop looks this often. Any more time went on work, and earns half. */
  private static final long ALARM_MILLIS = 1;

  /** A batch of this size is worth a write of its own, and so does not wait for the budget. */
  static final int FULL_BYTES = 32 << 10;

  /**
   * Every batch stands in the first line, and also in that of each of its frames. The lines take
   * turns, so a flood in one starves no other. No frame overtakes another for the same peer.
   */
  enum Priority {
    IN_TURN,
    /** For the few links of the {@link Grid}, which must not wait for hundreds of lone frames. */
    GRID,
    URGENT,
    /** Outside the budget, so only for frames that a timer limits. */
    AT_ONCE
  }

  /** Is offered a frame that waits, and returns true if it has sent it another way. */
  interface Diversion {
    boolean takes(int node, byte[] frame, Priority priority);
  }

  private static final class Batch {
    final int node;
    final List<byte[]> frames = new ArrayList<>(2);
    int bytes;

    Batch(int node) {
      this.node = node;
    }
  }

  private final Loop loop;
  private final UnaryOperator<byte[]> stamp;
  private final SequencedMap<Integer, Batch> waiting = new LinkedHashMap<>();
  private final SequencedMap<Integer, Batch> urgent = new LinkedHashMap<>();

  /** In the order of {@link Priority}. */
  private final List<SequencedMap<Integer, Batch>> lines =
      List.of(waiting, new LinkedHashMap<>(), urgent);

  /** The budget allows a write from this time on. */
  private long nextWriteNanos;

  private int turn;
  private boolean alarmSet;
  private boolean overBudget;
  private long flushedAt;

  /** {@code stamp} gives a frame as it leaves the node. */
  WriteBatcher(Loop loop, UnaryOperator<byte[]> stamp) {
    this.stamp = stamp;
    this.loop = loop;
    nextWriteNanos = loop.nanos() - BURST * NANOS_A_WRITE;
  }

  void add(int node, byte[] frame, Priority priority) {
    Batch batch = waiting.computeIfAbsent(node, Batch::new);
    batch.frames.add(frame);
    batch.bytes += frame.length;
    if (priority == Priority.AT_ONCE || batch.bytes >= FULL_BYTES) {
      write(batch);
    } else if (priority != Priority.IN_TURN) {
      lines.get(priority.ordinal()).put(node, batch);
    }
  }

  int waitingPeers() {
    return waiting.size();
  }

  /** Offers the frames for some peers to {@code diversion}, which may add only for others. */
  void divert(IntPredicate peers, Diversion diversion) {
    for (Batch batch : waiting.values().stream().filter(each -> peers.test(each.node)).toList()) {
      Priority priority = urgent.containsKey(batch.node) ? Priority.URGENT : Priority.IN_TURN;
      batch.frames.removeIf(frame -> diversion.takes(batch.node, frame, priority));
      if (batch.frames.isEmpty()) {
        remove(batch);
      }
    }
  }

  /** Ends a round of the loop. What one round sends to one peer leaves in one write. */
  void flush() {
    if (waiting.isEmpty()) {
      return;
    }
    long now = loop.nanos();
    if (overBudget) {
      nextWriteNanos += Math.max(0, now - flushedAt - ALARM_MILLIS * 1_000_000) / 2;
    }
    flushedAt = now;
    long credit = Math.min(now - nextWriteNanos, BURST * NANOS_A_WRITE);
    for (; !waiting.isEmpty() && credit >= 0; credit -= NANOS_A_WRITE) {
      do {
        turn = (turn + 1) % lines.size();
      } while (lines.get(turn).isEmpty());
      write(lines.get(turn).sequencedValues().getFirst());
    }
    nextWriteNanos = now - credit;
    overBudget = !waiting.isEmpty();
    if (!waiting.isEmpty() && !alarmSet) {
      alarmSet = true;
      loop.schedule(ALARM_MILLIS, () -> alarmSet = false); // Any task begins a round.
    }
  }

  private void write(Batch batch) {
    remove(batch);
    batch.frames.forEach(frame -> loop.send(batch.node, stamp.apply(frame)));
  }

  private void remove(Batch batch) {
    for (int line = 0; line < lines.size(); line++) {
      lines.get(line).remove(batch.node);
    }
  }
}
