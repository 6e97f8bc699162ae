package dev.skald.core.shard;

import dev.skald.core.archive.Segmenter;
import dev.skald.core.backup.ArchiveQueue;
import dev.skald.core.backup.Archived;
import dev.skald.core.backup.Mark;
import dev.skald.core.backup.Segment;
import dev.skald.core.context.Context;
import dev.skald.core.port.Log;
import dev.skald.core.state.CommittedState;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the archive one leader's committed batches. It takes each as it is applied, and reads from
 * the log those of earlier leaders, and those for which the queue had no room. It holds nothing
 * back: if the log has dropped them, it goes on from the present, and the archive needs a new base.
 */
final class Archiver {
  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);
  private static final int READ_BYTES = 1 << 20;

  /** More than the last leader left unshipped, unless the bucket was down. It must not wait. */
  private static final int INHERITED_BYTES = 16 << 20;

  private final Context context;
  private final CommittedState state;
  private final Log log;
  private final ArchiveQueue queue;
  private final boolean fromDiskAlone;

  /** Null while nothing is archived. */
  private @Nullable Segmenter segmenter;

  // How far the bucket has got, and what the row says of that.
  private @Nullable Archived stored;
  private @Nullable Archived recorded;

  /** Counts the segmenters, so that news for an earlier one is known. */
  private int starts;

  private boolean reading;

  /** What it may read unpaced. Whatever is committed during reads is added. */
  private long unpacedBytes = INHERITED_BYTES;

  /**
   * Make it before the leader's first batch is sealed.
   *
   * @param fromDiskAlone whether the replica has seen no commit since it was opened
   */
  Archiver(Context context, CommittedState state, Log log, boolean fromDiskAlone) {
    this.fromDiskAlone = fromDiskAlone;
    this.context = context;
    this.state = state;
    this.log = log;
    queue = context.env.archive();
    stored = recorded = Archived.in(context.rows);
    tick();
  }

  void applied(long index, byte[] payload) {
    if (segmenter != null && index == segmenter.next() && queue.hasRoom()) {
      segmenter.take(payload);
    } else if (reading) {
      unpacedBytes += payload.length;
    }
  }

  void tick() {
    if (!queue.isOpen()) {
      close();
      stored = null;
    } else if (segmenter == null || stored == null || stored.destination() != destination()) {
      begin();
    }
    if (stored != null && !stored.equals(recorded)) {
      context.rows.put(Archived.KEY, stored);
    } else if (stored == null && recorded != null) {
      context.rows.delete(Archived.KEY);
    }
    recorded = stored;
    readOn();
  }

  private void begin() {
    if (stored == null || stored.mark().era() != context.lastLed.era()) {
      startAfresh();
    } else if (stored.shard() == context.shard.id()) {
      // Disks that were put back look like a restart, and the bucket then has another way on from
      // this state. So the chain goes on, but nothing is claimed for it until the next base.
      long since = sinceOf(stored, fromDiskAlone);
      startFrom(new Archived(stored.shard(), stored.index(), stored.mark(), since, destination()));
    } else {
      // It has just split off, and the lower half ships all that came before.
      startFrom(present(sinceOf(stored, false)));
    }
  }

  /** A chain belongs to one destination, so another needs a base of its own. */
  private long sinceOf(Archived row, boolean inDoubt) {
    boolean whole = !inDoubt && row.destination() == destination();
    return whole ? row.since() : Math.max(row.since(), presentCut());
  }

  private long destination() {
    return queue.destination(context.rows);
  }

  private void startAfresh() {
    startFrom(present(presentCut()));
  }

  /** A shard that has lost commits may have lost its latest cuts too. */
  private long presentCut() {
    return Math.max(context.cuts.latestCommitted(), context.time.date());
  }

  private Archived present(long since) {
    Mark mark =
        new Mark(
            context.lastLed.era(), state.batches(), state.time(), context.cuts.latestCommitted());
    return new Archived(context.shard.id(), state.applied(), mark, since, destination());
  }

  private void startFrom(Archived start) {
    int own = ++starts;
    stored = start;
    segmenter =
        new Segmenter(
            start.shard(),
            start.index(),
            start.mark(),
            (segment, index) -> ship(segment, start.upTo(index, segment.link().to()), own));
  }

  private void ship(Segment segment, Archived after, int start) {
    queue.add(segment, () -> context.loop.execute(() -> stored = start == starts ? after : stored));
  }

  private void readOn() {
    if (segmenter != null && !reading && segmenter.next() <= state.applied() && queue.hasRoom()) {
      long from = segmenter.next();
      long committed = state.applied(); // Later entries may be replaced before they are applied.
      reading = true;
      log.read(from, READ_BYTES, entries -> takeWhenPaced(from, committed, entries));
    }
  }

  /** It reads at the node's pace, on top of the rate at which the log grows. */
  private void takeWhenPaced(long from, long committed, List<Log.Entry> entries) {
    long bytes = entries.stream().mapToLong(entry -> entry.payload().length).sum();
    long owed = Math.min(bytes, unpacedBytes);
    unpacedBytes -= owed;
    long wait =
        owed == bytes ? 0 : context.env.load().copying.book(bytes - owed, context.loop.millis());
    if (wait == 0) {
      take(from, committed, entries);
    } else {
      context.loop.schedule(wait, () -> take(from, committed, entries));
    }
  }

  private void take(long from, long committed, List<Log.Entry> entries) {
    reading = false;
    Segmenter current = segmenter;
    if (current == null || current.next() != from) {
      return;
    }
    if (entries.isEmpty()) {
      LOG.warn(
          "Shard {}'s log has dropped entries that the archive lacks, so that needs a new backup.",
          context.shard.id());
      startAfresh();
    }
    entries.stream()
        .filter(each -> each.index() <= committed)
        .forEach(each -> current.take(each.payload()));
    readOn();
  }

  void close() {
    segmenter = null;
    starts++;
  }
}
