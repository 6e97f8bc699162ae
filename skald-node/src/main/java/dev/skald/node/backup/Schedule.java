package dev.skald.node.backup;

import dev.skald.core.archive.Chains;
import dev.skald.model.json.Json;
import dev.skald.node.backup.BackupStore.Contents;
import dev.skald.node.config.BackupSettings;
import dev.skald.node.config.BucketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * When the next backup is due, as far as this node knows. A backup's age is by the shards' time,
 * and waits are by the monotonic clock, so this node's wall clock plays no part.
 */
final class Schedule {
  private static final long LONGEST_RETRY_MILLIS = 60_000;

  /** The least time between two looks at whether the archive needs a base. */
  private static final long BASE_MILLIS = 10_000;

  private final BackupSettings settings;

  /** The hash of this node's settings that a backup holds. */
  private final long inherited;

  private long last;

  // The last backup's cut, build and settings, and the cut that a shard needs one after.
  private long base;
  private @Nullable String baseBuild;
  private long baseSettings;
  private long neededAfter = -1;

  // By the monotonic clock: when a backup may be due, when a base may, and when a failure rests.
  private long dueAt;
  private long baseAt;
  private long retryAt;

  private long failures;

  /** By {@link System#nanoTime}, when the backup under way began or was last found overdue. */
  private OptionalLong runningSince = OptionalLong.empty();

  Schedule(BackupSettings settings, long inherited, long millis) {
    this.inherited = inherited;
    dueAt = baseAt = retryAt = millis;
    this.settings = settings;
  }

  /** Reads the secrets afresh, so that credentials can be replaced while the node runs. */
  static BackupOrder orderOf(BackupSettings settings) {
    BucketAccess access = BucketAccess.load(settings.to(), settings.key(), settings.credentials());
    return new BackupOrder(access, settings.keep(), settings.rate());
  }

  Duration every() {
    return settings.every();
  }

  BackupOrder order() {
    return orderOf(settings);
  }

  /** Tells apart the places that an archive may be in. It is never 0. */
  long destination() {
    String place = settings.to().store().resolve("/") + " " + settings.to().url();
    return Json.fingerprint(Json.write(place)) >>> 2 | 1;
  }

  boolean isFor(BucketAddress address) {
    return settings.to().equals(address);
  }

  /** Whether to ask the bucket for its last backup, and perhaps take one. */
  synchronized boolean shouldLook(long millis) {
    return millis >= retryAt
        && (millis >= dueAt || ((lacksBase() || lacksProgram()) && millis >= baseAt));
  }

  /**
   * Whether the last backup is too old when the shards say that it is {@code now}. One that is
   * dated far ahead must not put off the next.
   */
  synchronized boolean isDue(long now, long millis) {
    long left = every().toMillis() - Math.abs(now - last);
    dueAt = Math.max(dueAt, millis + left);
    return millis >= dueAt;
  }

  /** Whatever date it got, no other is due for an interval after the backup that began then. */
  synchronized void took(long millis) {
    dueAt = millis + every().toMillis();
  }

  /** Takes the last whole backup. */
  synchronized void sawLast(Optional<Contents> backup) {
    last = backup.map(Contents::moment).orElse(0L);
    base = backup.map(list -> Chains.cutOf(list.cuts()).orElse(0)).orElse(0L);
    baseSettings = backup.map(list -> list.origin().hashOfSettings()).orElse(0L);
    baseBuild = backup.map(Contents::build).orElse(null);
  }

  /** Notes that a shard's archive is whole only after that cut, and gives the last backup's. */
  synchronized long needBaseAfter(long cut) {
    neededAfter = Math.max(neededAfter, cut);
    return base;
  }

  synchronized boolean lacksBase() {
    return neededAfter >= base;
  }

  /**
   * Whether the archive holds the work of a build or settings that the last backup does not have.
   */
  synchronized boolean lacksProgram() {
    return settings.continuous()
        && base > 0
        && (!ownBuild().equals(baseBuild) || inherited != baseSettings);
  }

  static String ownBuild() {
    return Long.toHexString(ApplicationCode.hashOfThisProcess());
  }

  synchronized void began(long nanos) {
    runningSince = OptionalLong.of(nanos);
  }

  synchronized void ended(long millis) {
    baseAt = millis + BASE_MILLIS;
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

  synchronized void failed(long millis) {
    retryAt = millis + Math.min(every().toMillis(), LONGEST_RETRY_MILLIS);
    failures++;
  }

  synchronized long lastSeconds() {
    return last / 1000;
  }

  synchronized long failures() {
    return failures;
  }
}
