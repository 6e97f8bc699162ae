package dev.skald.node.outbound;

import dev.skald.core.port.NotSentException;
import dev.skald.node.loop.LoopThread;
import dev.skald.node.loop.Reactor;
import dev.skald.node.thread.TimedTask;
import io.netty.util.concurrent.Future;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Runs blocking code of one kind, such as one service's, and brings its outcome back to a loop. It
 * uses platform threads: code that is stuck in a native call keeps a virtual thread's carrier, and
 * the whole process has only one carrier for each core.
 */
public final class Blocking {
  /** The most threads of one service on a node. */
  private static final int THREADS_PER_SERVICE = 512;

  /** Threads belong to the process, so their limits do too. */
  private static final Map<String, Blocking> SERVICES = new ConcurrentHashMap<>();

  private final String name;
  private final int maxThreads;
  private final Executor threads;
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
  private int running;

  /** The threads of the service with that name. */
  public static Blocking of(String service) {
    return SERVICES.computeIfAbsent(service, name -> new Blocking(name, THREADS_PER_SERVICE));
  }

  Blocking(String name, int maxThreads) {
    this.name = name;
    this.maxThreads = maxThreads;
    threads =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().name("skald-blocking-" + name + "-", 1).daemon().factory());
  }

  /**
   * The stage completes on the loop. At the time-out it fails, and the thread is interrupted. Work
   * that was still waiting for a thread then fails with {@link NotSentException}, and never runs.
   */
  public <T> CompletionStage<T> run(Reactor loop, Callable<T> work, long timeoutMillis) {
    CompletableFuture<T> outcome = new CompletableFuture<>();
    if (!LoopThread.callerIsAbandoned()) {
      loop.execute(() -> start(loop, work, timeoutMillis, outcome));
    }
    return outcome;
  }

  private <T> void start(
      Reactor loop, Callable<T> work, long timeoutMillis, CompletableFuture<T> outcome) {
    TimedTask task = new TimedTask(() -> call(loop, work, outcome));
    Future<?> timer =
        loop.after(
            timeoutMillis,
            () -> {
              boolean neverBegan = withdraw(task);
              task.timeOut();
              outcome.completeExceptionally(
                  neverBegan
                      ? new NotSentException(
                          "all " + maxThreads + " threads for " + name + " were busy or stuck",
                          null)
                      : new TimeoutException("It did not end in " + timeoutMillis + " ms"));
            });
    outcome.whenComplete((result, failure) -> timer.cancel(false));
    if (takeThreadOrWait(task)) {
      try {
        threads.execute(() -> work(task));
      } catch (OutOfMemoryError noThread) {
        giveThreadBack();
        outcome.completeExceptionally(new NotSentException("no thread could be started", noThread));
      }
    }
  }

  private static <T> void call(Reactor loop, Callable<T> work, CompletableFuture<T> outcome) {
    try {
      T result = work.call();
      loop.execute(() -> outcome.complete(result));
    } catch (Throwable e) {
      loop.execute(() -> outcome.completeExceptionally(e));
    }
  }

  private void work(Runnable first) {
    for (Runnable task = first; task != null; task = next()) {
      task.run();
      Thread.interrupted(); // A time-out's interrupt must not reach the next task.
    }
  }

  private synchronized boolean takeThreadOrWait(Runnable task) {
    if (running == maxThreads) {
      waiting.add(task);
      return false;
    }
    running++;
    return true;
  }

  private synchronized void giveThreadBack() {
    running--;
  }

  private synchronized @Nullable Runnable next() {
    if (waiting.isEmpty()) {
      giveThreadBack();
      return null;
    }
    return waiting.removeFirst();
  }

  private synchronized boolean withdraw(Runnable task) {
    return waiting.remove(task);
  }
}
