package dev.skald.core.backup;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * The retentions under which a shard's clients' keys and ended sagas were written. Each of those
 * rows holds its time of expiry, and a node with a longer retention keeps it for as much longer.
 *
 * @param inForce the retention of the last leader, in milliseconds
 * @param shortest the shortest retention before that under which rows may still be kept, less any
 *     later cut, so that it may be negative
 * @param upTo the latest expiry of those rows
 * @param forgotten rows with an earlier expiry have been treated as gone, so no raise extends them.
 *     It is 0 before format 7.
 */
public record Retention(long inForce, long shortest, long upTo, long forgotten) implements Row {
  private static final Key KEY = Key.of(Table.BACKUP.key().u8(9));

  /** {@code own} is the longest retention that this node knows of. */
  public static Retention load(Rows rows, long own) {
    Retention stored = rows.get(KEY, Retention::read);
    return stored == null ? new Retention(0, own, 0, 0) : stored;
  }

  private static Retention read(Input in) {
    return new Retention(
        in.varlong(), in.varlong(), in.varlong(), in.remaining() > 0 ? in.varlong() : 0);
  }

  @Override
  public void writeTo(Output out) {
    out.varint(inForce).varint(shortest).varint(upTo);
    if (forgotten != 0) {
      out.varint(forgotten);
    }
  }

  /** Records that a leader writes rows under that retention. */
  public Retention adopt(Rows rows, long own, long now) {
    if (inForce == own) {
      return this;
    }
    long gone = Math.min(forgotten, now); // The clocks may have been set back.
    Retention next = new Retention(own, shortest, upTo, gone);
    if (inForce != 0 && inForce < own) {
      long least = now - (own - shortest) < upTo ? Math.min(shortest, inForce) : inForce;
      next = new Retention(own, least, Math.max(upTo, now + inForce), gone);
    } else if (own < inForce && now - (inForce - shortest) < upTo) {
      // A cut takes back no extension.
      next = new Retention(own, own - (inForce - shortest), upTo, gone);
    }
    rows.put(KEY, next);
    return next;
  }

  /** Records that a row with that expiry is treated as gone, like all before {@code keptFrom}. */
  public Retention forget(Rows rows, long expiry, long keptFrom) {
    if (expiry < forgotten || inForce == 0 || !rows.writes(Format.V7)) {
      return this;
    }
    Retention next = new Retention(inForce, shortest, upTo, keptFrom);
    rows.put(KEY, next);
    return next;
  }

  /** Rows whose time of expiry is before this may be forgotten. */
  public long keepsFrom(long known, long passed) {
    long own = Math.max(known, inForce); // A cut counts only once it is on record.
    long latest = inForce == 0 ? passed : passed - Math.max(0, own - inForce);
    long earlier = passed - Math.max(0, own - shortest);
    long extended = 1 + (earlier < upTo ? Math.min(earlier, latest) : latest);
    return Math.max(extended, Math.min(forgotten, passed + 1));
  }
}
