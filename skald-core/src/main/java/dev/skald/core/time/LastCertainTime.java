package dev.skald.core.time;

import dev.skald.core.state.BatchDates;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Output;

/**
 * The latest time that a shard's handlers may have read, from which its next leader goes on. That
 * is the last batch's last date, unless the time was in doubt then. A row holds it for as long as
 * the doubt lasts, since format 7.
 */
public final class LastCertainTime {
  private static final Key KEY = Key.of(Table.BACKUP.key().u8(43));
  private static final long NONE = -1;

  private record Stored(long time) implements Row {
    @Override
    public void writeTo(Output out) {
      out.varint(time);
    }
  }

  private final Rows rows;
  private long stored;

  public LastCertainTime(Rows rows) {
    this.rows = rows;
    Stored row = rows.get(KEY, in -> new Stored(in.varlong()));
    stored = row == null ? NONE : row.time;
  }

  /** As of the last batch, which has those dates and knew that time to have passed. */
  public long of(BatchDates dates, long passed) {
    // Format 6 has no row, but a date far ahead of its own batch can only be a fast clock's.
    return stored != NONE ? stored : Math.min(dates.last(), passed + ShardClock.MOST_LEAD_MILLIS);
  }

  /** Call it as a batch with those dates is sealed. */
  public void seal(BatchDates dates, ShardTime time) {
    // A batch's dates can be one past the time, so as not to share any with the batch before.
    long next = dates.last() > time.given() + 1 && rows.writes(Format.V7) ? time.given() : NONE;
    if (next == stored) {
      return;
    }
    stored = next;
    if (next == NONE) {
      rows.delete(KEY);
    } else {
      rows.put(KEY, new Stored(next));
    }
  }
}
