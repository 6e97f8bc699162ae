package dev.skald.api;

import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * A record that makes a call to the outside through the service {@code P}. Declare it inside the
 * service's type, where Skald finds it. It runs only once the intent to run it is durable, and is
 * repeated under one idempotency key until it is applied or refused.
 */
public non-sealed interface Action<P, R> extends FinalWork<R> {
  /**
   * Starts one attempt, without blocking: make its one effect with {@link Attempt#http} or {@link
   * Attempt#blocking}. A result means applied, and a {@link Refusal} means that this attempt was
   * refused. Any other failure, or a time-out, leaves the outcome unknown and leads to another
   * attempt.
   */
  CompletionStage<R> run(P service, Attempt attempt);

  /**
   * Names the effect that this call has, such as {@code "payout-" + order}, so that the call has
   * the same idempotency key when its work is done again after a restore. An object may use a name
   * once for each action, for ever, and a saga once in each step. Build it from ids, never from the
   * time.
   *
   * <p>A step's only call needs none. Any other call without a name gets a random key, and waits
   * for an operator while the cluster is recovering.
   */
  default @Nullable String callName() {
    return null;
  }

  /** Overrides the service's retry policy for this action. */
  default Retry retry(Retry serviceDefault) {
    return serviceDefault;
  }
}
