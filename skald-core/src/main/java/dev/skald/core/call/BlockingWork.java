package dev.skald.core.call;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One use of {@code attempt.blocking}. Its thread may wait for any stage that it asks for, and for
 * any that their continuations ask for, so those are asked for on its behalf.
 */
final class BlockingWork {
  private static final ThreadLocal<@Nullable BlockingWork> CURRENT = new ThreadLocal<>();

  private final @Nullable BlockingWork outer = current();

  /** That on whose behalf this thread is running, if any. */
  static @Nullable BlockingWork current() {
    return CURRENT.get();
  }

  /** Has this thread run on behalf of {@code work}. Returns what to switch back to. */
  static @Nullable BlockingWork switchTo(@Nullable BlockingWork work) {
    BlockingWork before = CURRENT.get();
    CURRENT.set(work);
    return before;
  }

  /** {@code work}, and all on whose behalf it was begun. */
  static Stream<BlockingWork> withOuter(@Nullable BlockingWork work) {
    return Stream.iterate(work, each -> each != null, each -> each.outer);
  }
}
