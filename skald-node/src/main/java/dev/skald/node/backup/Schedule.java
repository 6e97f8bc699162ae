package dev.skald.node.backup;

import dev.skald.node.config.BackupSettings;
import dev.skald.node.config.BucketAddress;
import java.time.Duration;
import java.util.OptionalLong;

/** When the next backup is due, as far as this node knows. Times are epoch milliseconds. */
final class Schedule {
  private static final long LONGEST_RETRY_MILLIS = 60_000;

  private final BackupSettings settings;
  private long last;
  private long failedAt;
  private long failures;

  /** By {@link System#nanoTime}, when the backup under way began or was last found overdue. */
  private OptionalLong runningSince = OptionalLong.empty();

  Schedule(BackupSettings settings) {
    this.settings = settings;
  }

  /** Reads the secrets afresh, so that credentials can be replaced while the node runs. */
  BackupOrder order() {
    BucketAccess access = BucketAccess.load(settings.to(), settings.key(), settings.credentials());
    return new BackupOrder(access, settings.keep(), settings.rate());
  }

  Duration every() {
    return settings.every();
  }

  boolean isFor(BucketAddress address) {
    return settings.to().equals(address);
  }

  /** Whether to ask the bucket for its last backup, and perhaps take one. */
  synchronized boolean shouldLook(long now) {
    return isDue(now)
        && Math.abs(now - failedAt) >= Math.min(every().toMillis(), LONGEST_RETRY_MILLIS);
  }

  /** A backup that a wrong clock has dated far ahead must not put off the next. */
  synchronized boolean isDue(long now) {
    return Math.abs(now - last) >= every().toMillis();
  }

  /** Takes the time of the last whole backup's cut, or 0 if there is none. */
  synchronized void sawLast(long time) {
    last = time;
  }

  synchronized void began(long nanos) {
    runningSince = OptionalLong.of(nanos);
  }

  synchronized void ended() {
    runningSince = OptionalLong.empty();
  }

  /** Counts a failure for each backup that is missed because the last is still under way. */
  synchronized boolean countIfOverdue(long nanos) {
    if (nanos - runningSince.orElse(nanos) < every().toNanos()) {
      return false;
    }
    began(nanos);
    failures++;
    return true;
  }

  synchronized void failed(long now) {
    failedAt = now;
    failures++;
  }

  synchronized long lastSeconds() {
    return last / 1000;
  }

  synchronized long failures() {
    return failures;
  }
}
