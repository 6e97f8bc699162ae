package dev.skald.core.pace;

import java.util.Map;
import java.util.TreeMap;

/** How many held-back calls must begin by when, if their sagas are to meet their deadlines. */
public final class Deadlines {
  /** By the milliseconds that they have left. */
  private final TreeMap<Long, Integer> calls = new TreeMap<>();

  /** Those whose time has all but gone are made if they can be, and so count as most urgent. */
  public void add(long millisLeft, int count) {
    calls.merge(Math.max(millisLeft, ServicePace.HOLD_UP_MILLIS), count, Integer::sum);
  }

  void addAll(Deadlines others) {
    others.calls.forEach(this::add);
  }

  /** The time that the most urgent has left, or the largest value if there is none. */
  public long leastMillis() {
    return calls.isEmpty() ? Long.MAX_VALUE : calls.firstKey();
  }

  /** The least rate a second at which all begin in time, if the most urgent go first. */
  public double neededRate() {
    double rate = 0;
    double ahead = 0;
    for (Map.Entry<Long, Integer> entry : calls.entrySet()) {
      ahead += entry.getValue();
      rate = Math.max(rate, 1000 * ahead / entry.getKey());
    }
    return rate;
  }

  /** How many must begin within so long. */
  int within(long millis) {
    int count = 0;
    for (int some : calls.headMap(millis, true).values()) {
      count += some;
    }
    return count;
  }
}
