package dev.skald.core.backup;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.function.BooleanSupplier;

/**
 * Says that a shard was restored from a backup. The cluster that was backed up went on afterwards,
 * so it may have made any outside call that this one has yet to make.
 *
 * @param backupAt when the backup was taken, or 0 if the shard was never restored
 * @param releasedAt when an operator let outside calls go on
 * @param history tells the restored cluster from every other with the same past, or 0 if the shard
 *     was never restored
 * @param firstBackupAt when the backup of its first restore was taken, if it has had several, or 0
 * @param lastReleasedAt when calls were released after the restore before this one, or 0
 * @param acceptedAt when an operator last accepted that repeats may get new keys, or 0
 */
public record Restoration(
    long backupAt,
    long releasedAt,
    long history,
    long firstBackupAt,
    long lastReleasedAt,
    long acceptedAt)
    implements Row {
  /** Why a held call is listed as stalled. */
  public static final String HELD =
      "it is held since a restore, and may have been made after the backup; skald release-calls sends it under its old key";

  /** Why a call is not sent while this {@link #holdsUnsure} its request. */
  public static final String KEY_UNKNOWN =
      "it may have been made after the backup under another key: look it up at the service by what it does, and resolve it, or see skald release-calls --help";

  private static final Key KEY = Key.of(Table.BACKUP.key().u8(2));
  private static final long NOT_YET = Long.MAX_VALUE;

  /** How long after the release a saga has to catch up, whatever its deadline. */
  private static final long GRACE_MILLIS = 300_000;

  public static Restoration load(Rows rows) {
    Restoration stored = rows.get(KEY, Restoration::read);
    return stored == null ? new Restoration(0, 0, 0, 0, 0, 0) : stored;
  }

  /** Marks a shard as just restored. One that was still held stays in doubt from its own backup. */
  public static void begin(Rows rows, long backupAt, long history) {
    Restoration earlier = load(rows);
    rows.put(
        KEY,
        earlier.holdsCalls()
            ? new Restoration(
                earlier.backupAt,
                NOT_YET,
                history,
                earlier.firstBackupAt,
                earlier.lastReleasedAt,
                earlier.acceptedAt)
            : new Restoration(
                Math.max(1, backupAt),
                NOT_YET,
                history,
                earlier.doubtedSince(0),
                earlier.releasedAt,
                earlier.acceptedAt));
  }

  private static Restoration read(Input in) {
    long backupAt = in.varlong();
    long releasedAt = in.varlong();
    long history = in.i64();
    return in.remaining() == 0 // Format 2 ends here.
        ? new Restoration(backupAt, releasedAt, history, 0, 0, 0)
        : new Restoration(backupAt, releasedAt, history, in.varlong(), in.varlong(), in.varlong());
  }

  @Override
  public void writeTo(Output out) {
    out.varint(backupAt).varint(releasedAt).i64(history);
    if (firstBackupAt != 0 || acceptedAt != 0) {
      out.varint(firstBackupAt).varint(lastReleasedAt).varint(acceptedAt);
    }
  }

  /** Since when another cluster may have made the calls of work that this {@link #covers}. */
  public long doubtedSince(long beganAt) {
    return firstBackupAt != 0 && beganAt <= lastReleasedAt ? firstBackupAt : backupAt;
  }

  /** The {@link Nonces#unsureAt} of work that began then, and whose keys are known. */
  public static long markOf(long beganAt) {
    return -beganAt;
  }

  /**
   * What a turn with that {@link Nonces#unsureAt} hands on to its callbacks and sagas. Those can
   * lead to each other for ever, so it ends once calls have gone on for as long as the old cluster
   * can have run after the backup. After the release, a mark takes the turn's own time.
   */
  public long handedOn(long unsureAt, long now) {
    if (!holdsUnsure(unsureAt) && now - Math.max(releasedAt, acceptedAt) > releasedAt - backupAt) {
      return 0;
    }
    return unsureAt < 0 && !covers(now) ? markOf(now) : unsureAt;
  }

  public boolean holdsCalls() {
    return releasedAt == NOT_YET;
  }

  /** Whether work that began then may also have been done by the cluster that was backed up. */
  public boolean covers(long beganAt) {
    return beganAt <= releasedAt && backupAt != 0;
  }

  /** The earliest that a saga may time out, or 0 if no call of it has been held. */
  public long earliestDeadline(
      long startedAt, long unsureAt, BooleanSupplier waitsForCall, long now) {
    if (holdsCalls() || (holdsUnsure(unsureAt) && waitsForCall.getAsBoolean())) {
      return now + GRACE_MILLIS;
    } else if (unsureAt > 0 && !holdsUnsure(unsureAt)) {
      return Math.max(acceptedAt, releasedAt) + GRACE_MILLIS;
    }
    return covers(startedAt) ? releasedAt + GRACE_MILLIS : 0;
  }

  /**
   * Whether the calls that a request leads to are held because its first keys can't be known.
   *
   * @param unsureAt see {@link Nonces#unsureAt}
   */
  public boolean holdsUnsure(long unsureAt) {
    return acceptedAt < unsureAt && !acceptsNewKeys();
  }

  /** Whether an operator has accepted new keys since the latest restore. */
  public boolean acceptsNewKeys() {
    return acceptedAt >= releasedAt;
  }

  /** Gives the state of a released shard once it no longer {@link #holdsUnsure}. */
  public Restoration acceptNewKeys(Rows rows, long now) {
    if (acceptsNewKeys()) {
      return this;
    }
    Restoration accepted =
        new Restoration(
            backupAt,
            releasedAt,
            history,
            firstBackupAt,
            lastReleasedAt,
            Math.max(now, releasedAt));
    rows.put(KEY, accepted);
    return accepted;
  }

  /** Gives the shard's state once calls have been released. */
  public Restoration release(Rows rows, long now) {
    if (!holdsCalls()) {
      return this;
    }
    Restoration released =
        new Restoration(backupAt, now, history, firstBackupAt, lastReleasedAt, acceptedAt);
    rows.put(KEY, released);
    return released;
  }
}
