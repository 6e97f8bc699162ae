package dev.skald.node.storage;

import dev.skald.core.log.LogThreads;
import dev.skald.node.loop.LoopThread;
import dev.skald.node.thread.Priorities;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The threads of a node's storage. None is ever interrupted, as that would close its file. */
final class StorageThreads implements LogThreads {
  /** A frame takes two steps, its write and its sync. */
  private static final long QUICK_STEP_NANOS = 600_000;

  /** Taken while a checkpoint's files are built, so that few compete with the loops at once. */
  final Semaphore builders =
      new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 2), true);

  private final List<ExecutorService> executors = new CopyOnWriteArrayList<>();
  private final CountDownLatch stopped = new CountDownLatch(1);
  private final Executor writer = pool("log-writer", 1, Priorities::wakeThisThreadPromptly);
  private final Executor readers = pool("log-reader", 4);
  private final Consumer<Throwable> fatal;

  /** What the writer's steps have lately taken. Now and then one is left out, which is harmless. */
  private volatile long stepNanos;

  // Journals are merged often and briefly, and windows seldom and at length.
  final Executor journalMerger = pool("merge-journal", 1);
  final Executor windowMerger = pool("merge-window", 1);

  /** They mostly wait for the disk, and their number is how many reads it is given at once. */
  final Executor rowReaders =
      pool("row-reader", Math.min(256, 16 * Runtime.getRuntime().availableProcessors()));

  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1, named("log-timer"), new ThreadPoolExecutor.DiscardPolicy());

  /**
   * {@code fatal} takes whatever a task throws, since what waits for that task would wait for ever.
   */
  StorageThreads(Consumer<Throwable> fatal) {
    this.fatal = fatal;
    timer.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    executors.add(timer);
  }

  /** While the disk is quick, the loop that wants a sync makes it, which saves two wake-ups. */
  @Override
  public void write(Runnable task) {
    Runnable timed = () -> runTimed(task);
    if (stepNanos >= QUICK_STEP_NANOS || !LoopThread.borrow(() -> runUnlessStopped(timed))) {
      writer.execute(timed);
    }
  }

  @Override
  public void writeNext(Runnable task) {
    if (Thread.currentThread() instanceof LoopThread) {
      writer.execute(() -> runTimed(task));
    } else {
      task.run();
    }
  }

  private void runTimed(Runnable step) {
    long began = System.nanoTime();
    step.run();
    long before = stepNanos;
    stepNanos = before + (System.nanoTime() - began - before) / 16;
  }

  @Override
  public void background(Runnable task) {
    readers.execute(task);
  }

  @Override
  public void later(long delayMillis, Runnable task) {
    timer.schedule(
        () -> runUnlessStopped(() -> background(task)), delayMillis, TimeUnit.MILLISECONDS);
  }

  /** Gives an executor whose threads exist only while it has work. One thread keeps order. */
  Executor pool(String name, int threads) {
    return pool(name, threads, () -> {});
  }

  private Executor pool(String name, int threads, Runnable atThreadStart) {
    ThreadFactory factory = named(name);
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            60,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            worker ->
                factory.newThread(
                    () -> {
                      atThreadStart.run();
                      worker.run();
                    }),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
    executors.add(pool);
    return task -> pool.execute(() -> runUnlessStopped(task));
  }

  /** Waits a while, and says whether to carry on. */
  boolean pause(long millis) {
    try {
      return !stopped.await(millis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /**
   * Drops the tasks that are waiting, runs {@code hurry}, and waits for those that have started.
   */
  void stop(Runnable hurry) {
    stopped.countDown();
    hurry.run();
    executors.forEach(ExecutorService::shutdown);
    // ExecutorService.close would pass an interrupt on to the threads.
    boolean interrupted = Thread.interrupted();
    executors.forEach(ExecutorService::close);
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void runUnlessStopped(Runnable task) {
    try {
      if (stopped.getCount() > 0) {
        task.run();
      }
    } catch (RejectedExecutionException ignored) {
      // The loop that wanted the result has stopped.
    } catch (Throwable e) {
      fatal.accept(e);
    }
  }

  private static ThreadFactory named(String name) {
    return Thread.ofPlatform().name("skald-" + name).daemon().factory();
  }
}
