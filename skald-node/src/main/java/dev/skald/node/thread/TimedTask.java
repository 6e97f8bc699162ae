package dev.skald.node.thread;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** The application's code, on a thread that is interrupted if it takes too long. */
public final class TimedTask implements Runnable {
  private static final long LOOK_MILLIS = 100;

  private final FutureTask<Boolean> task;
  private volatile @Nullable Thread runner;

  public TimedTask(Runnable work) {
    task = new FutureTask<>(work, true);
  }

  @Override
  public void run() {
    runner = Thread.currentThread();
    task.run();
  }

  /** It never begins, or else is interrupted once it has left any {@link Initializers}. */
  public void timeOut() {
    timeOut(Initializers.PATIENCE.toMillis());
  }

  private void timeOut(long patience) {
    Thread thread = runner;
    if (thread != null && !task.isDone() && patience > 0 && Initializers.runIn(thread)) {
      CompletableFuture.delayedExecutor(LOOK_MILLIS, MILLISECONDS, Runnable::run)
          .execute(() -> timeOut(patience - LOOK_MILLIS));
    } else {
      task.cancel(true);
    }
  }
}
