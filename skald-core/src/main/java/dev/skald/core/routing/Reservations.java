package dev.skald.core.routing;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Sets room aside for the answers that all of a loop's batches have asked for, and can't drop.
 * Batches that come together would otherwise all be sent before the first answer filled the loop.
 */
final class Reservations {
  /** A group that has waited this long is refused, while it is still known not to have run. */
  private static final long PATIENCE_MILLIS = 2000;

  /** A group that wants room. Exactly one of {@link #granted} and {@link #refused} is called. */
  interface Claim {
    long submittedAt();

    /** Is asked again at each try, since other groups' answers change it. */
    long expectedBytes();

    void granted(long bytes);

    void refused();
  }

  private final Queue<Claim> waiting = new ArrayDeque<>();
  private final long limit;
  private long reserved;

  /** A group may be refused, and so release its room, as it is sent. */
  private boolean granting;

  Reservations(long limit) {
    this.limit = limit;
  }

  void await(Claim claim) {
    waiting.add(claim);
    grant();
  }

  void release(long bytes) {
    reserved -= bytes;
    grant();
  }

  void tick(long now) {
    while (!waiting.isEmpty() && now - waiting.element().submittedAt() >= PATIENCE_MILLIS) {
      waiting.remove().refused();
    }
    grant();
  }

  private void grant() {
    if (granting) {
      return;
    }
    granting = true;
    while (!waiting.isEmpty()) {
      long bytes = waiting.element().expectedBytes();
      if (reserved > 0 && reserved + bytes > limit) {
        break;
      }
      reserved += bytes;
      waiting.remove().granted(bytes);
    }
    granting = false;
  }
}
