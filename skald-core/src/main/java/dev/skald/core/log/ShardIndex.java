package dev.skald.core.log;

import dev.skald.core.port.Log;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What is durable of one replica's log, and where. Guarded by the {@link SegmentCatalog}. */
final class ShardIndex {
  /** Where an entry's record is. */
  record Place(Segment segment, int offset, int size) {}

  /** Consecutive entries in one segment, at eight bytes each. */
  private static final class Run {
    final Segment segment;
    final long first;
    long[] places = new long[8];
    int count;

    Run(Segment segment, long first) {
      this.segment = segment;
      this.first = first;
    }

    long last() {
      return first + count - 1;
    }

    Place place(long index) {
      long place = places[(int) (index - first)];
      return new Place(segment, (int) (place >>> 32), (int) place);
    }
  }

  int term;
  int vote = Log.NO_VOTE;
  long committed;
  long last;
  long checkpointed;
  long wanted;

  // These are read without the lock.
  volatile long first = 1;
  volatile long syncedWrites;
  volatile boolean holdsBackTrimming;
  volatile boolean storeStuck;
  volatile boolean peerOutrun;

  private final ArrayDeque<Run> runs = new ArrayDeque<>();

  void apply(Write write, Segment segment, int offset) {
    switch (write.kind()) {
      case ENTRY -> {
        put(write.index(), segment, offset, write.size());
        committed = Math.max(committed, write.committed());
      }
      case TERM -> {
        term = write.term();
        vote = write.detail();
      }
      case CLEAR -> {
        restartAt(1);
        committed = 0;
      }
      case OPENING -> throw new IllegalArgumentException("an opening belongs to no shard");
    }
  }

  /** The entries from {@code from} to at most {@code to}, ending once past {@code maxBytes}. */
  List<Place> places(long from, long to, int maxBytes) {
    List<Place> places = new ArrayList<>();
    if (from < first) {
      return places;
    }
    long index = from;
    long bytes = 0;
    for (Run run : runs) {
      for (; index <= Math.min(to, run.last()); index++) {
        Place place = run.place(index);
        places.add(place);
        bytes += place.size() - LogFormat.RECORD_HEADER;
        if (bytes > maxBytes) {
          return places;
        }
      }
    }
    return places;
  }

  /** The entries that the store lacks, ending once past {@code maxBytes}. */
  List<Place> unsaved(int maxBytes) {
    return places(firstUnsaved(), last, maxBytes);
  }

  long firstUnsaved() {
    return Math.max(checkpointed + 1, first);
  }

  /** The last entry in the log's oldest segment, or 0 if there is none. */
  long lastIn(Segment oldest) {
    Run run = runs.peekFirst();
    return run != null && run.segment == oldest ? run.last() : 0;
  }

  /** The oldest segment with an entry that the store lacks. */
  @Nullable Segment oldestNeeded() {
    for (Run run : runs) {
      if (run.last() > checkpointed) {
        return run.segment;
      }
    }
    return null;
  }

  void dropBefore(long index) {
    first = Math.max(first, Math.min(index, last + 1));
    while (!runs.isEmpty() && runs.getFirst().last() < first) {
      runs.removeFirst();
    }
  }

  /** Writes this replica's part of the opening of the segment after {@code previous}. */
  void summarize(Output out, @Nullable Segment previous) {
    out.i32(term).i32(vote).varint(committed).varint(checkpointed).varint(first).varint(last);
    Run run = runs.peekLast();
    if (run == null || run.segment != previous) {
      out.varint(0);
      return;
    }
    out.varint(run.count);
    for (long index = run.first; index <= last; index++) {
      Place place = run.place(index);
      out.varint(place.offset()).varint(place.size());
    }
  }

  /** Takes what {@link #summarize} wrote. {@code previous} is null if it has been trimmed. */
  void restore(Input in, @Nullable Segment previous) {
    term = in.i32();
    vote = in.i32();
    committed = in.varlong();
    checkpointed = in.varlong();
    long firstThen = in.varlong();
    long lastThen = in.varlong();
    for (long index = lastThen - in.count() + 1; index <= lastThen; index++) {
      int offset = in.varint();
      int size = in.varint();
      if (previous != null) {
        put(index, previous, offset, size);
      }
    }
    if (last != lastThen) {
      restartAt(lastThen + 1);
    }
    dropBefore(firstThen);
  }

  private void put(long index, Segment segment, int offset, int size) {
    if (index <= first || index > last + 1) {
      restartAt(index);
    }
    while (!runs.isEmpty() && runs.getLast().first >= index) {
      runs.removeLast();
    }
    Run run = runs.peekLast();
    if (run != null) {
      run.count = (int) (index - run.first);
    }
    if (run == null || run.segment != segment) {
      run = new Run(segment, index);
      runs.add(run);
    }
    if (run.count == run.places.length) {
      run.places = Arrays.copyOf(run.places, 2 * run.count);
    }
    run.places[run.count++] = (long) offset << 32 | size;
    segment.entries++;
    last = index;
  }

  private void restartAt(long index) {
    runs.clear();
    first = index;
    last = index - 1;
  }
}
