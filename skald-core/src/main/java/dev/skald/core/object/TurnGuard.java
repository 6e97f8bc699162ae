package dev.skald.core.object;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Says when a turn may be used, and remembers if the runtime could not do what it was asked. A
 * handler may catch that exception, but must not then commit as if all were well.
 */
final class TurnGuard {
  /** The turn whose handler a thread is in. */
  private static final ThreadLocal<@Nullable TurnGuard> RUNNING = new ThreadLocal<>();

  private volatile boolean open;
  private volatile @Nullable Throwable failure;

  /** The turn belongs to the calling thread. */
  void open() {
    RUNNING.set(this);
    open = true;
  }

  void close() {
    open = false;
    RUNNING.set(null);
  }

  void checkOpen() {
    if (!open) {
      throw new IllegalStateException(
          "The turn is over: it is valid only until its handler returns");
    }
    if (!equals(RUNNING.get())) {
      throw fail(
          new IllegalStateException(
              "Only the handler's own thread may use its turn. Use stream() in place of parallelStream()"));
    }
  }

  /** Runs work without which the turn can't commit. */
  <T extends @Nullable Object> T vital(Supplier<T> work) {
    try {
      return work.get();
    } catch (RuntimeException | Error thrown) {
      if (failure == null) {
        failure = thrown; // There may be no stack left for a call.
      }
      throw thrown;
    }
  }

  /** Fails the turn, and gives the exception back to be thrown. */
  RuntimeException fail(RuntimeException cause) {
    if (failure == null) {
      failure = cause;
    }
    return cause;
  }

  /** Throws the first failure again, if there was one. */
  void requireSound() {
    if (failure instanceof RuntimeException unchecked) {
      throw unchecked;
    } else if (failure instanceof Error error) {
      throw error;
    }
  }
}
