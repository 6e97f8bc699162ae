package dev.skald.core.context;

import dev.skald.core.port.Loop;

/**
 * Shares each round of the loop between a leader's kinds of work. Every commit on the loop takes
 * several rounds, so the longer they are, the longer all accepted work waits.
 */
public final class Slices {
  /** How long one kind of work may keep the loop. */
  public enum Length {
    FULL(2_000_000),
    /** For work that floods in a burst. */
    SHORT(500_000),
    /** For work that nobody waits for. */
    BRIEF(250_000);

    private final long nanos;

    Length(long nanos) {
      this.nanos = nanos;
    }
  }

  /** In a crowd every slice would be used up, so all are cut to this. */
  private static final long CROWDED_NANOS = 200_000;

  /** But not below this part of the rest of the round, or a slow loop would run no turns. */
  private static final int PARTS_OF_THE_REST = 10;

  private final Environment env;
  private final Loop loop;
  private final UserCode user;
  private boolean crowded;
  private long crowdedNanos;
  private long roundEndedAt;
  private long sliceEnd;
  private boolean ranOut;

  Slices(Environment env, Loop loop, UserCode user) {
    this.env = env;
    this.loop = loop;
    this.user = user;
    roundEndedAt = loop.nanos();
  }

  /** {@code requestsWait} says whether the shard has more new work than it can take. */
  public void beginRound(boolean requestsWait) {
    crowded = requestsWait && amongFewNodes();
    long rest = loop.nanos() - roundEndedAt;
    crowdedNanos = Math.max(CROWDED_NANOS, rest / PARTS_OF_THE_REST);
  }

  public void endRound() {
    roundEndedAt = loop.nanos();
  }

  /** Whether this round's slices are cut, and new work must give way. */
  public boolean crowded() {
    return crowded;
  }

  /** Gives the next kind of work its own share of the loop's time. */
  public void start(Length length) {
    sliceEnd = loop.nanos() + nanosOf(length);
  }

  private long nanosOf(Length length) {
    if (length == Length.BRIEF) {
      return length.nanos;
    }
    if (crowded) {
      return Math.min(crowdedNanos, length.nanos);
    }
    return amongFewNodes() ? length.nanos : Length.FULL.nanos;
  }

  /**
   * Whether holding back new work will shorten the loop's rounds. Among many nodes its work comes
   * from the others' sagas, and the slowest would only refuse what it could have done.
   */
  private boolean amongFewNodes() {
    return env.atlas().activeNodes() <= env.settings().directNodes();
  }

  boolean hasTime() {
    boolean over = user.lastReturn() - sliceEnd > 0;
    ranOut |= over;
    return !over;
  }

  /** Whether any work has stopped for want of time, since this was last asked. */
  public boolean takeRanOut() {
    boolean was = ranOut;
    ranOut = false;
    return was;
  }
}
