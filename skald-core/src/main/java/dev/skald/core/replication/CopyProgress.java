package dev.skald.core.replication;

/** Whether a follower that is behind is getting anywhere. */
final class CopyProgress {
  /** Longer than between two of the node's reports to the directory. */
  private static final long GAINING_MILLIS = 2500;

  /** A follower that fetches more snapshots than this in a row is getting nowhere. */
  private static final int MOST_SNAPSHOTS = 3;

  /** Time enough to install a snapshot. A follower that takes nothing for longer is stuck. */
  private static final long STUCK_MILLIS = 60_000;

  private long gainedAt;
  private long tookAt;

  /** How many it has begun to fetch since it was last level. */
  private int snapshots;

  CopyProgress(long now) {
    gainedAt = now - GAINING_MILLIS;
  }

  /** It has taken entries, or part of a snapshot. */
  void took(long now) {
    tookAt = now;
    busy(now);
  }

  /** It is installing a snapshot, or waits while its node fetches another shard's. */
  void busy(long now) {
    if (snapshots <= MOST_SNAPSHOTS) {
      gainedAt = now;
    }
  }

  void beganSnapshot() {
    snapshots++;
  }

  boolean tookSnapshot() {
    return snapshots > 0;
  }

  void drewLevel() {
    snapshots = 0;
  }

  /** Whether it has just been getting closer. */
  boolean gaining(long now) {
    return now - gainedAt < GAINING_MILLIS;
  }

  /** Whether one snapshot has not been enough to make it level, though it takes what it is sent. */
  boolean outrun(long now) {
    return snapshots > 1 && now - tookAt < STUCK_MILLIS;
  }
}
