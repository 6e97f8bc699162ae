package dev.skald.core.call;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Action;
import dev.skald.api.Attempt;
import dev.skald.api.Http;
import dev.skald.api.Refusal;
import dev.skald.core.call.outgoing.Fate;
import dev.skald.core.call.outgoing.Outgoing;
import dev.skald.core.call.outgoing.Requests;
import dev.skald.core.port.NotSentException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What an action sees of its {@link CodeAttempt}. It notes what became of each thing that the
 * action sent, so that the runtime can tell what may have reached the service. Any thread may use
 * it.
 */
final class AttemptHandle implements Attempt {
  static final String NOTHING_FOLLOWS =
      "Nothing may follow attempt.then: return its stage as it is, and do the rest in the successor";

  private final CodeAttempt flight;
  private final Requests requests;
  private final int number;
  private final String trace;
  private volatile boolean opened;
  private boolean closed;

  /** The action to which the call is handed over if the attempt ends well. */
  private @Nullable Action<?, ?> next;

  // The requests and blocking calls that can change something, and what became of them.
  private int changes;
  private int answered;
  private int unsent;

  private boolean overload;

  /** The stage of the last such change, and whether it is all that the action waits for. */
  private @Nullable CompletionStage<?> lastChange;

  private boolean returnedLastChange;

  AttemptHandle(CodeAttempt flight, Requests requests, Call call) {
    this.flight = flight;
    this.requests = requests;
    number = call.history().attempts();
    trace = call.trace();
  }

  /** Lets the action have effects, now that the call's mark is durable. */
  synchronized void open() throws NotSentException {
    requireInTime();
    opened = true;
  }

  boolean opened() {
    return opened;
  }

  /** The attempt has ended, so nothing more of it may begin. */
  synchronized void close() {
    closed = true;
  }

  private synchronized void requireInTime() throws NotSentException {
    if (closed || flight.tooLate()) {
      throw InFlightCall.heldUp();
    }
  }

  @SuppressWarnings("ReferenceEquality")
  synchronized void returned(CompletionStage<?> stage) {
    returnedLastChange = stage == lastChange;
  }

  /**
   * Whether the action never ran, or was one change that never left. An action that waits for
   * anything else may be using a client of its own, of which nothing is known.
   */
  synchronized boolean sentNothing() {
    return !opened || (returnedLastChange && unsent == changes);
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
    return requests.actionKey();
  }

  @Override
  public int number() {
    return number;
  }

  @Override
  public Http.Request asSent(Http.Request request) {
    return Outgoing.changesNothing(request) ? unsaved(request) : requests.preview(request, false);
  }

  /** A request that changes nothing, as it is sent. */
  private Http.Request unsaved(Http.Request request) {
    return Outgoing.traced(Outgoing.encoded(request), trace);
  }

  @Override
  public CompletionStage<Http.Response> http(Http.Request request) {
    return http(request, response -> response);
  }

  @Override
  public <T> CompletionStage<T> http(Http.Request request, Reader<T> reader) {
    requireOpen();
    if (Outgoing.changesNothing(request)) {
      return watch(flight.fetch(unsaved(request)), null, reader::read);
    }
    Requests.Asked asked = requests.ask(request, false);
    CompletionStage<Http.Response> sent =
        flight.sendOnceSaved(Outgoing.traced(asked.request(), trace));
    return watch(sent, new Change(asked.fate(), NotSentException.class::isInstance), reader::read);
  }

  @Override
  public CompletionStage<Http.Response> fetch(Http.Request request) {
    requireOpen();
    return watch(flight.fetch(unsaved(request)), null, response -> response);
  }

  @Override
  public <T> CompletionStage<T> blocking(Callable<T> work) {
    requireOpen();
    // What the work throws says nothing of its effects, even if it comes from an unsent request.
    AtomicBoolean began = new AtomicBoolean();
    Callable<T> noted =
        () -> {
          requireInTime();
          began.set(true);
          return work.call();
        };
    Change change =
        new Change(
            requests.beginWork(), cause -> cause instanceof NotSentException && !began.get());
    return watch(flight.block(noted), change, result -> result);
  }

  @Override
  @SuppressWarnings("NullAway") // The stage's null is never anyone's result.
  public synchronized <R> CompletionStage<R> then(Action<?, R> successor) {
    requireNonNull(successor, "successor");
    requireOpen();
    requests.requireAllSettled();
    next = successor;
    return CompletableFuture.completedFuture(null);
  }

  /** The action that {@link #then} was given, or null. */
  synchronized @Nullable Action<?, ?> next() {
    return next;
  }

  /** It throws at once, or an action that tries again at each failure would never stop. */
  private synchronized void requireOpen() {
    if (closed || flight.timeIsUp()) {
      throw new IllegalStateException("The attempt has ended, so nothing more of it may begin");
    }
    if (next != null) {
      throw requests.mistake(NOTHING_FOLLOWS);
    }
  }

  private interface Converter<A, T> {
    T convert(A answer) throws Refusal;
  }

  /**
   * A request or some blocking work that may have an effect.
   *
   * @param neverLeft tells the failures by which it had none
   */
  private record Change(Fate fate, Predicate<Throwable> neverLeft) {}

  /** Gives the action a stage whose continuations run in a turn. */
  private <A, T> CompletionStage<T> watch(
      CompletionStage<A> stage, @Nullable Change change, Converter<A, T> converter) {
    CompletableFuture<T> watched = new CompletableFuture<>();
    if (change != null) {
      synchronized (this) {
        changes++;
        lastChange = watched;
      }
    }
    Stages.onEnd(
        stage,
        (answer, cause) -> {
          int status = answer instanceof Http.Response response ? response.status() : 0;
          boolean neverLeft = change != null && cause != null && change.neverLeft.test(cause);
          note(change != null, status, cause, neverLeft);
          flight.continueInTurn(
              () -> {
                T result = null;
                Throwable failure = cause;
                try {
                  result = cause == null ? converter.convert(answer) : null;
                } catch (Refusal | RuntimeException notApplied) {
                  failure = notApplied;
                }
                if (change != null) {
                  change.fate.ended(status, failure, neverLeft);
                }
                return failure == null
                    ? watched.complete(result)
                    : watched.completeExceptionally(failure);
              });
        });
    return watched;
  }

  private synchronized void note(
      boolean isChange, int status, @Nullable Throwable cause, boolean neverLeft) {
    overload |= Ending.showsOverload(status, cause);
    if (isChange) {
      unsent += neverLeft ? 1 : 0;
      answered += Ending.tellsOutcome(status, cause) ? 1 : 0;
    }
  }
}
