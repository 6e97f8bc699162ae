package dev.skald.core.pace;

/** Counts the calls made in the last second. */
final class LastSecond {
  private static final int SLOT_MILLIS = 20;

  private final long[] slots = new long[1000 / SLOT_MILLIS + 1];
  private long slot;
  private long count;

  LastSecond(long now) {
    slot = Math.floorDiv(now, SLOT_MILLIS);
  }

  long count() {
    return count;
  }

  void add(long now, long calls) {
    advance(now);
    slots[Math.floorMod(slot, slots.length)] += calls;
    count += calls;
  }

  private void advance(long now) {
    long latest = Math.floorDiv(now, SLOT_MILLIS);
    slot = Math.max(slot, latest - slots.length);
    while (slot < latest) {
      int oldest = Math.floorMod(++slot, slots.length);
      count -= slots[oldest];
      slots[oldest] = 0;
    }
  }
}
