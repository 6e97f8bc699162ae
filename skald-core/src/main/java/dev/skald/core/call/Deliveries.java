package dev.skald.core.call;

import dev.skald.api.Http;
import dev.skald.api.Refusal;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * Gives an action the ends of its requests and blocking calls, each in a turn of its leader. Any
 * thread may use it.
 */
final class Deliveries {
  /** Makes the action's value of an answer. It is the application's code. */
  interface Reader<A, T> {
    T read(A answer) throws Refusal;
  }

  /** Is told of an end just before the action is. */
  interface Listener<A> {
    /**
     * Takes note of it.
     *
     * @param answer null if there was none
     * @param thrown why there was none, or what the reader threw
     */
    void ended(@Nullable A answer, @Nullable Throwable thrown);
  }

  private final CodeAttempt flight;
  private volatile boolean overload;

  Deliveries(CodeAttempt flight) {
    this.flight = flight;
  }

  boolean metOverload() {
    return overload;
  }

  /** Completes {@code stage} with what {@code reader} makes of the end of {@code source}. */
  <A, T> CompletionStage<T> relay(
      CompletionStage<A> source, Reader<A, T> reader, Listener<A> listener, ActionStage<T> stage) {
    Stages.onEnd(
        source,
        (answer, cause) -> {
          int status = answer instanceof Http.Response response ? response.status() : 0;
          if (Ending.showsOverload(status, cause)) {
            overload = true;
          }
          flight.continueInTurn(() -> deliver(answer, cause, reader, listener, stage));
        });
    return stage;
  }

  private <A, T> boolean deliver(
      A answer,
      @Nullable Throwable cause,
      Reader<A, T> reader,
      Listener<A> listener,
      ActionStage<T> stage) {
    T result = null;
    Throwable thrown = cause;
    try {
      result = cause == null ? reader.read(answer) : null;
    } catch (Refusal | RuntimeException notApplied) {
      thrown = notApplied;
    }
    listener.ended(answer, thrown);
    return stage.deliver(result, thrown);
  }
}
