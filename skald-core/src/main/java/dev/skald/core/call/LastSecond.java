package dev.skald.core.call;

/**
 * Counts the calls made in the last second, and those allowed but not yet made. If a call is
 * allowed only while this count is under a limit, then no second has more than the limit, however
 * slow commits bunch the calls together.
 */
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

  void allowed(long calls) {
    count += calls;
  }

  /** These calls were allowed earlier. */
  void made(long now, long calls) {
    advance(now);
    slots[Math.floorMod(slot, slots.length)] += calls;
  }

  void advance(long now) {
    long latest = Math.floorDiv(now, SLOT_MILLIS);
    slot = Math.max(slot, latest - slots.length);
    while (slot < latest) {
      int oldest = Math.floorMod(++slot, slots.length);
      count -= slots[oldest];
      slots[oldest] = 0;
    }
  }
}
