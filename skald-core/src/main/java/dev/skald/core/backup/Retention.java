package dev.skald.core.backup;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Output;

/**
 * The retentions under which a shard's clients' keys and ended sagas were written. Each of those
 * rows holds its time of expiry, and a node with a longer retention keeps it for as much longer.
 *
 * @param inForce the retention of the last leader, in milliseconds
 * @param shortest the shortest retention before that under which rows may still be kept, less any
 *     later cut, so that it may be negative
 * @param upTo the latest expiry of those rows
 */
public record Retention(long inForce, long shortest, long upTo) implements Row {
  private static final Key KEY = Key.of(Table.BACKUP.key().u8(9));

  /** {@code own} is the longest retention that this node knows of. */
  public static Retention load(Rows rows, long own) {
    Retention stored = rows.get(KEY, in -> new Retention(in.varlong(), in.varlong(), in.varlong()));
    return stored == null ? new Retention(0, own, 0) : stored;
  }

  @Override
  public void writeTo(Output out) {
    out.varint(inForce).varint(shortest).varint(upTo);
  }

  /** Records that a leader writes rows under that retention. */
  public Retention adopt(Rows rows, long own, long now) {
    if (inForce == own) {
      return this;
    }
    Retention next = new Retention(own, shortest, upTo);
    if (inForce != 0 && inForce < own) {
      long least = now - (own - shortest) < upTo ? Math.min(shortest, inForce) : inForce;
      next = new Retention(own, least, Math.max(upTo, now + inForce));
    } else if (own < inForce && now - (inForce - shortest) < upTo) {
      next = new Retention(own, own - (inForce - shortest), upTo); // A cut takes back no extension.
    }
    rows.put(KEY, next);
    return next;
  }

  /** Rows whose time of expiry is before this may be forgotten. */
  public long keepsFrom(long known, long passed) {
    long own = Math.max(known, inForce); // A cut counts only once it is on record.
    long latest = inForce == 0 ? passed : passed - Math.max(0, own - inForce);
    long earlier = passed - Math.max(0, own - shortest);
    return 1 + (earlier < upTo ? Math.min(earlier, latest) : latest);
  }
}
