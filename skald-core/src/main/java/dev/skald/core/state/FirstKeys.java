package dev.skald.core.state;

import java.util.Arrays;
import java.util.List;

/** Keeps the least keys of a range, out of those offered in any order. */
final class FirstKeys {
  private final OrderedKeys keys = new OrderedKeys();
  private final Key from;
  private final int limit;
  private Key to;
  private boolean cutShort;

  FirstKeys(Key from, Key to, int limit) {
    this.from = from;
    this.to = to;
    this.limit = limit;
  }

  Key from() {
    return from;
  }

  /** Where the range ends. It draws in once there are enough keys, or enough work is done. */
  Key to() {
    return to;
  }

  boolean full() {
    return keys.size() >= limit;
  }

  boolean wants(byte[] bytes, int at, int length) {
    return Arrays.compareUnsigned(bytes, at, at + length, to.bytes(), 0, to.bytes().length) < 0
        && Arrays.compareUnsigned(bytes, at, at + length, from.bytes(), 0, from.bytes().length)
            >= 0;
  }

  /** Takes a key that it {@link #wants}. */
  void offer(Key key) {
    keys.add(key);
    if (keys.size() > limit) {
      keys.removeLast();
    }
    if (full()) {
      to = keys.last();
    }
  }

  /** Leaves the keys from {@code end} on to a later page, since some may not have been offered. */
  void cutAt(Key end) {
    if (end.compareTo(to) < 0) {
      to = end;
      cutShort = true;
      keys.removeFrom(end);
    }
  }

  KeyPage toPage() {
    return new KeyPage(
        List.copyOf(keys.view()), full() ? keys.last().next() : cutShort ? to : null);
  }
}
