package dev.skald.core.call;

/**
 * The sagas that were lately refused. When their clients come back, their calls are held back, so
 * that new ones pass them. It is a cache, with four ways to a set, and a saga that it has lost
 * counts as new.
 */
final class RefusedStarts {
  private static final int SLOTS = 1 << 16;
  private static final int WAYS = 4;

  /** Each slot has a saga's hash, and then the low half of the time of its last refusal. */
  private int[] slots = {};

  private long lastAt;

  void add(int saga, long now) {
    if (slots.length == 0) {
      slots = new int[2 * SLOTS];
    }
    int slot = slotOf(saga, now);
    slots[slot] = saga;
    slots[slot + 1] = (int) now;
    lastAt = now;
  }

  /** A client that stays away for longer than a recovery has waited by its own choice. */
  boolean contains(int saga, long now) {
    if (slots.length > 0 && now - lastAt > Recovery.MILLIS) {
      slots = new int[0];
    }
    if (slots.length == 0) {
      return false;
    }
    int slot = slotOf(saga, now);
    return slots[slot] == saga && age(slot, now) <= Recovery.MILLIS;
  }

  /** The slot that has this saga, or else the oldest of its set. */
  private int slotOf(int saga, long now) {
    int first = 2 * WAYS * (saga & (SLOTS / WAYS - 1));
    int oldest = first;
    for (int slot = first; slot < first + 2 * WAYS; slot += 2) {
      if (slots[slot] == saga) {
        return slot;
      }
      oldest = age(slot, now) > age(oldest, now) ? slot : oldest;
    }
    return oldest;
  }

  private long age(int slot, long now) {
    return Integer.toUnsignedLong((int) now - slots[slot + 1]);
  }
}
