package dev.skald.core.state;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * A sorted set of up to some thousands of keys. They mostly come in order and leave in order, which
 * here takes one comparison, where a tree would take a dozen.
 */
final class OrderedKeys {
  private Key[] keys = new Key[8];
  private int from;
  private int to;

  int size() {
    return to - from;
  }

  boolean isEmpty() {
    return from == to;
  }

  /** There must be one. */
  Key first() {
    return keys[from];
  }

  /** There must be one. */
  Key last() {
    return keys[to - 1];
  }

  /** All of them, until the next change. */
  List<Key> view() {
    return Collections.unmodifiableList(Arrays.asList(keys).subList(from, to));
  }

  void add(Key key) {
    if (to == keys.length) {
      keys = Arrays.copyOf(Arrays.copyOfRange(keys, from, to), 2 * size() + 8);
      to -= from;
      from = 0;
    }
    int at = isEmpty() || key.compareTo(last()) > 0 ? to : -find(key) - 1;
    if (at >= 0) {
      System.arraycopy(keys, at, keys, at + 1, to++ - at);
      keys[at] = key;
    }
  }

  void remove(Key key) {
    int at = !isEmpty() && key.equals(first()) ? from : find(key);
    if (at >= 0) {
      System.arraycopy(keys, from, keys, from + 1, at - from);
      Arrays.fill(keys, from, ++from, null);
    }
  }

  /** There must be one. */
  Key removeLast() {
    Key last = last();
    cutAt(to - 1);
    return last;
  }

  /** Removes {@code least} and all that follow it. */
  void removeFrom(Key least) {
    int at = find(least);
    cutAt(at >= 0 ? at : -at - 1);
  }

  private void cutAt(int end) {
    Arrays.fill(keys, end, to, null);
    to = end;
  }

  private int find(Key key) {
    return Arrays.binarySearch(keys, from, to, key);
  }
}
