package dev.skald.core.request;

import dev.skald.core.cluster.Topology;
import dev.skald.model.wire.Field;
import dev.skald.model.wire.Fields;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;

/**
 * How far a reader has followed the changes to the hashes from {@code from} up to {@code to}. Both
 * halves of a split keep their parent's journal and go on with its batch numbers, so a place in the
 * parent is also a place in each half.
 *
 * @param batch the first batch that has not been read, or {@link #NOW}
 * @param within how many of the type's entries in that batch have been read, whatever their hashes
 * @param time no unread entry is older than this
 * @param retentionMillis how long entries were being kept when the cursor was made
 * @param history whose batches these are, since a restored cluster uses the numbers again
 * @param mark that of the leadership which wrote the last batch read or begun, or 0 if it recorded
 *     none
 * @param since entries that are dated before this are passed over, until one has been read. Or 0.
 * @param withStates whether a build that adds states to the feed has served its reader
 * @param era its shard's when it was made, or {@link #NO_ERA}
 */
public record FeedCursor(
    int from,
    int to,
    long batch,
    long within,
    long time,
    long retentionMillis,
    long history,
    long mark,
    long since,
    boolean withStates,
    int era) {
  /** Stands for whichever batch is being filled, or with {@link #since}, for that time's. */
  public static final long NOW = 0;

  /** The era of a cursor that no shard of format 7 has made. */
  public static final int NO_ERA = -1;

  /** At that time in epoch milliseconds, or with 0, at the present. */
  public static FeedCursor at(int from, int to, long since) {
    return new FeedCursor(from, to, NOW, 0, 0, 0, 0, 0, since, false, NO_ERA);
  }

  /** Throws MalformedException unless {@link #encode} could have given this. */
  public static FeedCursor decode(String text) {
    Input in = new Input(Cursors.decode(text));
    Fields fields = in.fields();
    long since = fields.number(Field.FEED_SINCE);
    FeedCursor cursor =
        new FeedCursor(
            in.varint(),
            in.varint(),
            in.varlong(),
            fields.number(Field.FEED_WITHIN),
            in.varlong(),
            in.varlong(),
            in.i64(),
            in.remaining() > 0 ? in.i64() : 0,
            since,
            fields.has(Field.FEED_STATES),
            (int) fields.number(Field.FEED_ERA) - 1);
    if (in.remaining() > 0
        || cursor.from >= cursor.to
        || cursor.era < NO_ERA
        || cursor.to > Topology.HASHES
        || (cursor.batch | cursor.within | cursor.time | cursor.retentionMillis | since) < 0) {
      throw new MalformedException("not a feed's cursor");
    }
    return cursor;
  }

  public String encode() {
    Output out =
        new Output(32)
            .fields(
                Fields.NONE
                    .with(Field.FEED_WITHIN, within)
                    .with(Field.FEED_STATES, withStates)
                    .with(Field.FEED_ERA, era + 1L)
                    .with(Field.FEED_SINCE, since));
    out.varint(from).varint(to).varint(batch).varint(time);
    out.varint(retentionMillis).i64(history);
    return Cursors.encode((mark == 0 ? out : out.i64(mark)).toBytes());
  }

  /** The same place, for the hashes from {@code hash} on. */
  public FeedCursor startingAt(int hash) {
    return new FeedCursor(
        hash, to, batch, within, time, retentionMillis, history, mark, since, withStates, era);
  }
}
