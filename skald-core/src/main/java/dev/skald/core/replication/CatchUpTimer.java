package dev.skald.core.replication;

/**
 * Whether a log keeps up with the commits. A count of entries can't tell: a few may be megabytes,
 * and a distant member of a busy shard always lacks many. So it is given a goal, and timed.
 */
final class CatchUpTimer {
  private long goal;
  private long goalSetAt;
  private long levelAt;
  private long levelSince;

  CatchUpTimer(long goal, long now) {
    this.goal = goal;
    goalSetAt = now;
    levelAt = now - Timing.KEEPING_UP;
  }

  /** The log has reached {@code has}, where {@code wanted} would do. */
  void note(long has, long wanted, long now) {
    if (has >= Math.min(goal, wanted)) {
      if (!level(now)) {
        levelSince = now;
      }
      levelAt = has >= wanted ? now : goalSetAt;
      goal = wanted;
      goalSetAt = now;
    }
  }

  /** The log turns out to lack what it had. */
  void fellBack(long now) {
    levelAt = Math.min(levelAt, now - Timing.KEEPING_UP);
  }

  /** Whether it holds all that was wanted a moment ago. */
  boolean level(long now) {
    return now - levelAt < Timing.KEEPING_UP;
  }

  /** Whether it has been level for a while, and so is as close as it gets. */
  boolean settled(long now) {
    return level(now) && now - levelSince >= Timing.KEEPING_UP;
  }
}
