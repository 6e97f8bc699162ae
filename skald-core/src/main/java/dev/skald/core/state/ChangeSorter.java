package dev.skald.core.state;

import dev.skald.model.wire.Bytes;
import java.util.Arrays;
import java.util.function.LongFunction;

/**
 * Sorts changes by key. It compares five bytes at a time as plain numbers, because comparing whole
 * keys where they lie would miss the cache at every step. It holds no object for a change: a large
 * array of those would keep them, and their slabs, alive long after the checkpoint.
 */
final class ChangeSorter {
  private static final int BYTES_A_PASS = 5;
  private static final int INDEX_BITS = 24;
  private static final int CHANGES_A_BREATH = 256;

  /** So few that whole keys are quicker. */
  private static final int FEW = 8;

  private static final int DEEPEST = 60;

  private final long[] places;
  private final LongFunction<ChangeIndex.Change> changes;
  private final long[] order;
  private final RadixSort radix;
  private final Runnable breathe;

  /** The depth from which it must read the keys. */
  private final int firstRead;

  private ChangeSorter(
      long[] places,
      long[] order,
      int firstRead,
      LongFunction<ChangeIndex.Change> changes,
      Runnable breathe) {
    this.breathe = breathe;
    radix = new RadixSort(places.length, breathe);
    this.places = places;
    this.order = order;
    this.firstRead = firstRead;
    this.changes = changes;
  }

  /** {@code changes} gives the change that lies at a place. It breathes every so often. */
  static void sort(long[] places, LongFunction<ChangeIndex.Change> changes, Runnable breathe) {
    new ChangeSorter(places, new long[places.length], 0, changes, breathe)
        .sort(0, places.length, 0);
  }

  /** The same, given each one's {@link #digits} at depth 0, which it overwrites. */
  static void sort(
      long[] places,
      long[] firstDigits,
      LongFunction<ChangeIndex.Change> changes,
      Runnable breathe) {
    new ChangeSorter(places, firstDigits, BYTES_A_PASS, changes, breathe)
        .sortByDigits(0, places.length, 0);
  }

  /** Sorts a stretch whose keys agree in their first {@code depth} bytes. */
  private void sort(int from, int to, int depth) {
    if (to - from <= FEW) {
      sortByInsertion(from, to);
      return;
    } else if (depth > DEEPEST) {
      sortByWholeKeys(from, to);
      return;
    }
    if (depth == firstRead) {
      // Keys are read in the order in which they lie, since the slabs are far larger than the
      // cache.
      radix.sort(places, from, to, 0);
    }
    for (int i = from; i < to; i++) {
      if (i % CHANGES_A_BREATH == 0) {
        breathe.run();
      }
      ChangeIndex.Change change = changes.apply(places[i]);
      order[i] = digits(change.slab(), change.keyAt(), change.keyLength(), depth);
    }
    sortByDigits(from, to, depth);
  }

  /** Sorts a stretch whose digits at that depth are in {@link #order}. */
  private void sortByDigits(int from, int to, int depth) {
    long[] unsorted = Arrays.copyOfRange(places, from, to);
    for (int i = 0; i < unsorted.length; i++) {
      order[from + i] = order[from + i] << INDEX_BITS | i;
    }
    radix.sort(order, from, to, INDEX_BITS);
    for (int i = from; i < to; i++) {
      places[i] = unsorted[(int) order[i] & (1 << INDEX_BITS) - 1];
    }
    int tieStart = from;
    for (int i = from + 1; i <= to; i++) {
      if (i == to || order[i] >>> INDEX_BITS != order[tieStart] >>> INDEX_BITS) {
        if (tieStart / CHANGES_A_BREATH != i / CHANGES_A_BREATH) {
          breathe.run();
        }
        if (i - tieStart > 1) {
          sort(tieStart, i, depth + BYTES_A_PASS);
        }
        tieStart = i;
      }
    }
  }

  private void sortByInsertion(int from, int to) {
    for (int next = from + 1; next < to; next++) {
      long place = places[next];
      ChangeIndex.Change change = changes.apply(place);
      int at = next;
      for (; at > from && compare(changes.apply(places[at - 1]), change) > 0; at--) {
        places[at] = places[at - 1];
      }
      places[at] = place;
    }
  }

  private void sortByWholeKeys(int from, int to) {
    Long[] boxed = new Long[to - from];
    Arrays.setAll(boxed, i -> places[from + i]);
    Arrays.sort(boxed, (a, b) -> compare(changes.apply(a), changes.apply(b)));
    for (int i = from; i < to; i++) {
      places[i] = boxed[i - from];
    }
  }

  private static int compare(ChangeIndex.Change a, ChangeIndex.Change b) {
    return a.compareKey(b.slab(), b.keyAt(), b.keyLength());
  }

  /** Bytes beyond the key's end count as zeros, which leaves such ties to a later pass. */
  static long digits(byte[] bytes, int keyAt, int keyLength, int depth) {
    int at = keyAt + depth;
    if (depth + BYTES_A_PASS <= keyLength) {
      return (bytes[at] & 0xFFL) << Integer.SIZE
          | Integer.toUnsignedLong(Bytes.getInt(bytes, at + 1));
    }
    long digits = 0;
    for (int i = 0; i < BYTES_A_PASS; i++) {
      digits = digits << 8 | (depth + i < keyLength ? bytes[at + i] & 0xFF : 0);
    }
    return digits;
  }
}
