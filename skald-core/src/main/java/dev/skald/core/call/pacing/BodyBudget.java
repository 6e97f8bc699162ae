package dev.skald.core.call.pacing;

import dev.skald.core.port.Settings;

/**
 * Bounds the request bodies that one shard's attempts at one service hold. An action's record says
 * nothing of their size, so an attempt is first charged what the last ones took. Any thread may use
 * it.
 */
public final class BodyBudget {
  private final long limit;
  private long held;
  private long expected;
  private long usual;

  public BodyBudget(Settings settings) {
    // The checkpoint size stands in for this replica's share of the node's memory.
    limit = Math.clamp(2L * settings.checkpointBytes(), 8 << 20, 32 << 20);
  }

  /** Whether another attempt should be marked. */
  public synchronized boolean hasRoom() {
    return held + expected < limit;
  }

  /** Whether attempts have proved so much larger than expected that no more may begin. */
  public synchronized boolean overdrawn() {
    return held >= limit;
  }

  public synchronized Share open() {
    expected += usual;
    return new Share(usual);
  }

  /** The share of an attempt whose bodies are known. */
  public Share hold(long bytes) {
    Share share = new Share(0);
    share.add(bytes);
    return share;
  }

  /** What one attempt holds. */
  public final class Share {
    private long stillExpected;
    private long own;
    private boolean closed;

    private Share(long expected) {
      stillExpected = expected;
    }

    public void add(long bytes) {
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
    public void close(boolean typical) {
      synchronized (BodyBudget.this) {
        expectLess(stillExpected);
        closed = true;
        held -= own;
        usual = typical ? own : usual;
      }
    }
  }
}
