package dev.skald.node.thread;

import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Work that one of a node's own threads repeats for as long as it lives. A failure costs only that
 * run. An executor would otherwise swallow it and never run the work again, and a thread would end.
 */
public final class Chore implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Chore.class);

  private final Runnable work;
  private final Consumer<OutOfMemoryError> halt;
  private boolean failing;

  /** Running out of memory may leave any work half done, so that goes to {@code halt}. */
  public Chore(Runnable work, Consumer<OutOfMemoryError> halt) {
    this.work = work;
    this.halt = halt;
  }

  @Override
  public void run() {
    try {
      work.run();
      failing = false;
    } catch (OutOfMemoryError exhausted) {
      halt.accept(exhausted);
    } catch (RuntimeException | Error failure) {
      if (!failing) {
        LOG.error(
            "A chore of {} failed, and will be run again",
            Thread.currentThread().getName(),
            failure);
      }
      failing = true;
    }
  }
}
