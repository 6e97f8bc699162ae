package dev.skald.core.backup;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;

/**
 * Says that a shard was restored from a backup. The cluster that was backed up went on afterwards,
 * so it may have made any outside call that this one has yet to make.
 *
 * @param backupAt when the backup was taken, or 0 if the shard was never restored
 * @param releasedAt when an operator let outside calls go on
 * @param history tells the restored cluster from every other with the same past, or 0 if the shard
 *     was never restored
 */
public record Restoration(long backupAt, long releasedAt, long history) implements Row {
  /** Why a held call is listed as stalled. */
  public static final String HELD =
      "it is held since a restore, and may have been made after the backup; skald release-calls sends it under its old key";

  private static final Key KEY = Key.of(Table.BACKUP.key().u8(2));
  private static final long NOT_YET = Long.MAX_VALUE;

  /** How long after the release a saga has to catch up, whatever its deadline. */
  private static final long GRACE_MILLIS = 300_000;

  public static Restoration load(Rows rows) {
    Restoration stored = rows.get(KEY, Restoration::read);
    return stored == null ? new Restoration(0, 0, 0) : stored;
  }

  /** Marks a shard as just restored. One that was still held stays in doubt from its own backup. */
  public static void begin(Rows rows, long backupAt, long history) {
    Restoration earlier = load(rows);
    rows.put(
        KEY,
        new Restoration(
            earlier.holdsCalls() ? earlier.backupAt : Math.max(1, backupAt), NOT_YET, history));
  }

  private static Restoration read(Input in) {
    return new Restoration(in.varlong(), in.varlong(), in.i64());
  }

  @Override
  public void writeTo(Output out) {
    out.varint(backupAt).varint(releasedAt).i64(history);
  }

  public boolean holdsCalls() {
    return releasedAt == NOT_YET;
  }

  /** Whether work that began then may also have been done by the cluster that was backed up. */
  public boolean covers(long beganAt) {
    return beganAt <= releasedAt && backupAt != 0;
  }

  /** The earliest that a saga which this {@link #covers} may time out. */
  public long earliestDeadline(long now) {
    return (holdsCalls() ? now : releasedAt) + GRACE_MILLIS;
  }

  /** Gives the shard's state once calls have been released. */
  public Restoration release(Rows rows, long now) {
    if (!holdsCalls()) {
      return this;
    }
    Restoration released = new Restoration(backupAt, now, history);
    rows.put(KEY, released);
    return released;
  }
}
