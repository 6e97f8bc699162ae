package dev.skald.core.backup;

import dev.skald.core.memory.Budget;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A leader's part in cutting all shards consistently, by Lai and Yang's algorithm.
 *
 * <p>Cuts are numbered. A shard's cut is its state after the batch that records the number. Every
 * parcel and receipt carries the number of its sender's last cut, and a shard that has not reached
 * that number ends a batch with it before it takes the frame in. So no shard's cut holds an effect
 * of anything that another did after its own: no message is lost, and none is handled twice.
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
  private LongConsumer onCommit = number -> {};
  private List<Runnable> held = new ArrayList<>();

  // The latest cut that is in the open batch or before it, in a sealed one, and in a committed one.
  private long begun;
  private long sealed;
  private long committed;

  /** {@code onBegin} runs when the open batch becomes the last before a cut. */
  public Cuts(Rows rows, Runnable onBegin, Budget.Account memory) {
    this.memory = memory;
    this.rows = rows;
    this.onBegin = onBegin;
    Row.Raw stored = rows.get(KEY, Row.Raw::read);
    begun = sealed = committed = stored == null ? 0 : new Input(stored.bytes()).varlong();
  }

  /** {@code listener} runs while the committed state is exactly that of a cut. */
  public void onCommit(LongConsumer listener) {
    onCommit = listener;
  }

  /** The number for outgoing parcels and receipts. */
  public long stamp() {
    return committed;
  }

  /** The latest cut that is in a sealed batch. */
  public long latestSealed() {
    return sealed;
  }

  /** Makes the open batch the last before that cut, unless it is past. Gives the latest cut. */
  public long reach(long number) {
    if (number > begun) {
      begun = number;
      Output row = new Output(20).varint(number).varint(lastUnnamed(rows));
      rows.put(KEY, new Row.Raw(row.toBytes()));
      onBegin.run();
    }
    return begun;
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
    if (committed < sealed) {
      committed = sealed;
      onCommit.accept(committed);
    }
  }
}
