package dev.skald.api;

import java.util.concurrent.CompletionStage;

/**
 * A record that makes a call to the outside through the service {@code P}. Declare it inside the
 * service's type, where Skald finds it. It runs only once the intent to run it is durable, and is
 * repeated under one idempotency key until it is applied or refused.
 */
public non-sealed interface Action<P, R> extends FinalWork<R> {
  /**
   * Starts one attempt, without blocking: use {@link Attempt#http} or {@link Attempt#blocking}. A
   * result means applied, and a {@link Refusal} means that this attempt was refused. Any other
   * failure, or a time-out, leaves the outcome unknown and leads to another attempt.
   */
  CompletionStage<R> run(P service, Attempt attempt);

  /** Overrides the service's retry policy for this action. */
  default Retry retry(Retry serviceDefault) {
    return serviceDefault;
  }
}
