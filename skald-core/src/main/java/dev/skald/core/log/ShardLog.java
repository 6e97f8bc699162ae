package dev.skald.core.log;

import dev.skald.core.port.Log;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's view of the log, which runs ahead of what is durable. It belongs to one loop. */
final class ShardLog implements Log {
  private static final Logger LOG = LoggerFactory.getLogger(ShardLog.class);

  /** The parts that all replicas share. */
  record Shared(SegmentCatalog catalog, LogWriter writer, SegmentPool pool, LogThreads threads) {}

  /** A read in progress, and the last entry it may give: later ones have been replaced. */
  private static final class Read {
    final long from;
    final long to;
    final int maxBytes;
    final Consumer<List<Entry>> done;
    long limit = Long.MAX_VALUE;

    Read(long from, long to, int maxBytes, Consumer<List<Entry>> done) {
      this.from = from;
      this.to = to;
      this.maxBytes = maxBytes;
      this.done = done;
    }
  }

  private final int shard;
  private final Executor loop;
  private final Shared shared;
  private final ShardIndex durable;
  private final List<Read> reads = new ArrayList<>();

  /** For each write that is not yet synced, the last entry that it leaves as it was. */
  private final ArrayDeque<Long> unsynced = new ArrayDeque<>();

  private Runnable listener = () -> {};
  private int term;
  private int vote;
  private boolean rebuilding;
  private long expectedSnapshot;
  private long first;
  private long last;
  private long committed;
  private long written;
  private long synced;

  /** The mark of the latest write that replaced every entry. */
  private long restarted;

  ShardLog(int shard, Executor loop, Shared shared) {
    this.shard = shard;
    this.loop = loop;
    this.shared = shared;
    durable = shared.catalog().shard(shard);
    term = durable.term;
    vote = durable.vote;
    rebuilding = durable.rebuilding;
    expectedSnapshot = durable.expectedSnapshot;
    first = durable.first;
    last = durable.last;
    committed = durable.committed;
    written = durable.syncedWrites;
    synced = written;
  }

  @Override
  public int term() {
    return term;
  }

  @Override
  public int vote() {
    return vote;
  }

  @Override
  public void saveTerm(int term, int vote) {
    this.term = term;
    this.vote = vote;
    submit(Write.term(shard, term, vote), Long.MAX_VALUE);
  }

  @Override
  public long firstIndex() {
    return restarted > synced ? first : Math.min(Math.max(first, durable.first), last + 1);
  }

  @Override
  public long lastIndex() {
    return last;
  }

  @Override
  public long committedIndex() {
    return Math.min(committed, last);
  }

  @Override
  public void append(Entry entry, long committed) {
    long index = entry.index();
    if (index < 1 || entry.payload().length > MAX_PAYLOAD) {
      throw new IllegalArgumentException(
          "entry " + index + " of " + entry.payload().length + " bytes can't be logged");
    }
    boolean replacesAll = index <= firstIndex() || index > last + 1;
    if (replacesAll) {
      restartAt(index);
    }
    last = index;
    this.committed = Math.max(this.committed, committed);
    submit(Write.entry(shard, entry, committed), replacesAll ? 0 : index - 1);
  }

  @Override
  public void clear(long index) {
    restartAt(index + 1);
    committed = 0;
    expectedSnapshot = 0;
    // The store may be starting again too, so what it held before no longer counts.
    trim(0, 0);
    submit(Write.clear(shard, index), 0);
  }

  @Override
  public boolean rebuilding() {
    return rebuilding;
  }

  @Override
  public void setRebuilding(boolean rebuilding) {
    if (rebuilding != this.rebuilding) {
      this.rebuilding = rebuilding;
      submit(Write.rebuilding(shard, rebuilding), Long.MAX_VALUE);
    }
  }

  @Override
  public long expectedSnapshot() {
    return expectedSnapshot;
  }

  @Override
  public void expectSnapshot(long index) {
    expectedSnapshot = Math.max(expectedSnapshot, index);
    submit(Write.snapshot(shard, expectedSnapshot), Long.MAX_VALUE);
  }

  @Override
  public long written() {
    return written;
  }

  @Override
  public long synced() {
    return synced;
  }

  @Override
  public void onSynced(Runnable listener) {
    this.listener = listener;
  }

  @Override
  public void read(long from, int maxBytes, Consumer<List<Entry>> done) {
    long to = last;
    for (long intact : unsynced) {
      to = Math.min(to, intact);
    }
    Read read = new Read(from, to, maxBytes, done);
    reads.add(read);
    List<EntryPlaces.Place> places = placesOf(read);
    shared.threads().background(() -> readUntilItCan(read, places, true));
  }

  private List<EntryPlaces.Place> placesOf(Read read) {
    return shared.catalog().places(durable, read.from, read.to, read.maxBytes);
  }

  private void readUntilItCan(Read read, List<EntryPlaces.Place> places, boolean report) {
    try {
      List<Entry> entries = EntryReader.read(shared.catalog(), durable, read.from, places);
      // The entries may have been relocated meanwhile, and their segment trimmed.
      List<EntryPlaces.Place> now = entries.isEmpty() ? placesOf(read) : places;
      if (now.isEmpty() || places.isEmpty() || now.getFirst().equals(places.getFirst())) {
        loop.execute(() -> finish(read, entries));
      } else {
        readUntilItCan(read, now, report);
      }
    } catch (IOException e) {
      if (report) {
        LOG.error("Shard {} waits until its log can be read: {}", shard, e.getMessage());
      }
      shared.threads().later(LogWriter.RETRY_MILLIS, () -> readUntilItCan(read, places, false));
    }
  }

  @Override
  public void trim(long checkpointed, long wanted) {
    if (shared.catalog().trim(durable, checkpointed, wanted)) {
      shared.pool().wake();
    }
  }

  @Override
  public void setPeerOutrun(boolean outrun) {
    durable.peerOutrun = outrun;
  }

  @Override
  public void setStoreStuck(boolean stuck) {
    durable.storeStuck = stuck;
  }

  @Override
  public boolean wantsCheckpoint() {
    return durable.holdsBackTrimming;
  }

  @Override
  public @Nullable String trouble() {
    return shared.writer().trouble();
  }

  /** How many of this replica's writes are durable. Any thread may ask. */
  long durableMark() {
    return durable.syncedWrites;
  }

  /** Tells the replica of writes that have become durable. */
  void catchUp() {
    long mark = durableMark();
    if (mark > synced) {
      for (; synced < mark; synced++) {
        unsynced.removeFirst();
      }
      listener.run();
    }
  }

  private void finish(Read read, List<Entry> entries) {
    reads.remove(read);
    entries.removeIf(entry -> entry.index() > read.limit);
    read.done.accept(entries);
  }

  private void restartAt(long index) {
    first = index;
    last = index - 1;
    restarted = written + 1;
  }

  private void submit(Write write, long intact) {
    for (Read read : reads) {
      read.limit = Math.min(read.limit, intact);
    }
    unsynced.add(intact);
    written++;
    shared.writer().submit(write);
  }
}
