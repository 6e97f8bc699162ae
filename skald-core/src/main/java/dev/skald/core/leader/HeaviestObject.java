package dev.skald.core.leader;

import dev.skald.model.catalog.Address;
import org.jspecify.annotations.Nullable;

/** Finds an object that takes most of a queue's time, by Boyer and Moore's majority vote. */
final class HeaviestObject {
  private @Nullable Address candidate;

  /** The candidate has taken at least this much more than all others together. */
  private long lead;

  private long total;

  void charge(Address object, long nanos) {
    total += nanos;
    lead += object.equals(candidate) ? nanos : -nanos;
    if (lead < 0) {
      candidate = object;
      lead = -lead;
    }
  }

  /** The object, if the vote since the last call shows a clear majority. */
  @Nullable Address take() {
    Address found = total > 0 && 4 * lead >= total ? candidate : null;
    lead = total = 0;
    return found;
  }
}
