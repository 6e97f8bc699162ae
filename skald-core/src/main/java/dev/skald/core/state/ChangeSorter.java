package dev.skald.core.state;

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

  private ChangeSorter(long[] places, LongFunction<ChangeIndex.Change> changes, Runnable breathe) {
    this.breathe = breathe;
    radix = new RadixSort(places.length, breathe);
    this.places = places;
    this.changes = changes;
    order = new long[places.length];
  }

  /** {@code changes} gives the change that lies at a place. It breathes every so often. */
  static void sort(long[] places, LongFunction<ChangeIndex.Change> changes, Runnable breathe) {
    ChangeSorter sorter = new ChangeSorter(places, changes, breathe);
    // Keys are read in the order in which they lie, since the slabs are far larger than the cache.
    sorter.radix.sort(places, 0, places.length, 0);
    sorter.sort(0, places.length, 0);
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
    long[] unsorted = Arrays.copyOfRange(places, from, to);
    for (int i = 0; i < unsorted.length; i++) {
      if ((from + i) % CHANGES_A_BREATH == 0) {
        breathe.run();
      }
      long digits = digits(changes.apply(unsorted[i]), depth);
      order[from + i] = digits << INDEX_BITS | i;
    }
    radix.sort(order, from, to, INDEX_BITS);
    for (int i = from; i < to; i++) {
      places[i] = unsorted[(int) order[i] & (1 << INDEX_BITS) - 1];
    }
    int tieStart = from;
    for (int i = from + 1; i <= to; i++) {
      if (i == to || order[i] >>> INDEX_BITS != order[tieStart] >>> INDEX_BITS) {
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
  private static long digits(ChangeIndex.Change change, int depth) {
    long digits = 0;
    for (int i = depth; i < depth + BYTES_A_PASS; i++) {
      digits =
          digits << 8 | (i < change.keyLength() ? change.slab()[change.keyAt() + i] & 0xFF : 0);
    }
    return digits;
  }
}
