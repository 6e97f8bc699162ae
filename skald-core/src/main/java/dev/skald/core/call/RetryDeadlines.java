package dev.skald.core.call;

import java.util.Map;
import java.util.TreeMap;

/**
 * The earliest deadline among the steps that wait for a retry. They wait in order of due time, so
 * an old step that has failed again may be last in line.
 */
final class RetryDeadlines {
  /** It leaves out each step that is ahead of a more urgent one, so the deadlines rise too. */
  private final TreeMap<Long, Long> byDue = new TreeMap<>();

  void add(long due, long deadline) {
    Map.Entry<Long, Long> other = byDue.ceilingEntry(due);
    if (other != null && other.getValue() <= deadline) {
      return;
    }
    while ((other = byDue.floorEntry(due)) != null && other.getValue() >= deadline) {
      byDue.remove(other.getKey());
    }
    byDue.put(due, deadline);
  }

  /** Forgets the steps that were due before that time, and those whose deadlines have come. */
  void forget(long dueBefore, long now) {
    for (Map.Entry<Long, Long> first;
        (first = byDue.firstEntry()) != null
            && (first.getKey() < dueBefore || first.getValue() <= now); ) {
      byDue.pollFirstEntry();
    }
  }

  /** It is the largest value if there is none. */
  long earliest() {
    return byDue.isEmpty() ? Long.MAX_VALUE : byDue.firstEntry().getValue();
  }
}
