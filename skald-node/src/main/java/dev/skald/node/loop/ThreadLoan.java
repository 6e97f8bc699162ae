package dev.skald.node.loop;

import org.jspecify.annotations.Nullable;

/**
 * One use of a loop's thread, between two rounds, for steps that wait on the disk. If they take
 * long, the watchdog calls the loan off: the loop gets a new thread, and the old one ends with
 * them.
 */
final class ThreadLoan {
  final long beganAt = System.nanoTime();
  private @Nullable Runnable next;
  private boolean over;

  ThreadLoan(Runnable first) {
    next = first;
  }

  /** Has the step that is running be followed by another. */
  void then(Runnable step) {
    next = step;
  }

  void run() {
    for (Runnable step; (step = next) != null; ) {
      next = null;
      step.run();
    }
  }

  /** Gives true only to the first of the thread and the watchdog, which then has the loop. */
  synchronized boolean end() {
    boolean first = !over;
    over = true;
    return first;
  }
}
