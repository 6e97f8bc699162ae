package dev.skald.core.log;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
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

  /** A {@link Relocation} stops growing once it has this much, since commits wait behind it. */
  private static final int RELOCATED_BYTES = 2 << 20;

  /**
   * A segment's first record. It carries every replica's state forward and indexes the segment
   * before, so that a restart need not read that one.
   *
   * @param neededFrom the oldest segment that had entries not yet in a store
   */
  record Opening(long previousSalt, int previousEnd, long neededFrom, int layout, Input shards) {
    static Opening of(Write record) {
      Input in = new Input(record.payload());
      return new Opening(in.i64(), in.i32(), in.i64(), record.detail(), in);
    }
  }

  /** Where a replica's entries were, from {@code from} on. */
  record Stranded(int id, ShardIndex shard, long from, List<EntryPlaces.Place> places) {}

  private final long retained;
  private final ArrayDeque<Segment> segments = new ArrayDeque<>();
  private final Map<Integer, ShardIndex> shards = new TreeMap<>();
  private long allowance;

  /** The last segment into which committed entries were relocated. */
  private long carriedInto;

  /**
   * Whether the last frame is a {@link Relocation}. Recovery would take damage to it for a torn
   * write, and drop it unnoticed, so nothing is trimmed until another frame follows it.
   */
  private boolean endsWithCopies;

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

  /** Whether a later segment has been begun, so that this one takes no more writes. */
  synchronized boolean isFinished(Segment segment) {
    return segments.peekLast() != segment;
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
      shard(in.i32()).restore(in, opening.layout(), previous);
    }
    segments.add(segment);
  }

  synchronized void endRecovery() {
    shards.values().forEach(ShardIndex::endRecovery);
  }

  /** The replicas that have had an entry since their logs were last emptied. */
  synchronized List<Integer> inUse() {
    return shards.keySet().stream().filter(id -> shard(id).last > 0).toList();
  }

  /** Takes in a durable frame, which lies from the segment's end to {@code end}. */
  synchronized void apply(Segment segment, List<Write> writes, int end) {
    if (segments.peekLast() != segment) {
      segments.add(segment);
    }
    int offset = segment.end + LogFormat.FRAME_HEADER;
    for (Write write : writes) {
      if (write.kind() != Write.Kind.OPENING) {
        ShardIndex shard = shard(write.shard());
        shard.apply(write, segment, offset);
        if (write.kind() != Write.Kind.COPY) {
          shard.syncedWrites = shard.syncedWrites + 1;
        } else if (write.index() <= shard.committed) {
          carriedInto = segment.sequence;
        }
      }
      offset += write.size();
    }
    segment.end = end;
    endsWithCopies = !writes.isEmpty() && writes.getFirst().kind() == Write.Kind.COPY;
  }

  synchronized List<EntryPlaces.Place> places(ShardIndex shard, long from, long to, int maxBytes) {
    return shard.places.get(from, to, maxBytes);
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

  /**
   * Has these segments trimmed once the stores hold their entries, unless an outrun peer lacks
   * them.
   */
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
        && !endsWithCopies
        && (mustGo(segments.getFirst())
            ? canGo(segments.getFirst(), false, weight <= room / 2)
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
    for (Map.Entry<Integer, ShardIndex> each : shards.entrySet()) {
      ShardIndex shard = each.getValue();
      long from = shard.places.firstIn(oldest, shard.checkpointed);
      if (from > 0 && worthRelocating(shard, oldest)) {
        List<EntryPlaces.Place> places =
            places(shard, from, shard.last, RELOCATED_BYTES).stream()
                .takeWhile(place -> place.segment() == oldest)
                .toList();
        return new Stranded(each.getKey(), shard, from, places);
      }
    }
    return null;
  }

  /** Relocation must free more than it writes, or it could go on for ever. */
  private boolean worthRelocating(ShardIndex shard, Segment oldest) {
    long mostBytes = (weight() - allowance) / 2;
    if (shard.committed <= shard.checkpointed) {
      return mustGo(oldest) || shard.unsavedBytes() <= mostBytes;
    }
    // On a full disk every store is stuck, so they count together.
    return shard.storeStuck && stuckBytes() <= mostBytes;
  }

  private long stuckBytes() {
    return shards.values().stream()
        .filter(shard -> shard.storeStuck)
        .mapToLong(ShardIndex::unsavedBytes)
        .sum();
  }

  /** Whether the entries have been neither replaced nor trimmed since. Ask between two frames. */
  synchronized boolean unchanged(Stranded found) {
    long to = found.from() + found.places().size() - 1;
    return found.shard().places.get(found.from(), to, Long.MAX_VALUE).equals(found.places());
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
