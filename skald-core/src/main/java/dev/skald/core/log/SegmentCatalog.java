package dev.skald.core.log;

import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The segments in use and what they durably hold. Its lock is never held across disk work. */
final class SegmentCatalog {
  /** How many times the allowance the log may take for the sake of a peer that lags. */
  private static final int WANTED_FACTOR = 4;

  /** Bounds what a restart must verify. */
  private static final long MOST_UNCHECKPOINTED_BYTES = 512 << 20;

  /** Bounds the frame of a {@link Relocation}. */
  private static final int MOST_RELOCATED_BYTES = 32 << 20;

  /**
   * A segment's first record. It carries every replica's state forward and indexes the segment
   * before, so that a restart need not read that one.
   *
   * @param neededFrom the oldest segment that had entries not yet in a store
   */
  record Opening(long previousSalt, int previousEnd, long neededFrom, Input shards) {
    static Opening of(byte[] payload) {
      Input in = new Input(payload);
      return new Opening(in.i64(), in.i32(), in.i64(), in);
    }
  }

  /** A replica's entries from {@code from} to its last, as they were after so many writes. */
  record Stranded(
      int id, ShardIndex shard, long syncedWrites, long from, List<ShardIndex.Place> places) {}

  private final long retained;
  private final ArrayDeque<Segment> segments = new ArrayDeque<>();
  private final Map<Integer, ShardIndex> shards = new TreeMap<>();
  private long allowance;

  /** The last segment into which committed entries were relocated. */
  private long carriedInto;

  /** Never falls, or damage that one start passed over could cut the log at a later one. */
  private long neededFrom;

  // Segments up to the first number take no more writes. Those up to the second must go.
  private long closedUpTo;
  private long erasedUpTo;

  SegmentCatalog(long retained) {
    this.retained = retained;
    this.allowance = retained;
  }

  synchronized ShardIndex shard(int shard) {
    return shards.computeIfAbsent(shard, unused -> new ShardIndex());
  }

  synchronized List<Segment> segments() {
    return List.copyOf(segments);
  }

  /** The record that must start {@code next}. */
  synchronized Write opening(Segment next) {
    Segment previous = segments.peekLast();
    long oldest = next.sequence;
    for (ShardIndex shard : shards.values()) {
      Segment needed = shard.oldestNeeded();
      oldest = needed == null ? oldest : Math.min(oldest, needed.sequence);
    }
    neededFrom = Math.max(neededFrom, oldest);
    Output out = new Output(256);
    out.i64(previous == null ? 0 : previous.salt).i32(previous == null ? 0 : previous.end);
    out.i64(neededFrom).varint(shards.size());
    shards.forEach((id, shard) -> shard.summarize(out.i32(id), previous));
    return Write.opening(out.toBytes());
  }

  /** Adds a segment found at start-up, knowing only its opening. */
  synchronized void restore(Segment segment, Opening opening) {
    Segment previous = segments.peekLast();
    if (previous != null) {
      previous.end = opening.previousEnd();
    }
    neededFrom = opening.neededFrom();
    Input in = opening.shards();
    for (int left = in.count(); left > 0; left--) {
      shard(in.i32()).restore(in, previous);
    }
    segments.add(segment);
  }

  /**
   * Takes in a durable frame, which lies from the segment's end to {@code end}.
   *
   * @param relocated whether it is the log's own work, which no replica is waiting for
   */
  synchronized void apply(Segment segment, List<Write> writes, int end, boolean relocated) {
    if (segments.peekLast() != segment) {
      segments.add(segment);
    }
    int offset = segment.end + LogFormat.FRAME_HEADER;
    for (Write write : writes) {
      if (write.kind() != Write.Kind.OPENING) {
        ShardIndex shard = shard(write.shard());
        shard.apply(write, segment, offset);
        shard.syncedWrites = shard.syncedWrites + (relocated ? 0 : 1);
        if (relocated && write.index() <= shard.committed) {
          carriedInto = segment.sequence;
        }
      }
      offset += write.size();
    }
    segment.end = end;
  }

  synchronized List<ShardIndex.Place> places(ShardIndex shard, long from, long to, int maxBytes) {
    return shard.places(from, to, maxBytes);
  }

  /**
   * Gives up an unreadable entry and those before it, if the store has them.
   *
   * @return false if the entry has been trimmed meanwhile, which explains the failure
   */
  synchronized boolean unreadable(ShardIndex shard, long index, Segment segment) {
    if (!segments.contains(segment)) {
      return false;
    }
    if (index <= shard.checkpointed) {
      shard.dropBefore(index + 1);
    }
    return true;
  }

  /** Notes how far a store has got, and says whether there may be something to trim. */
  synchronized boolean trim(ShardIndex shard, long checkpointed, long wanted) {
    if (shard.checkpointed == checkpointed && shard.wanted == wanted) {
      return false;
    }
    shard.checkpointed = checkpointed;
    shard.wanted = wanted;
    shard.holdsBackTrimming = shard.holdsBackTrimming && holdsBackTrimming(shard);
    return weight() > allowance || mustGo(segments.peekFirst());
  }

  /** Has the stores take all that is in the segments up to this one. */
  synchronized void close(long sequence) {
    closedUpTo = sequence;
  }

  /** Has these segments trimmed once the stores hold their entries, whatever peers may lack. */
  synchronized void erase(long sequence) {
    erasedUpTo = Math.min(sequence, closedUpTo);
  }

  private boolean mustGo(@Nullable Segment segment) {
    return segment != null && segment.sequence <= erasedUpTo;
  }

  /** Removes and returns the segments that can go, oldest first. */
  synchronized List<Segment> trim(long freeBytes) {
    long weight = weight();
    // On a small or filling disk, the stores need the room more than lagging peers do.
    long room = weight + freeBytes;
    allowance = Math.min(retained, room / 4);
    long wantedAllowance = Math.min(allowance * WANTED_FACTOR, room / 2);
    List<Segment> trimmed = new ArrayList<>();
    while (segments.size() > 1
        && (mustGo(segments.getFirst())
            ? canGo(segments.getFirst(), false, false)
            : weight > allowance
                && canGo(segments.getFirst(), weight <= wantedAllowance, weight <= room / 2))) {
      Segment oldest = segments.removeFirst();
      for (ShardIndex shard : shards.values()) {
        shard.dropBefore(shard.lastIn(oldest) + 1);
      }
      weight -= oldest.weight();
      trimmed.add(oldest);
    }
    for (ShardIndex shard : shards.values()) {
      shard.holdsBackTrimming = holdsBackTrimming(shard);
    }
    return trimmed;
  }

  /** Entries that keep the oldest segment from going, and that no checkpoint is about to take. */
  synchronized @Nullable Stranded stranded() {
    if (segments.size() < 2) {
      return null;
    }
    Segment oldest = segments.getFirst();
    long excess = mustGo(oldest) ? Long.MAX_VALUE : weight() - allowance;
    for (Map.Entry<Integer, ShardIndex> each : shards.entrySet()) {
      ShardIndex shard = each.getValue();
      if (excess > 0
          && shard.lastIn(oldest) > shard.checkpointed
          && (shard.committed <= shard.checkpointed || (shard.storeStuck && worthPassingStuck()))) {
        // It must free more than it writes, or it could go on for ever.
        int most = (int) Math.min(excess / 2, MOST_RELOCATED_BYTES);
        List<ShardIndex.Place> places = shard.unsaved(most);
        if (sizeOf(places) <= most) {
          return new Stranded(
              each.getKey(), shard, shard.syncedWrites, shard.firstUnsaved(), places);
        }
      }
    }
    return null;
  }

  /** On a full disk every store is stuck, and moving all their entries would free nothing. */
  private boolean worthPassingStuck() {
    long stuckBytes = 0;
    for (ShardIndex shard : shards.values()) {
      stuckBytes += shard.storeStuck ? sizeOf(shard.unsaved(MOST_RELOCATED_BYTES)) : 0;
    }
    return stuckBytes <= Math.min((weight() - allowance) / 2, MOST_RELOCATED_BYTES);
  }

  private static long sizeOf(List<ShardIndex.Place> places) {
    return places.stream().mapToLong(ShardIndex.Place::size).sum();
  }

  /** Whether a committed entry from these segments may have been written again in a later one. */
  synchronized boolean carriedPast(long sequence) {
    return carriedInto > sequence;
  }

  synchronized long usedBytes() {
    long bytes = 0;
    for (Segment segment : segments) {
      bytes += segment.end;
    }
    return bytes;
  }

  synchronized @Nullable Segment newest() {
    return segments.peekLast();
  }

  private boolean canGo(Segment oldest, boolean keepWanted, boolean keepForOutrun) {
    for (ShardIndex shard : shards.values()) {
      long last = shard.lastIn(oldest);
      boolean keep = keepWanted || (keepForOutrun && shard.peerOutrun);
      if (last > shard.checkpointed || (keep && last > shard.wanted)) {
        return false;
      }
    }
    return true;
  }

  private boolean holdsBackTrimming(ShardIndex shard) {
    Segment needed = shard.oldestNeeded();
    if (needed == null) {
      return false;
    }
    if (needed.sequence <= closedUpTo) {
      return true;
    }
    long since = 0;
    for (Segment segment : segments) {
      since += segment.sequence > needed.sequence ? segment.weight() : 0;
    }
    return since > Math.min(allowance / 2, MOST_UNCHECKPOINTED_BYTES);
  }

  private long weight() {
    long weight = 0;
    for (Segment segment : segments) {
      weight += segment.weight();
    }
    return weight;
  }
}
