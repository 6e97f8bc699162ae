package dev.skald.core.port;

import dev.skald.model.catalog.Address;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Some of the application's code that runs beside a loop, under the same watchdog. */
public interface SideJob {
  /** The job's only way to what belongs to the loop. */
  interface LoopAccess {
    /** Has the loop run {@code use}, and waits for what it returns or throws. */
    <T extends @Nullable Object> T call(Supplier<T> use);
  }

  /** Runs on a thread of its own, and must not throw. */
  void run(LoopAccess loop);

  /**
   * On the loop: {@link #run} has returned. {@code nanos} leaves out its waits for the loop or a
   * core.
   */
  void ended(long nanos);

  /**
   * On the loop, in place of {@link #ended}: the watchdog has given up on it. Returns the object
   * whose quarantine the loop's worker is to lift if the code turns out to have been merely slow.
   */
  Address abandoned();
}
