package dev.skald.client;

import java.util.concurrent.TimeUnit;

/** Bounds the memory of unanswered requests, by making senders wait. */
final class Budget {
  /** About what a request's objects take, beside its body. */
  private static final int OVERHEAD = 512;

  private final ClientOptions options;
  private long used;
  private int unfinished;
  private boolean closed;

  Budget(ClientOptions options) {
    this.options = options;
  }

  /** Takes room for one request, unless that would mean waiting. */
  synchronized boolean tryTake(int bytes) {
    if (mustWait(bytes)) {
      return false;
    }
    take(bytes);
    return true;
  }

  private boolean mustWait(int bytes) {
    return !closed && used > 0 && used + bytes + OVERHEAD > options.maxQueuedBytes();
  }

  /** Takes room for one request. Throws if there is none in time, or the client is closed. */
  synchronized void take(int bytes) {
    long deadline = System.nanoTime() + options.timeout().toNanos();
    while (mustWait(bytes)) {
      if (!await(deadline)) {
        throw new SkaldException("The client's queue is full", 429, false, "");
      }
    }
    if (closed) {
      throw new IllegalStateException("The client is closed");
    }
    used += bytes + OVERHEAD;
    unfinished++;
  }

  /** Frees the room first, since the continuations that {@code complete} runs may need it. */
  void finish(int requests, int bytes, Runnable complete) {
    synchronized (this) {
      used -= bytes + (long) requests * OVERHEAD;
      notifyAll();
    }
    complete.run();
    synchronized (this) {
      unfinished -= requests;
      notifyAll();
    }
  }

  /** Takes no more requests, and waits until those taken have been answered or have timed out. */
  synchronized void close() {
    closed = true;
    notifyAll();
    // A held answer puts off both a saga's deadline and the end of its last attempt.
    long deadline =
        System.nanoTime()
            + options.timeout().plus(options.attemptTimeout()).toNanos()
            + 2 * SagaRun.LONGEST_HOLD_NANOS;
    boolean timeLeft = true;
    while (unfinished > 0 && timeLeft) {
      timeLeft = await(deadline);
    }
  }

  synchronized boolean closed() {
    return closed;
  }

  private boolean await(long deadline) {
    try {
      TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
      return System.nanoTime() - deadline < 0;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
