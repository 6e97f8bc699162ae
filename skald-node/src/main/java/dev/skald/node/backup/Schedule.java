package dev.skald.node.backup;

import dev.skald.core.archive.Chains;
import dev.skald.node.backup.BackupStore.Contents;
import dev.skald.node.config.BackupSettings;
import dev.skald.node.config.BucketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** When the next backup is due, as far as this node knows. Times are epoch milliseconds. */
final class Schedule {
  private static final long LONGEST_RETRY_MILLIS = 60_000;

  /** The least time between two looks at whether the archive needs a base. */
  private static final long BASE_MILLIS = 10_000;

  private final BackupSettings settings;
  private long last;

  // The last backup's cut and build, and the cut that a shard needs one after.
  private long base;
  private @Nullable String baseBuild;
  private long neededAfter = -1;

  private long lookedAt;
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
    return (isDue(now) || ((lacksBase() || lacksCode()) && Math.abs(now - lookedAt) >= BASE_MILLIS))
        && Math.abs(now - failedAt) >= Math.min(every().toMillis(), LONGEST_RETRY_MILLIS);
  }

  /** A backup that a wrong clock has dated far ahead must not put off the next. */
  synchronized boolean isDue(long now) {
    return Math.abs(now - last) >= every().toMillis();
  }

  /** Takes the last whole backup. */
  synchronized void sawLast(Optional<Contents> backup) {
    last = backup.map(Contents::time).orElse(0L);
    base = backup.map(list -> Chains.cutOf(list.cuts()).orElse(0)).orElse(0L);
    baseBuild = backup.map(Contents::build).orElse(null);
  }

  /** Notes that a shard's archive is whole only after that cut, and gives the last backup's. */
  synchronized long needBaseAfter(long cut) {
    neededAfter = Math.max(neededAfter, cut);
    return base;
  }

  synchronized long base() {
    return base;
  }

  synchronized boolean lacksBase() {
    return neededAfter >= base;
  }

  /** Whether the archive holds the work of a build that the last backup does not have. */
  synchronized boolean lacksCode() {
    return settings.continuous() && base > 0 && !ownBuild().equals(baseBuild);
  }

  static String ownBuild() {
    return Long.toHexString(ApplicationCode.hashOfThisProcess());
  }

  synchronized void began(long nanos) {
    runningSince = OptionalLong.of(nanos);
  }

  synchronized void ended(long now) {
    lookedAt = now;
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
