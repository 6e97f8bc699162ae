package dev.skald.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Log;
import dev.skald.model.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A log in memory, whose writes become durable in order after a delay. */
final class MemoryLog implements Log {
  /** What a log holds. */
  static final class Contents {
    final TreeMap<Long, Entry> entries = new TreeMap<>();
    int term;
    int vote = NO_VOTE;
    long committed;
    boolean rebuilding;
    long expectedSnapshot;

    /** Where the log ends if it has no entries. */
    long end;

    static Contents formatted() {
      Contents contents = new Contents();
      contents.term = 1;
      contents.entries.put(1L, new Entry(1, 1, 0, Bytes.EMPTY));
      return contents;
    }

    Contents copy() {
      Contents copy = new Contents();
      copy.entries.putAll(entries);
      copy.term = term;
      copy.vote = vote;
      copy.committed = committed;
      copy.rebuilding = rebuilding;
      copy.expectedSnapshot = expectedSnapshot;
      copy.end = end;
      return copy;
    }

    long last() {
      return entries.isEmpty() ? end : entries.lastKey();
    }

    long first() {
      return entries.isEmpty() ? end + 1 : entries.firstKey();
    }

    void trim(long upTo) {
      end = last();
      entries.headMap(upTo, true).clear();
    }
  }

  private final Run run;
  private boolean peerOutrun;
  private final Contents durable;
  private final Contents current;
  private final ArrayDeque<Consumer<Contents>> unsynced = new ArrayDeque<>();
  private Runnable listener = () -> {};
  private long synced;
  private boolean syncing;

  MemoryLog(Run run, Contents durable) {
    this.run = run;
    this.durable = durable;
    current = durable.copy();
  }

  /** Makes a random prefix of the unsynced writes durable, as a power cut may. */
  void losePower() {
    for (int kept = run.random().nextInt(unsynced.size() + 1); kept > 0; kept--) {
      unsynced.remove().accept(durable);
    }
  }

  @Override
  public int term() {
    return current.term;
  }

  @Override
  public int vote() {
    return current.vote;
  }

  @Override
  public void saveTerm(int term, int vote) {
    assertThat(term).isGreaterThanOrEqualTo(current.term);
    write(
        contents -> {
          contents.term = term;
          contents.vote = vote;
        });
  }

  @Override
  public long firstIndex() {
    return current.first();
  }

  @Override
  public long lastIndex() {
    return current.last();
  }

  @Override
  public long committedIndex() {
    return Math.min(current.committed, lastIndex());
  }

  @Override
  public void append(Entry entry, long committed) {
    write(
        contents -> {
          if (entry.index() > contents.last() + 1) {
            contents.entries.clear();
          }
          contents.entries.tailMap(entry.index()).clear();
          contents.entries.put(entry.index(), entry);
          contents.committed = Math.max(contents.committed, committed);
        });
  }

  @Override
  public void clear(long index) {
    write(
        contents -> {
          contents.entries.clear();
          contents.end = index;
          contents.committed = 0;
          contents.expectedSnapshot = 0;
        });
  }

  @Override
  public boolean rebuilding() {
    return current.rebuilding;
  }

  @Override
  public void setRebuilding(boolean rebuilding) {
    Group.check(run.machine.recovering || !rebuilding, "no crash looks like a loss");
    run.machine.missing = null;
    write(contents -> contents.rebuilding = rebuilding);
  }

  @Override
  public long expectedSnapshot() {
    return current.expectedSnapshot;
  }

  @Override
  public void expectSnapshot(long index) {
    write(contents -> contents.expectedSnapshot = Math.max(contents.expectedSnapshot, index));
  }

  @Override
  public long written() {
    return synced + unsynced.size();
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
    List<Entry> found = new ArrayList<>();
    long bytes = 0;
    for (long index = from; bytes <= maxBytes && index != run.machine.unreadable; index++) {
      Entry entry = current.entries.get(index);
      if (entry == null || !entry.equals(durable.entries.get(index))) {
        break;
      }
      found.add(entry);
      bytes += entry.payload().length + run.group.entryOverhead;
    }
    run.afterDisk(() -> done.accept(found));
  }

  @Override
  public void trim(long checkpointed, long wanted) {
    assertThat(checkpointed).isLessThanOrEqualTo(run.store.position().index());
    long keptAfter = checkpointed - run.group.retainedEntries;
    long pinned = peerOutrun ? keptAfter : run.group.pinnedEntries;
    long upTo = Math.max(Math.min(keptAfter, wanted), keptAfter - pinned);
    current.trim(upTo);
    durable.trim(upTo);
  }

  @Override
  public void setPeerOutrun(boolean outrun) {
    peerOutrun = outrun;
  }

  @Override
  public boolean wantsCheckpoint() {
    return false;
  }

  @Override
  public String trouble() {
    return run.machine.diskFull ? "the disk is full" : null;
  }

  private void write(Consumer<Contents> change) {
    change.accept(current);
    unsynced.add(change);
    sync();
  }

  private void sync() {
    if (syncing || unsynced.isEmpty()) {
      return;
    }
    syncing = true;
    long mark = written();
    run.afterDisk(
        () -> {
          syncing = false;
          if (run.machine.diskFull || run.machine.diskStuck) {
            run.schedule(10, this::sync);
            return;
          }
          for (; synced < mark; synced++) {
            unsynced.remove().accept(durable);
          }
          sync();
          listener.run();
        });
  }
}
