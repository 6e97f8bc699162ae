package dev.skald.verify.audit;

import java.util.Arrays;
import java.util.stream.IntStream;

/** A number for each of a dense range of keys, all starting at 0. */
final class Tally {
  private long[] values = new long[0];
  private int size;

  long get(int key) {
    return key < size ? values[key] : 0;
  }

  void set(int key, long value) {
    if (key >= values.length) {
      values = Arrays.copyOf(values, key + key / 2 + 16);
    }
    size = Math.max(size, key + 1);
    values[key] = value;
  }

  void add(int key, long amount) {
    set(key, get(key) + amount);
  }

  /** From 0 to the highest key that was set. */
  IntStream keys() {
    return IntStream.range(0, size);
  }
}
