package dev.skald.core.call;

import dev.skald.core.port.Settings;

/**
 * Bounds the request bodies that one shard's attempts at one service hold. An action's record says
 * nothing of their size, so an attempt is first charged what the last ones took. Any thread may use
 * it.
 */
final class BodyBudget {
  private final long limit;
  private long held;
  private long expected;
  private long usual;

  BodyBudget(Settings settings) {
    // The checkpoint size stands in for this replica's share of the node's memory.
    limit = Math.clamp(2L * settings.checkpointBytes(), 8 << 20, 32 << 20);
  }

  /** Whether another attempt should be marked. */
  synchronized boolean hasRoom() {
    return held + expected < limit;
  }

  /** Whether attempts have proved so much larger than expected that no more may begin. */
  synchronized boolean overdrawn() {
    return held >= limit;
  }

  synchronized Share open() {
    expected += usual;
    return new Share(usual);
  }

  /** The share of an attempt whose bodies are known. */
  Share hold(long bytes) {
    Share share = new Share(0);
    share.add(bytes);
    return share;
  }

  /** What one attempt holds. */
  final class Share {
    private long stillExpected;
    private long own;
    private boolean closed;

    private Share(long expected) {
      stillExpected = expected;
    }

    void add(long bytes) {
      synchronized (BodyBudget.this) {
        if (!closed) {
          own += bytes;
          held += bytes;
          usual = Math.max(usual, own);
          expectLess(Math.min(bytes, stillExpected));
        }
      }
    }

    private void expectLess(long bytes) {
      stillExpected -= bytes;
      expected -= bytes;
    }

    /** {@code typical} says whether the attempt got far enough to show what others will take. */
    void close(boolean typical) {
      synchronized (BodyBudget.this) {
        expectLess(stillExpected);
        closed = true;
        held -= own;
        usual = typical ? own : usual;
      }
    }
  }
}
