package dev.skald.core.call;

import java.util.concurrent.CompletionStage;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Listens to stages without the stack trace that {@code whenComplete} fills in for each failure.
 */
final class Stages {
  private Stages() {}

  /** The listener is given the result, or the failure's own cause. */
  static <T> void onEnd(CompletionStage<T> stage, BiConsumer<T, @Nullable Throwable> listener) {
    var unused =
        stage.handle(
            (result, thrown) -> {
              listener.accept(result, Ending.unwrap(thrown));
              return true;
            });
  }
}
