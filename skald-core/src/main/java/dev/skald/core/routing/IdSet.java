package dev.skald.core.routing;

/** A set of ids other than 0, in one array with linear probing, so that none is an object. */
final class IdSet {
  private long[] slots = new long[64];
  private int size;

  void add(long id) {
    if (2 * (size + 1) > slots.length) {
      long[] old = slots;
      slots = new long[2 * old.length];
      for (long each : old) {
        if (each != 0) {
          slots[find(each)] = each;
        }
      }
    }
    int at = find(id);
    size += slots[at] == id ? 0 : 1;
    slots[at] = id;
  }

  boolean contains(long id) {
    return slots[find(id)] != 0;
  }

  void remove(long id) {
    int gap = find(id);
    if (slots[gap] == 0) {
      return;
    }
    size--;
    int mask = slots.length - 1;
    // Later ids that had to pass this slot move back, so that no search stops short of them.
    for (int at = (gap + 1) & mask; slots[at] != 0; at = (at + 1) & mask) {
      if (((at - home(slots[at])) & mask) >= ((at - gap) & mask)) {
        slots[gap] = slots[at];
        gap = at;
      }
    }
    slots[gap] = 0;
  }

  /** The slot that holds it, or the empty one that would. */
  private int find(long id) {
    int at = home(id);
    while (slots[at] != 0 && slots[at] != id) {
      at = (at + 1) & (slots.length - 1);
    }
    return at;
  }

  private int home(long id) {
    return (int) ((id * 0x9E3779B97F4A7C15L) >>> 32) & (slots.length - 1);
  }
}
