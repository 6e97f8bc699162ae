package dev.skald.core.state;

import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoded values of the rows that were last read or written. Cells are appended to a ring,
 * which overwrites the oldest, and a row that is read in the ring's older half moves to its front.
 * The index has one cache line for each key, and forgets its oldest entry when that is full. So
 * eviction is no work, and a row costs the garbage collector nothing.
 */
final class RowCache {
  private static final int LARGEST_SEGMENT = 64 << 10;
  private static final int LEAST_SEGMENTS = 8;

  /** A larger row would push out too many others. */
  private static final int CELLS_A_SEGMENT = 4;

  /** The index grows until it has an entry for this many bytes of the ring. */
  private static final int BYTES_FOR_AN_ENTRY = 64;

  private static final int BUCKET = 8;

  /** Cells start at multiples of this, which also lets most values grow a little where they lie. */
  private static final int ALIGNMENT = 16;

  // An entry is part of a key's hash, over its cell's place divided by the alignment.
  private static final int PLACE_BITS = 36;
  private static final long PLACE_MASK = (1L << PLACE_BITS) - 1;
  private static final long LAST_PLACE = PLACE_MASK * ALIGNMENT - 2 * LARGEST_SEGMENT;

  // A cell holds the key's length and the value's, in two bytes each, and then the key and value.
  private static final int KEY = 4;

  private int segmentBits;
  private long capacity;
  private byte[][] segments = {};
  private long[] entries = new long[BUCKET];

  /** The place of the next cell. Places only grow, so those of overwritten cells are known. */
  private long front;

  /** No cell before this place is kept, and an empty entry lies before it. */
  private long firstPlace;

  /** The compiler would drop reads whose values went nowhere. */
  @SuppressWarnings("UnusedVariable")
  private long warmed;

  /** It takes memory as it fills, up to about {@code bytes}. */
  RowCache(long bytes) {
    resize(bytes);
  }

  /** Keeps the latest cells that fit, without copying them, unless it is or becomes very small. */
  void resize(long bytes) {
    long ring = Math.max(bytes, 2048) * BYTES_FOR_AN_ENTRY / (BYTES_FOR_AN_ENTRY + 2 * Long.BYTES);
    long segment = Math.min(Long.highestOneBit(ring / LEAST_SEGMENTS), LARGEST_SEGMENT);
    byte[][] old = segments;
    segments = new byte[(int) (ring / segment)][];
    capacity = segments.length * segment;
    if (segment != 1L << segmentBits) {
      segmentBits = Long.numberOfTrailingZeros(segment);
      clear();
      return;
    }
    long last = front >>> segmentBits;
    long first = Math.max(0, last + 1 - Math.min(old.length, segments.length));
    for (long number = first; number <= last; number++) {
      segments[(int) (number % segments.length)] = old[(int) (number % old.length)];
    }
    firstPlace = Math.max(firstPlace, first << segmentBits);
    int mostEntries = (int) Long.highestOneBit(2 * capacity / BYTES_FOR_AN_ENTRY);
    if (entries.length > mostEntries) {
      reindex(mostEntries);
    }
  }

  private void clear() {
    entries = new long[BUCKET];
    front = firstPlace = ALIGNMENT;
  }

  boolean contains(Key key) {
    return find(key) >= 0;
  }

  /** The value, which is valid until this cache is next used. */
  @Nullable Input get(Key key) {
    int entry = find(key);
    if (entry < 0) {
      return null;
    }
    long place = placeOf(entries[entry]);
    byte[] segment = segmentAt(place);
    int from = offsetOf(place) + KEY + key.bytes().length;
    int to = from + (char) Bytes.getInt(segment, offsetOf(place));
    if (front - place < capacity / 2) {
      return new Input(segment, from, to);
    }
    byte[] value = Arrays.copyOfRange(segment, from, to);
    entries[entry] = 0;
    append(key, value, 0, value.length);
    return new Input(value);
  }

  /** Whether each is probably here: it may take another key's cell for that key's. */
  boolean[] containsEach(List<Key> keys) {
    int[] hashes = new int[keys.size()];
    for (int i = 0; i < hashes.length; i++) {
      hashes[i] = keys.get(i).hashCode();
    }
    return warm(hashes, hashes.length);
  }

  /**
   * Reads these keys' entries and then their cells, and says which have one. Each loop that misses
   * the processor's cache is short and never waits for what it reads, so that its misses overlap.
   */
  boolean[] warm(int[] hashes, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int bucket = bucketOf(hashes[i]);
      sum += entries[bucket] + entries[bucket + BUCKET - 1];
    }
    boolean[] found = new boolean[count];
    long[] places = new long[count];
    int cells = 0;
    for (int i = 0; i < count; i++) {
      long hash = (long) hashes[i] << PLACE_BITS;
      int bucket = bucketOf(hashes[i]);
      long entry = 0;
      for (int at = bucket; at < bucket + BUCKET; at++) {
        long other = (entries[at] ^ hash) >>> PLACE_BITS;
        entry = Math.max(entry, entries[at] & PLACE_MASK & (other - 1) >> (Long.SIZE - 1));
      }
      found[i] = isLive(entry);
      places[cells] = placeOf(entry);
      cells += found[i] ? 1 : 0;
    }
    for (int i = 0; i < cells; i++) {
      byte[] segment = segmentAt(places[i]);
      sum += segment[offsetOf(places[i])] + segment[offsetOf(places[i] + BYTES_FOR_AN_ENTRY)];
    }
    warmed = sum;
    return found;
  }

  /** Takes a row's present value. It keeps none that is large. */
  void put(Key key, byte[] bytes, int from, int length) {
    int entry = find(key);
    if (entry >= 0) {
      long place = placeOf(entries[entry]);
      int oldLength = (char) Bytes.getInt(segmentAt(place), offsetOf(place));
      if (sizeOf(key, length) <= sizeOf(key, oldLength)) {
        writeValue(place, key, bytes, from, length);
        return;
      }
      entries[entry] = 0;
    }
    append(key, bytes, from, length);
  }

  void remove(Key key) {
    int entry = find(key);
    if (entry >= 0) {
      entries[entry] = 0;
    }
  }

  private void append(Key key, byte[] bytes, int from, int length) {
    int size = sizeOf(key, length);
    if (size > (1 << segmentBits) / CELLS_A_SEGMENT) {
      return;
    }
    long place = allocate(size);
    System.arraycopy(key.bytes(), 0, segmentAt(place), offsetOf(place) + KEY, key.bytes().length);
    writeValue(place, key, bytes, from, length);
    if ((long) entries.length * BYTES_FOR_AN_ENTRY < Math.min(2 * (front - firstPlace), capacity)) {
      reindex(2 * entries.length);
    }
    index((long) key.hashCode() << PLACE_BITS | place / ALIGNMENT);
  }

  /** Gives a place for a cell, within one segment. */
  private long allocate(int size) {
    if (front > LAST_PLACE) {
      clear();
    }
    int left = (1 << segmentBits) - offsetOf(front);
    long place = size > left ? front + left : front;
    front = place + size;
    if (segmentAt(place) == null) {
      segments[segmentNumber(place)] = new byte[1 << segmentBits];
    }
    return place;
  }

  private void writeValue(long place, Key key, byte[] bytes, int from, int length) {
    byte[] segment = segmentAt(place);
    Bytes.setInt(segment, offsetOf(place), key.bytes().length << 16 | length);
    System.arraycopy(bytes, from, segment, offsetOf(place) + KEY + key.bytes().length, length);
  }

  /** Puts an entry in place of the oldest in its bucket. */
  private void index(long entry) {
    int bucket = bucketOf((int) (entry >>> PLACE_BITS));
    int oldest = bucket;
    for (int at = bucket + 1; at < bucket + BUCKET; at++) {
      oldest = placeOf(entries[at]) < placeOf(entries[oldest]) ? at : oldest;
    }
    entries[oldest] = entry;
  }

  private void reindex(int length) {
    long[] old = entries;
    entries = new long[length];
    for (long entry : old) {
      if (isLive(entry)) {
        index(entry);
      }
    }
  }

  /** Where the key's entry is, or -1. */
  private int find(Key key) {
    long hash = (long) key.hashCode() << PLACE_BITS;
    int bucket = bucketOf((int) (hash >>> PLACE_BITS));
    for (int at = bucket; at < bucket + BUCKET; at++) {
      long entry = entries[at];
      if ((entry & ~PLACE_MASK) == hash && isLive(entry) && holds(placeOf(entry), key.bytes())) {
        return at;
      }
    }
    return -1;
  }

  private boolean holds(long place, byte[] key) {
    byte[] segment = segmentAt(place);
    int from = offsetOf(place) + KEY;
    int to = from + (Bytes.getInt(segment, offsetOf(place)) >>> 16);
    return Arrays.equals(segment, from, to, key, 0, key.length);
  }

  private boolean isLive(long entry) {
    return placeOf(entry) >= Math.max(firstPlace, front - capacity);
  }

  private int bucketOf(int hash) {
    return (hash * BUCKET) & (entries.length - 1);
  }

  private byte[] segmentAt(long place) {
    return segments[segmentNumber(place)];
  }

  private int segmentNumber(long place) {
    return (int) ((place >>> segmentBits) % segments.length);
  }

  private int offsetOf(long place) {
    return (int) place & ((1 << segmentBits) - 1);
  }

  private static long placeOf(long entry) {
    return (entry & PLACE_MASK) * ALIGNMENT;
  }

  private static int sizeOf(Key key, int length) {
    return (KEY + key.bytes().length + length + ALIGNMENT - 1) & -ALIGNMENT;
  }
}
