package dev.skald.core.state;

import dev.skald.core.state.ChangeIndex.Change;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Keeps the keys of one table of a {@link ChangeIndex} in order, for scans. A key is held as the
 * place of a change to it. They lie in sorted runs, and small runs are merged as they come.
 */
final class SortedKeys {
  /** Runs are not merged beyond this, since the loop waits for each merge. */
  private static final int LONGEST_RUN = 8192;

  /**
   * A scan sorts no more. If that leaves some unsorted, the scan finds nothing, and is repeated.
   */
  private static final int MOST_SORTED_AT_ONCE = 4 * LONGEST_RUN;

  private final ChangeIndex index;
  private final List<long[]> runs = new ArrayList<>();
  private long[] unsorted = new long[16];
  private int unsortedCount;

  SortedKeys(ChangeIndex index) {
    this.index = index;
  }

  /** Takes the place of a change that gives a row to a key which had none. */
  void add(long place) {
    if (unsortedCount == unsorted.length) {
      unsorted = Arrays.copyOf(unsorted, 2 * unsortedCount);
    }
    unsorted[unsortedCount++] = place;
  }

  /** Offers the keys in range that have rows, and that {@code hidden} does not claim. */
  void collect(FirstKeys keys, Predicate<Key> hidden) {
    if (unsortedCount > 0) {
      sortNewKeys();
    }
    if (unsortedCount > 0) {
      keys.cutAt(keys.from());
      return;
    }
    for (long[] run : runs) {
      for (int i = firstFrom(run, keys.from()); i < run.length; i++) {
        Change change = index.change(run[i]);
        if (!keys.wants(change.slab(), change.keyAt(), change.keyLength())) {
          break;
        }
        Key key = change.key();
        if (index.hasRow(key) && !hidden.test(key)) {
          keys.offer(key);
        }
      }
    }
  }

  private void sortNewKeys() {
    int left = Math.max(0, unsortedCount - MOST_SORTED_AT_ONCE);
    long[] run = Arrays.copyOfRange(unsorted, left, unsortedCount);
    unsortedCount = left;
    while (!runs.isEmpty()
        && runs.getLast().length <= 2 * run.length
        && runs.getLast().length + run.length <= LONGEST_RUN) {
      run =
          LongStream.concat(Arrays.stream(runs.removeLast()), Arrays.stream(run))
              .filter(place -> index.hasRow(index.change(place).key()))
              .toArray();
    }
    ChangeSorter.sort(run, index::change, () -> {});
    runs.add(run);
  }

  private int firstFrom(long[] run, Key from) {
    int low = 0;
    for (int high = run.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (index.change(run[middle]).compareKey(from.bytes(), 0, from.bytes().length) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
