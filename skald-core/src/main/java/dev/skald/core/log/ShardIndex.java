package dev.skald.core.log;

import dev.skald.core.port.Log;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import org.jspecify.annotations.Nullable;

/** What is durable of one replica's log, and where. Guarded by the {@link SegmentCatalog}. */
final class ShardIndex {
  /** The layout that {@link #summarize} writes. Layout 0 has no marks, and one run of entries. */
  static final int LAYOUT = 1;

  /** How layout 0 says that a replica is rebuilding. */
  private static final int REBUILDING_VOTE = -2;

  /** Has exactly the entries from {@link #first} to {@link #last}, once recovery has ended. */
  final EntryPlaces places = new EntryPlaces();

  int term;
  int vote = Log.NO_VOTE;
  boolean rebuilding;
  long expectedSnapshot;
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

  void apply(Write write, Segment segment, int offset) {
    long index = write.index();
    switch (write.kind()) {
      case ENTRY -> {
        keep(index <= first || index > last + 1 ? index : first, index - 1);
        places.put(index, segment, offset, write.size());
        last = index;
        committed = Math.max(committed, write.committed());
      }
      case COPY -> {
        if (index >= first && index <= last) {
          places.put(index, segment, offset, write.size());
        }
      }
      case TERM -> {
        term = write.term();
        vote = write.detail();
      }
      case CLEAR -> {
        keep(index + 1, index);
        committed = 0;
        expectedSnapshot = 0;
      }
      case REBUILDING -> rebuilding = write.detail() != 0;
      case SNAPSHOT -> expectedSnapshot = index;
      case OPENING -> throw new IllegalArgumentException("an opening belongs to no shard");
    }
  }

  /** The last entry in that segment, or 0 if there is none. */
  long lastIn(Segment segment) {
    return places.lastIn(segment);
  }

  /** The oldest segment with an entry that the store lacks. */
  @Nullable Segment oldestNeeded() {
    return places.oldestAfter(checkpointed);
  }

  /** The size of the entries that the store lacks. */
  long unsavedBytes() {
    return places.bytesAfter(checkpointed);
  }

  void dropBefore(long index) {
    keep(Math.max(first, Math.min(index, last + 1)), last);
  }

  /** Writes this replica's part of the opening of the segment after {@code previous}. */
  void summarize(Output out, @Nullable Segment previous) {
    out.i32(term).i32(vote).varint(committed).varint(checkpointed).varint(first).varint(last);
    places.write(out.bool(rebuilding).varint(expectedSnapshot), previous);
  }

  /** Takes what {@link #summarize} wrote. {@code previous} is null if it has been trimmed. */
  void restore(Input in, int layout, @Nullable Segment previous) {
    term = in.i32();
    vote = in.i32();
    committed = in.varlong();
    checkpointed = in.varlong();
    keep(in.varlong(), in.varlong());
    if (layout == LAYOUT) {
      rebuilding = in.bool();
      expectedSnapshot = in.varlong();
      places.read(in, previous);
    } else {
      rebuilding = vote == REBUILDING_VOTE;
      vote = rebuilding ? Log.NO_VOTE : vote;
      places.readRun(in, last, previous);
    }
  }

  /** Drops the entries whose segments have been trimmed since an opening counted them. */
  void endRecovery() {
    dropBefore(places.unbrokenFrom(last));
  }

  private void keep(long from, long to) {
    places.remove(0, from - 1);
    places.remove(to + 1, Long.MAX_VALUE);
    first = from;
    last = to;
  }
}
