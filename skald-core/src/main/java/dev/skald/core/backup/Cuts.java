package dev.skald.core.backup;

import dev.skald.core.memory.Budget;
import dev.skald.core.state.BatchOutline;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * A leader's part in cutting all shards consistently, by Lai and Yang's algorithm.
 *
 * <p>A cut is named by the time at which it is due, in epoch milliseconds; format 5 counted them
 * instead. A shard's cut is its state after the first batch that records that name or a later one.
 * Every parcel and receipt is stamped with the last cut before what it tells of, and a shard that
 * has not reached that cut ends a batch with it before it takes the frame in. So no shard's cut
 * holds an effect of anything that another did after its own, whatever the clocks say: no message
 * is lost, and none is handled twice.
 */
public final class Cuts {
  static final Key KEY = Key.of(Table.BACKUP.key().u8(0));

  /** From this format on, a backup names its cluster's {@link Backup.Founding}. */
  public static final int FOUNDING_FORMAT = 5;

  /** Beyond this, frames that wait for the batch to end are dropped, and are sent again. */
  private static final int MOST_HELD = 4096;

  private final Rows rows;
  private final Runnable onBegin;
  private final Budget.Account memory;
  private long heldBytes;
  private List<Runnable> held = new ArrayList<>();

  // The latest cut that is in the open batch or before it, in a sealed one, and in a committed one.
  private long begun;
  private long sealed;
  private long committed;

  /** The latest cut before the last committed batch. */
  private long stamp;

  /** {@code onBegin} runs when the open batch becomes the last before a cut. */
  public Cuts(Rows rows, Runnable onBegin, Budget.Account memory) {
    this.memory = memory;
    this.rows = rows;
    this.onBegin = onBegin;
    Row.Raw stored = rows.get(KEY, Row.Raw::read);
    begun = sealed = committed = stamp = stored == null ? 0 : new Input(stored.bytes()).varlong();
  }

  /**
   * The stamp for outgoing parcels and receipts. A cut's own batch still bears the one before, so a
   * shard that cuts early makes no other do so.
   */
  public long stamp() {
    return stamp;
  }

  /** The latest cut that is in the open batch or before it. */
  public long latest() {
    return begun;
  }

  public long latestCommitted() {
    return committed;
  }

  /** The latest cut that is in a sealed batch. */
  public long latestSealed() {
    return sealed;
  }

  /** Makes the open batch the last before that cut, unless it is past. */
  public void reach(long number) {
    if (number > begun) {
      begun = number;
      Output row = new Output(20).varint(number).varint(lastUnnamed(rows));
      rows.put(KEY, new Row.Raw(row.toBytes()));
      onBegin.run();
    }
  }

  /** The latest cut from before {@link #FOUNDING_FORMAT}, or 0. */
  static long lastUnnamed(Rows rows) {
    Row.Raw stored = rows.get(KEY, Row.Raw::read);
    if (stored == null) {
      return 0;
    }
    Input in = new Input(stored.bytes());
    long latest = in.varlong();
    return in.remaining() > 0 ? in.varlong() : latest;
  }

  /** The last whole second up to that time. The archive has a cut at each. */
  public static long secondOf(long time) {
    return time - Math.floorMod(time, 1000);
  }

  /** The first whole second from that time on. A restore to it takes a backup of that time. */
  public static long secondFrom(long time) {
    return secondOf(time + 999);
  }

  /** The cut that a batch ends in, if any. */
  public static OptionalLong reachedBy(byte[] batch) {
    Input row = BatchOutline.valueIn(batch, KEY);
    return row == null ? OptionalLong.empty() : OptionalLong.of(row.varlong());
  }

  /** Whether a frame with that stamp may be taken in now. */
  public boolean admits(long stamp) {
    return stamp <= sealed;
  }

  /** Puts off a frame that is not {@linkplain #admits admitted}, until the open batch is sealed. */
  public void hold(long stamp, int bytes, Runnable takeIn) {
    reach(stamp);
    if (held.size() < MOST_HELD && memory.hasRoom()) {
      held.add(takeIn);
      heldBytes += bytes;
      memory.hold(heldBytes);
    }
  }

  /** A batch has been sealed, and the next is open. */
  public void sealed() {
    if (sealed < begun) {
      sealed = begun;
      List<Runnable> frames = held;
      held = new ArrayList<>();
      heldBytes = 0;
      memory.hold(0);
      frames.forEach(Runnable::run);
    }
  }

  /** The sealed batch has been applied. */
  public void committed() {
    stamp = committed;
    committed = sealed;
  }
}
