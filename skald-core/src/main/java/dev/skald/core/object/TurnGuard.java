package dev.skald.core.object;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Says when a turn may be used, and remembers if the runtime could not do what it was asked. A
 * handler may catch that exception, but must not then commit as if all were well.
 */
final class TurnGuard {
  /** Stands for the calling thread, which the core may not touch. */
  private static final ThreadLocal<Object> THREAD = ThreadLocal.withInitial(Object::new);

  /** Null unless the handler is running. Another thread is refused whichever value it sees. */
  private @Nullable Object owner;

  private volatile @Nullable Throwable failure;

  /** The turn belongs to the calling thread. */
  void open() {
    owner = THREAD.get();
  }

  void close() {
    owner = null;
  }

  void checkOpen() {
    if (owner == null) {
      throw new IllegalStateException(
          "The turn is over: it is valid only until its handler returns");
    }
    if (!THREAD.get().equals(owner)) {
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
