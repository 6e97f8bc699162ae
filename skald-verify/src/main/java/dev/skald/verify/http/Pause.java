package dev.skald.verify.http;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waiting on a thread that directs a run. */
public final class Pause {
  private Pause() {}

  public static void seconds(double seconds) {
    try {
      Thread.sleep(Duration.ofNanos((long) (seconds * 1e9)));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted", e);
    }
  }

  /** Whether {@code condition} came true in time. */
  public static boolean until(double seconds, BooleanSupplier condition) {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - start > seconds * 1e9) {
        return false;
      }
      seconds(0.02);
    }
    return true;
  }
}
