package dev.skald.core.backup;

import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;

/**
 * Tells from a shard's past backups when the next will come. A backup that comes well before its
 * time is taken for an extra one, which says nothing of the schedule.
 *
 * @param lastAt when the last was taken, or 0
 * @param regularAt when the last that was no extra one was taken
 * @param period the time between that and the regular one before it, or 0
 */
record BackupTimes(long lastAt, long regularAt, long period) {
  static final BackupTimes NONE = new BackupTimes(0, 0, 0);

  static BackupTimes read(Input in) {
    return new BackupTimes(in.varlong(), in.varlong(), in.varlong());
  }

  Output writeTo(Output out) {
    return out.varint(lastAt).varint(regularAt).varint(period);
  }

  /** With one more, taken {@code now}. No period counts as longer than {@code most}. */
  BackupTimes and(long now, long most) {
    return isExtra(now)
        ? new BackupTimes(now, regularAt, period)
        : new BackupTimes(now, now, lastAt == 0 ? 0 : Math.clamp(now - regularAt, 0, most));
  }

  /** How long a backup taken {@code now} may stay the latest, up to {@code most}. */
  long untilNext(long now, long most) {
    if (lastAt == 0) {
      return most;
    }
    // The time until the next regular one was provided for at the last.
    long expected = isExtra(now) ? now - lastAt : Math.max(period, now - regularAt);
    return Math.min(most, expected + expected / 8);
  }

  private boolean isExtra(long now) {
    return now - regularAt < period - period / 8;
  }
}
