package dev.skald.core.time;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Output;

/**
 * The batches whose sagas may be dated by a fast clock, and so later than their journal entries. A
 * search by time must not pass over those. Since format 7.
 */
public final class DatesAhead {
  private static final Key KEY = Key.of(Table.BACKUP.key().u8(41));

  /** The bound is set this far beyond the need, so that its row seldom changes. */
  private static final long SLACK_MILLIS = 1000;

  /** No batch from {@code batch} on has such a date after {@code until}, and no earlier has any. */
  private record Stretch(long batch, long until) implements Row {
    @Override
    public void writeTo(Output out) {
      out.varint(batch).varint(until);
    }
  }

  private final Rows rows;
  private Stretch stretch;

  /** The latest such date that this leader may have given. */
  private long latest;

  public DatesAhead(Rows rows) {
    this.rows = rows;
    Stretch stored = rows.get(KEY, in -> new Stretch(in.varlong(), in.varlong()));
    stretch = stored == null ? new Stretch(0, 0) : stored;
  }

  /** Call it whenever the clocks have been read. */
  public void clocksRead(ShardTime time) {
    long kept = rows.weight() == 0 ? 0 : latest;
    latest = time.now() > time.date() ? Math.max(kept, time.now()) : kept;
  }

  /** Call it as a batch is sealed. No search is for a time before {@code expired}. */
  public void seal(long expired) {
    if (latest > stretch.until && rows.writes(Format.V7)) {
      long batch = stretch.until <= Math.max(0, expired) ? rows.batch() : stretch.batch;
      stretch = new Stretch(batch, latest + SLACK_MILLIS);
      rows.put(KEY, stretch);
    }
  }

  /** The last batch of which no such date is at or after that time. */
  public long lastBatchBefore(long time) {
    return time <= stretch.until ? stretch.batch - 1 : Long.MAX_VALUE;
  }
}
