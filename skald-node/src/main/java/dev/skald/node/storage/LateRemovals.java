package dev.skald.node.storage;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Deletions that reach a replica late, by a message or because it had no leader. Each counts from
 * its own time, until the node has erased all that came before it was last reported.
 */
final class LateRemovals {
  /** The earliest deletion, by the time of the first pass after it was reported. */
  private final NavigableMap<Long, Long> beforePass = new TreeMap<>();

  private long sinceLastPass = Long.MAX_VALUE;

  synchronized void add(long deletedAt) {
    sinceLastPass = Math.min(sinceLastPass, deletedAt);
  }

  /** Must come before that pass closes the log's segments. */
  synchronized void passBegins(long time) {
    if (sinceLastPass != Long.MAX_VALUE) {
      beforePass.merge(time, sinceLastPass, Math::min);
      sinceLastPass = Long.MAX_VALUE;
    }
  }

  /** All that arrived before that time has left the disk. */
  synchronized void erasedBefore(long time) {
    beforePass.headMap(time, true).clear();
  }

  synchronized long earliestDeletion() {
    return beforePass.values().stream().reduce(sinceLastPass, Math::min);
  }
}
