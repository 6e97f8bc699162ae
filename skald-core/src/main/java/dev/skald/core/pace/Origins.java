package dev.skald.core.pace;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Counts calls by the second in which they would have come, had no earlier call of their sagas been
 * slow. So a bunch that another service has kept and let go shows the rate at which it arose, and a
 * load that has really grown shows its new rate. See journal/one-ceiling.md.
 */
final class Origins {
  private static final int SECONDS_KEPT = 256;

  /** The one that was counted in last comes last. */
  private final SequencedMap<Long, Integer> bySecond = new LinkedHashMap<>();

  /** Adds calls to that second, and gives the least rate that explains its calls but for chance. */
  double add(long second, int calls) {
    int count = bySecond.getOrDefault(second, 0) + calls;
    bySecond.putLast(second, count);
    if (bySecond.size() > SECONDS_KEPT) {
      bySecond.pollFirstEntry();
    }
    return Math.max(0, count - 3 * Math.sqrt(count));
  }
}
