package dev.skald.node.outbound;

import dev.skald.node.loop.Reactor;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One loop's time-outs. Nearly all are cancelled long before they are due, so a long one gets a
 * timer of the loop's only if it is still wanted at the next review.
 */
final class TimeOuts {
  private static final long REVIEW_MILLIS = 1000;

  /** Runs a task once it is due, unless it has been cancelled. */
  static final class TimeOut {
    private final long beganAt = System.nanoTime();
    private final long millis;
    private @Nullable Runnable task;
    private @Nullable Future<?> timer;

    private TimeOut(long millis, Runnable task) {
      this.millis = millis;
      this.task = task;
    }

    void cancel() {
      task = null;
      if (timer != null) {
        timer.cancel(false);
      }
    }
  }

  private final Reactor loop;
  private final List<TimeOut> unreviewed = new ArrayList<>();

  TimeOuts(Reactor loop) {
    this.loop = loop;
  }

  TimeOut after(long millis, Runnable task) {
    TimeOut timeOut = new TimeOut(millis, task);
    if (millis <= REVIEW_MILLIS) {
      timeOut.timer = loop.after(millis, task);
    } else {
      if (unreviewed.isEmpty()) {
        loop.after(REVIEW_MILLIS, this::review);
      }
      unreviewed.add(timeOut);
    }
    return timeOut;
  }

  private void review() {
    long now = System.nanoTime();
    for (TimeOut timeOut : unreviewed) {
      if (timeOut.task != null) {
        long passed = (now - timeOut.beganAt) / 1_000_000;
        timeOut.timer = loop.after(timeOut.millis - passed, timeOut.task);
      }
    }
    unreviewed.clear();
  }
}
