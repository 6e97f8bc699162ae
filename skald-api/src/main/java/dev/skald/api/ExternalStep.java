package dev.skald.api;

import java.util.concurrent.CompletionStage;

/** An {@link Action} that a saga can undo. */
public non-sealed interface ExternalStep<P, R> extends Action<P, R>, Work<R> {
  /**
   * Starts one attempt to reverse the call, under a stable key of its own. It runs only once the
   * call is known to have been applied, and any failure leads to another attempt.
   */
  CompletionStage<?> undo(P service, R result, Attempt attempt);
}
