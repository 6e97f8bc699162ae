package dev.skald.core.call;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;

/** Counts what an attempt has begun, which may go on after its end. Any thread may use it. */
final class OpenWork {
  private final AtomicInteger stages = new AtomicInteger();
  private final AtomicInteger threads = new AtomicInteger();

  /** Counts a request or blocking call until it has an outcome. */
  <T> CompletionStage<T> stage(CompletionStage<T> stage) {
    stages.incrementAndGet();
    return stage.whenComplete((result, failure) -> stages.decrementAndGet());
  }

  /**
   * Counts work while it runs. Its stage fails at the time-out, but it may ignore its interrupt.
   */
  <T> Callable<T> thread(Callable<T> work) {
    return () -> {
      threads.incrementAndGet();
      try {
        return work.call();
      } finally {
        threads.decrementAndGet();
      }
    };
  }

  boolean anyThread() {
    return threads.get() > 0;
  }

  /** A stage that an abandoned thread asked for never completes, so stages count until then. */
  boolean any(long now, long deadline) {
    return anyThread() || (stages.get() > 0 && now <= deadline);
  }
}
