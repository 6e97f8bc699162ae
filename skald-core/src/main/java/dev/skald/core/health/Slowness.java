package dev.skald.core.health;

/**
 * Decides whether this node is much slower than its peers. Each shard's leader compares its two
 * followers, so a cluster that is busy everywhere has no slow node. A node goes on being compared
 * while it leads nothing, which is how it learns that it has recovered.
 */
final class Slowness {
  /** Lagging must outweigh keeping up by this much, so that a single pause does not count. */
  private static final long EVIDENCE_MILLIS = 1200;

  /**
   * How long it must keep up before it works again. A host may be quick only while it is idle, so
   * this doubles each time that it soon relapses.
   */
  private static final long FIRST_PROBATION_MILLIS = 3000;

  private static final long LONGEST_PROBATION_MILLIS = 300_000;
  private static final long RELAPSE_MILLIS = 120_000;

  /** A longer gap between two looks was a pause, and says nothing of the time in between. */
  private static final long LONGEST_STEP_MILLIS = 200;

  /** Unless it lagged at both. A starved node gets few looks. */
  private static final long LONGEST_LAG_MILLIS = 600;

  /** With its peers away it lags behind nobody, which counts this many times less. */
  private static final long UNCOMPARED_PARTS = 10;

  private long lookedAt;
  private long evidence;
  private long probation;
  private long recoveredAt;
  private boolean lagged;
  private boolean slow;

  Slowness(long now) {
    lookedAt = now;
    recoveredAt = now - RELAPSE_MILLIS;
  }

  /**
   * Takes whether most of its leaders find it lagging now, and whether most have another follower
   * to compare it with. Returns whether it is slow.
   */
  boolean update(boolean lagging, boolean compared, long now) {
    long step =
        Math.min(now - lookedAt, lagging && lagged ? LONGEST_LAG_MILLIS : LONGEST_STEP_MILLIS);
    lagged = lagging;
    lookedAt = now;
    long credit = slow && !compared ? step / UNCOMPARED_PARTS : step;
    evidence =
        Math.clamp(evidence + (lagging ? step : -credit), 0, slow ? probation : EVIDENCE_MILLIS);
    if (slow && lagging) {
      // A host whose neighbours come and go keeps up for much of the time, but never for long.
      evidence = Math.max(evidence, FIRST_PROBATION_MILLIS);
    }
    if (!slow && evidence == EVIDENCE_MILLIS) {
      slow = true;
      probation =
          now - recoveredAt < RELAPSE_MILLIS
              ? Math.min(2 * probation, LONGEST_PROBATION_MILLIS)
              : FIRST_PROBATION_MILLIS;
      evidence = probation;
    } else if (slow && evidence == 0) {
      slow = false;
      recoveredAt = now;
    }
    return slow;
  }
}
