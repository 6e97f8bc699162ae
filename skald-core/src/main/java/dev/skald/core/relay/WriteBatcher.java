package dev.skald.core.relay;

import dev.skald.core.port.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gathers one loop's frames for each peer, so that they share a write. A write costs far more than
 * a frame, so the loop has a budget of writes. Within it nothing waits. Beyond it the peers take
 * turns, and their batches grow meanwhile.
 */
final class WriteBatcher {
  /** The budget: one write in this time, which is about four times what a write takes. */
  private static final long NANOS_A_WRITE = 400_000;

  /** How many writes a quiet spell saves up. */
  private static final int BURST = 32;

  /** No frame waits longer, however many peers there are. The loop then exceeds its budget. */
  private static final long LONGEST_WAIT_NANOS = 10_000_000;

  private record Batch(int node, long since, List<byte[]> frames) {}

  private final Loop loop;
  private final Map<Integer, Batch> byNode = new HashMap<>();
  private final ArrayDeque<Batch> inTurn = new ArrayDeque<>();

  /** The budget allows a write from this time on. */
  private long nextWriteNanos;

  private boolean alarmSet;

  WriteBatcher(Loop loop) {
    this.loop = loop;
    nextWriteNanos = loop.nanos() - BURST * NANOS_A_WRITE;
  }

  void add(int node, byte[] frame) {
    Batch batch = byNode.get(node);
    if (batch == null) {
      batch = new Batch(node, loop.nanos(), new ArrayList<>(2));
      byNode.put(node, batch);
      inTurn.add(batch);
    }
    batch.frames.add(frame);
  }

  /** Ends a round of the loop. What one round sends to one peer leaves in one write. */
  void flush() {
    if (inTurn.isEmpty()) {
      return;
    }
    long now = loop.nanos();
    long credit = Math.min(now - nextWriteNanos, BURST * NANOS_A_WRITE);
    while (!inTurn.isEmpty()
        && (credit >= 0 || now - inTurn.element().since >= LONGEST_WAIT_NANOS)) {
      Batch batch = inTurn.remove();
      byNode.remove(batch.node);
      batch.frames.forEach(frame -> loop.send(batch.node, frame));
      credit = Math.max(credit, 0) - NANOS_A_WRITE;
    }
    nextWriteNanos = now - credit;
    if (!inTurn.isEmpty() && !alarmSet) {
      alarmSet = true;
      loop.schedule(1, () -> alarmSet = false); // Any task begins a round.
    }
  }
}
