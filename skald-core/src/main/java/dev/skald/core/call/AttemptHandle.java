package dev.skald.core.call;

import dev.skald.api.Attempt;
import dev.skald.api.Http;
import dev.skald.api.Refusal;
import dev.skald.core.port.NotSentException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * What an action sees of its {@link InFlightCall}. It notes what became of each thing that the
 * action sent, so that the runtime can tell what may have reached the service. Any thread may use
 * it.
 */
final class AttemptHandle implements Attempt {
  private final InFlightCall flight;
  private final Requests requests;
  private final int number;
  private volatile boolean open;

  // The requests and blocking calls that can change something, and what became of them.
  private int changes;
  private int answered;
  private int unsent;

  private boolean overload;

  /** The stage of the last such change, and whether it is all that the action waits for. */
  private @Nullable CompletionStage<?> lastChange;

  private boolean returnedLastChange;

  AttemptHandle(InFlightCall flight, Requests requests, int number) {
    this.flight = flight;
    this.requests = requests;
    this.number = number;
  }

  /** Lets the action have effects, now that the call's mark is durable. */
  void open() {
    open = true;
  }

  @SuppressWarnings("ReferenceEquality")
  synchronized void returned(CompletionStage<?> stage) {
    returnedLastChange = stage == lastChange;
  }

  synchronized void timedOut() {
    overload = true;
  }

  /**
   * Whether the attempt was one change that never left. An action that waits for anything else may
   * be using a client of its own, of which nothing is known.
   */
  synchronized boolean sentNothing() {
    return returnedLastChange && unsent == changes;
  }

  /** Whether a change has left, and had no answer that says what became of it. */
  synchronized boolean leftInDoubt() {
    return answered + unsent < changes;
  }

  synchronized boolean metOverload() {
    return overload;
  }

  @Override
  public String idempotencyKey() {
    return requests.callKey();
  }

  @Override
  public int number() {
    return number;
  }

  @Override
  public Http.Request asSent(Http.Request request) {
    return requests.repeatable(request, !open);
  }

  @Override
  public CompletionStage<Http.Response> http(Http.Request request) {
    return http(request, response -> response);
  }

  @Override
  public <T> CompletionStage<T> http(Http.Request request, Reader<T> reader) {
    requireOpen();
    return Requests.changesNothing(request)
        ? watch(flight.send(requests.traced(request)), false, reader::read)
        : watch(flight.sendOnceSaved(requests.repeatable(request, false)), true, reader::read);
  }

  /** Sends a request that was saved with the call's mark. */
  <T> CompletionStage<T> sendSaved(Http.Request request, Reader<T> reader) {
    return watch(flight.send(request), true, reader::read);
  }

  @Override
  public CompletionStage<Http.Response> fetch(Http.Request request) {
    requireOpen();
    return watch(flight.send(requests.traced(request)), false, response -> response);
  }

  @Override
  public <T> CompletionStage<T> blocking(Callable<T> work) {
    requireOpen();
    return watch(flight.block(work), true, result -> result);
  }

  private void requireOpen() {
    if (!open) {
      throw new IllegalStateException("An HttpAction's request method may only build the request");
    }
  }

  private interface Converter<A, T> {
    T convert(A answer) throws Refusal;
  }

  /** Gives the action a stage whose continuations run in a turn. */
  private <A, T> CompletionStage<T> watch(
      CompletionStage<A> stage, boolean isChange, Converter<A, T> converter) {
    CompletableFuture<T> watched = new CompletableFuture<>();
    if (isChange) {
      synchronized (this) {
        changes++;
        lastChange = watched;
      }
    }
    stage.whenComplete(
        (answer, thrown) -> {
          Throwable cause = InFlightCall.unwrap(thrown);
          note(isChange, answer, cause);
          flight.continueInTurn(
              () -> {
                if (cause != null) {
                  return watched.completeExceptionally(cause);
                }
                try {
                  return watched.complete(converter.convert(answer));
                } catch (Refusal | RuntimeException notApplied) {
                  return watched.completeExceptionally(notApplied);
                }
              });
        });
    return watched;
  }

  private synchronized void note(
      boolean isChange, @Nullable Object answer, @Nullable Throwable cause) {
    int status = answer instanceof Http.Response response ? response.status() : 0;
    boolean notSent = cause instanceof NotSentException;
    overload |= notSent || cause instanceof TimeoutException || status == 429 || status == 503;
    if (isChange) {
      unsent += notSent ? 1 : 0;
      answered += cause instanceof Refusal || (cause == null && status < 500) ? 1 : 0;
    }
  }
}
