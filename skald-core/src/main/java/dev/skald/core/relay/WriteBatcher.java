package dev.skald.core.relay;

import dev.skald.core.port.Loop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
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
   * Peers with urgent frames get every second write, so a flood of either kind starves nobody. No
   * frame overtakes another for the same peer.
   */
  enum Priority {
    /** As {@link #IN_TURN}, but it starts no write to a router that has just had one. */
    PATIENT,
    IN_TURN,
    URGENT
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

  /** The budget allows a write from this time on. */
  private long nextWriteNanos;

  private boolean urgentsTurn;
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
    if (batch.bytes >= FULL_BYTES) {
      write(batch);
    } else if (priority == Priority.URGENT) {
      urgent.put(node, batch);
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
      urgentsTurn = !urgentsTurn && !urgent.isEmpty();
      write((urgentsTurn ? urgent : waiting).sequencedValues().getFirst());
    }
    nextWriteNanos = now - credit;
    overBudget = !waiting.isEmpty();
    if (!waiting.isEmpty() && !alarmSet) {
      alarmSet = true;
      loop.schedule(ALARM_MILLIS, () -> alarmSet = false); // Any task begins a round.
    }
  }

  private void write(Batch batch) {
    waiting.remove(batch.node);
    urgent.remove(batch.node);
    batch.frames.forEach(frame -> loop.send(batch.node, stamp.apply(frame)));
  }
}
