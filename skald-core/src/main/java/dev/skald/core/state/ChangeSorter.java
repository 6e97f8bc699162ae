package dev.skald.core.state;

import java.util.Arrays;

/**
 * Sorts changes by key. It compares five bytes at a time as plain numbers, because comparing whole
 * keys where they lie would miss the cache at every step.
 */
final class ChangeSorter {
  private static final int BYTES_A_PASS = 5;
  private static final int PLACE_BITS = 24;

  /** So few that whole keys are quicker. */
  private static final int FEW = 8;

  private static final int DEEPEST = 60;

  private final ChangeIndex.Change[] changes;
  private final long[] order;

  private ChangeSorter(ChangeIndex.Change[] changes) {
    this.changes = changes;
    order = new long[changes.length];
  }

  static void sort(ChangeIndex.Change[] changes) {
    new ChangeSorter(changes).sort(0, changes.length, 0);
  }

  /** Sorts a stretch whose keys agree in their first {@code depth} bytes. */
  private void sort(int from, int to, int depth) {
    if (to - from <= FEW || depth > DEEPEST) {
      Arrays.sort(changes, from, to, (a, b) -> a.compareKey(b.slab(), b.keyAt(), b.keyLength()));
      return;
    }
    ChangeIndex.Change[] unsorted = Arrays.copyOfRange(changes, from, to);
    for (int i = 0; i < unsorted.length; i++) {
      order[from + i] =
          (digits(unsorted[i], depth) << PLACE_BITS | i) ^ Long.MIN_VALUE; // Unsigned.
    }
    Arrays.sort(order, from, to);
    for (int i = from; i < to; i++) {
      changes[i] = unsorted[(int) order[i] & (1 << PLACE_BITS) - 1];
    }
    int tieStart = from;
    for (int i = from + 1; i <= to; i++) {
      if (i == to || order[i] >>> PLACE_BITS != order[tieStart] >>> PLACE_BITS) {
        if (i - tieStart > 1) {
          sort(tieStart, i, depth + BYTES_A_PASS);
        }
        tieStart = i;
      }
    }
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
