package dev.skald.verify.load;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Running counts of checkouts, for display. Figures come from the history instead. */
public final class Progress {
  final LongAdder started = new LongAdder();
  final LongAdder completed = new LongAdder();
  final LongAdder compensated = new LongAdder();
  final Map<Integer, Long> failures = new ConcurrentHashMap<>();

  /**
   * The main load's attempts that were refused, or got an error or no answer, by status. Those with
   * no answer have one below 1.
   */
  public Map<Integer, Long> takeFailures() {
    Map<Integer, Long> taken = new TreeMap<>();
    failures.keySet().forEach(status -> taken.put(status, failures.remove(status)));
    return taken;
  }

  public long started() {
    return started.sum();
  }

  public long completed() {
    return completed.sum();
  }

  public long compensated() {
    return compensated.sum();
  }

  public long ended() {
    return completed() + compensated();
  }
}
