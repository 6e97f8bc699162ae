package dev.skald.core.call.pacing;

import dev.skald.core.memory.Budget;
import dev.skald.core.port.Settings;

/**
 * Bounds the request bodies that one shard's attempts at one service hold. An action's record says
 * nothing of their size, so an attempt is first charged what the last ones took. Any thread may use
 * it.
 */
public final class BodyBudget {
  /** A shard that holds less may begin a call of any size, though the node's budget is spent... */
  private static final int ASSURED_BYTES = 64 << 10;

  /** ...unless it is spent this many times over. */
  private static final int OVERDRAFT = 2;

  private final long limit;
  private final Budget.Account memory;
  private long held;
  private long expected;
  private long usual;

  /** What the attempts' own records take. */
  private long records;

  public BodyBudget(Settings settings, Budget.Account memory) {
    this.memory = memory;
    // The checkpoint size stands in for this replica's share of the node's memory.
    limit = Math.clamp(2L * settings.checkpointBytes(), 8 << 20, 32 << 20);
  }

  /** Whether another attempt should be marked. */
  public synchronized boolean hasRoom() {
    boolean excused = held + expected + records < ASSURED_BYTES && !memory.overdrawn(OVERDRAFT);
    return held + expected < limit && memory.pollForRoom(excused);
  }

  /** Whether attempts have proved so much larger than expected that no more may begin. */
  public synchronized boolean overdrawn() {
    if (held >= ASSURED_BYTES) {
      return held >= limit || memory.overdrawn(OVERDRAFT);
    }
    // An attempt must not be stopped by what it was itself charged when it was marked.
    return usual < ASSURED_BYTES && memory.overdrawn(OVERDRAFT + 1);
  }

  public synchronized Share open() {
    expected += usual;
    charge();
    return new Share(usual);
  }

  /** An attempt whose record takes so many bytes has begun, or has ended if that is negative. */
  public synchronized void addRecord(int bytes) {
    records += bytes;
    charge();
  }

  private void charge() {
    memory.hold(held + expected + records);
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
          charge();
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
        charge();
        usual = typical ? own : usual;
      }
    }
  }
}
