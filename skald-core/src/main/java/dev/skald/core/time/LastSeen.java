package dev.skald.core.time;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Output;

/**
 * When a shard last ran, while a slow clock may be holding the time of its batches back. It dates
 * the start of what is lost if the shard goes on from one replica.
 */
public final class LastSeen {
  private static final Key KEY = Key.of(Table.BACKUP.key().u8(25));
  private static final long STEP_MILLIS = 500;

  private record Stored(long time) implements Row {
    @Override
    public void writeTo(Output out) {
      out.varint(time);
    }
  }

  private final Rows rows;
  private long time;

  public LastSeen(Rows rows) {
    this.rows = rows;
    Stored stored = rows.get(KEY, in -> new Stored(in.varlong()));
    time = stored == null ? 0 : stored.time;
  }

  /** It is 0 if the last batch's own time will do. */
  public long time() {
    return time;
  }

  public void note(ShardTime clocks) {
    if (clocks.now() - clocks.passed() <= ShardTime.HELD_BACK_MILLIS) {
      if (time != 0) {
        time = 0;
        rows.delete(KEY);
      }
    } else if (Math.abs(clocks.now() - time) >= STEP_MILLIS && !clocks.awaitsPeers()) {
      time = clocks.now();
      rows.put(KEY, new Stored(time));
    }
  }
}
