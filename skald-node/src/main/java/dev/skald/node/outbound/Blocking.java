package dev.skald.node.outbound;

import dev.skald.node.loop.LoopThread;
import dev.skald.node.loop.Reactor;
import io.netty.util.concurrent.Future;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeoutException;

/** Runs blocking code on a virtual thread, and brings its outcome back to a loop. */
public final class Blocking<T> {
  private final CompletableFuture<T> outcome = new CompletableFuture<>();
  private final Reactor loop;
  private final Callable<T> work;

  private Blocking(Reactor loop, Callable<T> work) {
    this.loop = loop;
    this.work = work;
  }

  /** The stage completes on the loop. At the time-out it fails, and the thread is interrupted. */
  public static <T> CompletionStage<T> run(Reactor loop, Callable<T> work, long timeoutMillis) {
    Blocking<T> blocking = new Blocking<>(loop, work);
    if (!LoopThread.callerIsAbandoned()) {
      loop.execute(() -> blocking.start(timeoutMillis));
    }
    return blocking.outcome;
  }

  private void start(long timeoutMillis) {
    Thread thread = Thread.ofVirtual().name("skald-action").start(this::call);
    Future<?> timer =
        loop.after(
            timeoutMillis,
            () -> {
              thread.interrupt();
              outcome.completeExceptionally(
                  new TimeoutException("It did not end in " + timeoutMillis + " ms"));
            });
    outcome.whenComplete((result, failure) -> timer.cancel(false));
  }

  private void call() {
    try {
      T result = work.call();
      loop.execute(() -> outcome.complete(result));
    } catch (Throwable e) {
      loop.execute(() -> outcome.completeExceptionally(e));
    }
  }
}
