package dev.skald.core.archive;

import dev.skald.core.backup.CutDoubt;
import dev.skald.core.backup.Cuts;
import dev.skald.core.backup.Mark;
import dev.skald.core.backup.Segment;
import dev.skald.core.reconfiguration.Reconfiguration;
import dev.skald.core.reconfiguration.SplitEntry;
import dev.skald.core.replication.Exclusion;
import dev.skald.core.state.BatchDates;
import dev.skald.core.state.BatchOutline;
import dev.skald.model.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * Divides a shard's committed log into segments. Where they end depends only on the log, so every
 * leader makes the same ones, and those that are shipped twice do no harm.
 */
public final class Segmenter {
  /** A segment also ends with the batch that takes it to this size. */
  private static final int FULL_BYTES = 1 << 20;

  private final int shard;
  private final ObjLongConsumer<Segment> sink;
  private List<byte[]> batches = new ArrayList<>();
  private long bytes;
  private Mark from;
  private Mark to;
  private long taken;

  /**
   * Goes on from the entry at {@code index}, which left the state {@code start}.
   *
   * @param sink takes each segment, and an index from which the next could be made again
   */
  public Segmenter(int shard, long index, Mark start, ObjLongConsumer<Segment> sink) {
    this.shard = shard;
    this.sink = sink;
    taken = index;
    from = to = start;
  }

  /** The batch that an entry has for its own shard, or nothing. */
  public static byte[] batchIn(byte[] payload) {
    if (Exclusion.isIn(payload) || BatchDates.Verdict.isIn(payload)) {
      return Bytes.EMPTY;
    }
    return SplitEntry.isIn(payload)
        ? SplitEntry.read(payload).batch()
        : Reconfiguration.unmark(payload);
  }

  /** The index of the entry that it takes next. */
  public long next() {
    return taken + 1;
  }

  public void take(byte[] payload) {
    int upper = SplitEntry.isIn(payload) ? SplitEntry.read(payload).upper().id() : 0;
    if (upper != 0 && !batches.isEmpty()) {
      end(0);
    }
    taken++;
    byte[] batch = batchIn(payload);
    if (batch.length == 0) {
      return;
    }
    BatchOutline outline = BatchOutline.of(batch);
    to =
        new Mark(
            to.era(), outline.number(), outline.time(), Cuts.reachedBy(batch).orElse(to.cut()));
    batches.add(batch);
    bytes += batch.length;
    if (upper != 0 || to.cut() > from.cut() || bytes >= FULL_BYTES) {
      end(upper);
    }
  }

  private void end(int upper) {
    boolean inDoubt = to.cut() > from.cut() && CutDoubt.isIn(batches.getLast(), to.cut());
    sink.accept(new Segment(new Segment.Link(shard, from, to, upper, inDoubt), batches), taken);
    batches = new ArrayList<>();
    bytes = 0;
    from = to;
  }
}
