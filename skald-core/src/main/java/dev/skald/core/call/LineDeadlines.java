package dev.skald.core.call;

import dev.skald.core.pace.Deadlines;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts the calls that wait in one line by the second in which they fall due, to tell how fast the
 * line must go. It knows only the latest seconds of this leader's. Other calls are taken to be as
 * urgent as the first in line.
 */
final class LineDeadlines {
  private static final int SECONDS_KEPT = 64;

  private static final class Second {
    int calls;

    /** A bit for each later second in which a deadline of those calls is known to fall. */
    long deadlines;
  }

  private final TreeMap<Long, Second> byDue = new TreeMap<>();

  void joined(long due) {
    byDue.computeIfAbsent(due / 1000, unused -> new Second()).calls++;
    if (byDue.size() > SECONDS_KEPT) {
      byDue.pollFirstEntry();
    }
  }

  void left(long due) {
    Second second = byDue.get(due / 1000);
    if (second != null && --second.calls == 0) {
      byDue.remove(due / 1000);
    }
  }

  /** A step that has failed goes to the back of its line, though its saga may be the oldest. */
  void note(long due, long deadline) {
    Second second = byDue.get(due / 1000);
    long later = Math.max(0, deadline / 1000 - due / 1000);
    if (second != null && later < Long.SIZE) {
      second.deadlines |= 1L << later;
    }
  }

  /**
   * The line, as its first call shows it.
   *
   * @param millisLeft until that call's deadline, or the largest value if it has none
   * @param marginMillis how long before its deadline a call must begin
   */
  record Head(int waiting, long due, long millisLeft, long marginMillis) {}

  /**
   * Adds the line's calls, each of which must go before the most urgent one behind it. It gives the
   * time that the first then has left, or the largest value if none has a deadline.
   */
  long addTo(Deadlines all, Head head, long now) {
    byDue.headMap(head.due / 1000).clear();
    long least = Long.MAX_VALUE;
    int uncounted = head.waiting;
    for (Map.Entry<Long, Second> entry : byDue.descendingMap().entrySet()) {
      Second second = entry.getValue();
      least = Math.min(least, millisLeft(entry.getKey(), second, head, now));
      uncounted -= second.calls;
      add(all, head, least, second.calls);
    }
    least = Math.min(least, head.millisLeft > 0 ? head.millisLeft : Long.MAX_VALUE);
    add(all, head, least, uncounted);
    return least;
  }

  private static void add(Deadlines all, Head head, long millisLeft, int calls) {
    if (millisLeft != Long.MAX_VALUE && calls > 0) {
      all.add(millisLeft - head.marginMillis, calls);
    }
  }

  /** With no deadline known, its calls have had as long as the first in line. */
  private static long millisLeft(long dueSecond, Second second, Head head, long now) {
    if (second.deadlines == 0) {
      long left = head.millisLeft + Math.max(0, 1000 * dueSecond - head.due);
      return head.millisLeft > 0 && left > 0 ? left : Long.MAX_VALUE;
    }
    long passed = Math.max(0, now / 1000 + 1 - dueSecond);
    long coming = passed < Long.SIZE ? second.deadlines >>> passed : 0;
    return coming == 0
        ? Long.MAX_VALUE
        : 1000 * (dueSecond + passed + Long.numberOfTrailingZeros(coming)) - now;
  }
}
