package dev.skald.verify.load;

import java.util.concurrent.atomic.LongAdder;

/** Running counts of checkouts, for display. Figures come from the history instead. */
public final class Progress {
  final LongAdder started = new LongAdder();
  final LongAdder completed = new LongAdder();
  final LongAdder compensated = new LongAdder();
  final LongAdder failedRequests = new LongAdder();

  /** The main load's attempts that were refused, or got an error or no answer. */
  public long failedRequests() {
    return failedRequests.sum();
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
