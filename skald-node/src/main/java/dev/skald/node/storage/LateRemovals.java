package dev.skald.node.storage;

import dev.skald.core.port.Store;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Deletions that reach a replica late, by a message or because it had no leader. Each counts from
 * its own time, until the node has erased all that came before it was last reported.
 */
final class LateRemovals {
  private static final long NONE = 0;
  private static final long NEXT_PASS = Long.MAX_VALUE;

  /** The earliest deletion, by the time of the first pass after it was reported. */
  private final NavigableMap<Long, Long> beforePass = new TreeMap<>();

  private long sinceLastPass = Long.MAX_VALUE;

  /** The time of the first pass after an undated deletion was last reported. */
  private long undatedBefore = NONE;

  synchronized void add(long deletedAt) {
    if (deletedAt == Store.UNDATED) {
      undatedBefore = NEXT_PASS;
    } else {
      sinceLastPass = Math.min(sinceLastPass, deletedAt);
    }
  }

  /** Must come before that pass closes the log's segments. */
  synchronized void passBegins(long time) {
    undatedBefore = undatedBefore == NEXT_PASS ? time : undatedBefore;
    if (sinceLastPass != Long.MAX_VALUE) {
      beforePass.merge(time, sinceLastPass, Math::min);
      sinceLastPass = Long.MAX_VALUE;
    }
  }

  /** All that arrived before that time has left the disk. */
  synchronized void erasedBefore(long time) {
    beforePass.headMap(time, true).clear();
    undatedBefore = undatedBefore <= time ? NONE : undatedBefore;
  }

  synchronized boolean anyUndated() {
    return undatedBefore != NONE;
  }

  synchronized long earliestDeletion() {
    return beforePass.values().stream().reduce(sinceLastPass, Math::min);
  }
}
