package dev.skald.core.log;

/** Where the log does its blocking work. No task runs inside the call that gives it. */
public interface LogThreads {
  /** Runs a step of the writer, on which every commit waits. There is one at a time. */
  void write(Runnable task);

  /** Goes on to another frame, from within a step. This alone may run it inside the call. */
  default void writeNext(Runnable task) {
    task.run();
  }

  /** Runs a read or some housekeeping. Several may run at once. */
  void background(Runnable task);

  /** Runs a task in the background after a delay. */
  void later(long delayMillis, Runnable task);
}
