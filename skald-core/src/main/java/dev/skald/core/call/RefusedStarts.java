package dev.skald.core.call;

/**
 * The sagas that were lately refused for a service's sake. When their clients come back, their
 * calls are work that the runtime held back. It is a cache: a saga that it has lost counts as new.
 */
final class RefusedStarts {
  private static final int SLOTS = 1 << 16;

  /** A client that stays away for longer has waited by its own choice. */
  private static final int KEPT_MILLIS = 10_000;

  /** Each slot has a saga's hash, and then the low half of the time of its last refusal. */
  private int[] slots = {};

  private long lastAt;

  void add(int saga, long now) {
    if (slots.length == 0) {
      slots = new int[2 * SLOTS];
    }
    slots[slotOf(saga)] = saga;
    slots[slotOf(saga) + 1] = (int) now;
    lastAt = now;
  }

  boolean contains(int saga, long now) {
    if (slots.length > 0 && now - lastAt > KEPT_MILLIS) {
      slots = new int[0];
    }
    return slots.length > 0
        && slots[slotOf(saga)] == saga
        && (int) now - slots[slotOf(saga) + 1] <= KEPT_MILLIS;
  }

  /** For how much longer a saga may be remembered. It is not positive if none is. */
  long millisLeft(long now) {
    return slots.length == 0 ? 0 : lastAt + KEPT_MILLIS - now;
  }

  private static int slotOf(int saga) {
    return 2 * (saga & (SLOTS - 1));
  }
}
