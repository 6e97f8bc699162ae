package dev.skald.node.outbound;

import dev.skald.core.port.NotSentException;
import dev.skald.node.loop.LoopThread;
import dev.skald.node.loop.Reactor;
import dev.skald.node.thread.TimedTask;
import io.netty.util.concurrent.Future;
import java.util.HashMap;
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
 *
 * <p>A <em>lane</em>, such as one action or its undo, gets a thread only while it has fewer than
 * are free. So one that hangs takes at most half of what the others have left.
 */
public final class Blocking {
  /** The most threads of one service on a node. One lane may have half. */
  private static final int THREADS_PER_SERVICE = 1024;

  /** Threads belong to the process, so their limits do too. */
  private static final Map<String, Blocking> SERVICES = new ConcurrentHashMap<>();

  private static final class Lane {
    final SequencedSet<Job> waiting = new LinkedHashSet<>();
    int running;
  }

  private record Job(Lane lane, Runnable task) {}

  private final String name;
  private final int maxThreads;
  private final Executor threads;
  private final Map<String, Lane> lanes = new HashMap<>();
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
  public <T> CompletionStage<T> run(
      Reactor loop, String lane, Callable<T> work, long timeoutMillis) {
    CompletableFuture<T> outcome = new CompletableFuture<>();
    if (!LoopThread.callerIsAbandoned()) {
      loop.execute(() -> start(loop, laneNamed(lane), work, timeoutMillis, outcome));
    }
    return outcome;
  }

  private <T> void start(
      Reactor loop, Lane lane, Callable<T> work, long timeoutMillis, CompletableFuture<T> outcome) {
    TimedTask task = new TimedTask(() -> call(loop, work, outcome));
    Job job = new Job(lane, task);
    Future<?> timer =
        loop.after(
            timeoutMillis,
            () -> {
              boolean neverBegan = withdraw(job);
              task.timeOut();
              outcome.completeExceptionally(
                  neverBegan
                      ? new NotSentException(
                          "its share of the threads for " + name + " was busy or stuck", null)
                      : new TimeoutException("It did not end in " + timeoutMillis + " ms"));
            });
    outcome.whenComplete((result, failure) -> timer.cancel(false));
    if (takeThreadOrWait(job)) {
      try {
        threads.execute(() -> work(job));
      } catch (OutOfMemoryError noThread) {
        giveThreadBack(lane);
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

  private void work(Job first) {
    for (Job job = first; job != null; job = next(job.lane)) {
      job.task.run();
      Thread.interrupted(); // A time-out's interrupt must not reach the next task.
    }
  }

  private synchronized Lane laneNamed(String lane) {
    return lanes.computeIfAbsent(lane, unused -> new Lane());
  }

  private synchronized boolean takeThreadOrWait(Job job) {
    if (job.lane.waiting.isEmpty() && takeThread(job.lane)) {
      return true;
    }
    job.lane.waiting.add(job);
    return false;
  }

  private boolean takeThread(Lane lane) {
    if (lane.running >= maxThreads - running) {
      return false;
    }
    lane.running++;
    running++;
    return true;
  }

  private synchronized void giveThreadBack(Lane lane) {
    lane.running--;
    running--;
  }

  /** The thread goes to whichever waiting lane has fewest. */
  private synchronized @Nullable Job next(Lane left) {
    giveThreadBack(left);
    Lane neediest = null;
    for (Lane lane : lanes.values()) {
      if (!lane.waiting.isEmpty() && (neediest == null || lane.running < neediest.running)) {
        neediest = lane;
      }
    }
    return neediest != null && takeThread(neediest) ? neediest.waiting.removeFirst() : null;
  }

  private synchronized boolean withdraw(Job job) {
    return job.lane.waiting.remove(job);
  }
}
