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
import java.util.ArrayList;
import java.util.List;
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

  /** Tells threads apart. */
  private static final ThreadLocal<Object> THREAD = ThreadLocal.withInitial(Object::new);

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

  /** The stage that the action has returned. */
  private volatile @Nullable CompletionStage<?> ownStage;

  /** Whether a look-up, or blocking work that may be one, has had an answer. */
  private boolean lookedUp;

  /**
   * The last thing that the action asked for, if that is a request, and the action had heard of all
   * else by then. What follows its answer is then its reader in all but name.
   */
  private @Nullable Fate unread;

  /** Whether that request has a reader after all, whose word on a 2xx is final. */
  private boolean hasReader;

  /** The requests, look-ups and blocking calls whose ends the action has yet to hear of. */
  private int unheard;

  /** The threads on which the runtime is now running the action or its continuations. */
  private final List<Object> entered = new ArrayList<>(1);

  /** The thread that asked for the last request, unless it was one of {@link #entered}. */
  private @Nullable Object lastOutsider;

  /**
   * The ends of look-ups and blocking work that wait for the open requests' answers. If they came
   * first, the action could race them against a request, and go on without it unnoticed.
   */
  private final List<Runnable> heldBack = new ArrayList<>(0);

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

  /** The runtime is about to run the action's code on this thread, until {@link #leave}. */
  synchronized void enter() {
    entered.add(THREAD.get());
  }

  synchronized void leave() {
    entered.remove(THREAD.get());
  }

  /** The action's stage has completed normally. */
  synchronized void gaveResult(boolean ofUndo) {
    if (next == null && !closed) {
      requests.checkResult(ofUndo, lookedUp);
    }
  }

  synchronized @Nullable Fate unread() {
    return hasReader && unread != null && unread.isApplied() ? null : unread;
  }

  @SuppressWarnings("ReferenceEquality")
  synchronized void returned(CompletionStage<?> stage) {
    returnedLastChange = stage == lastChange;
    ownStage = stage;
  }

  /** The action's stage has ended, and the runtime has read it on the action's behalf. */
  void stageEnded() {
    if (ownStage instanceof WatchedStage<?> watched) {
      watched.noteRead();
    }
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
    return answered + unsent < changes || requests.anyPending(unread());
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
    return send(request, response -> response, false);
  }

  @Override
  public <T> CompletionStage<T> http(Http.Request request, Reader<T> reader) {
    return send(request, reader, true);
  }

  private <T> CompletionStage<T> send(Http.Request request, Reader<T> reader, boolean ownReader) {
    goOn();
    if (Outgoing.changesNothing(request)) {
      requests.lookUp();
      return watch(flight.fetch(unsaved(request)), null, reader::read);
    }
    Requests.Asked asked = requests.ask(request, false);
    Fate fate = asked.fate();
    synchronized (this) {
      unread = unheard > 0 ? null : fate;
      hasReader = ownReader;
      lastOutsider = entered.contains(THREAD.get()) ? null : THREAD.get();
    }
    return watch(
        flight.sendOnceSaved(Outgoing.traced(asked.request(), trace)),
        new Change(fate, true, NotSentException.class::isInstance),
        answer -> {
          T result = reader.read(answer);
          if (ownReader) {
            fate.read(answer.status());
          }
          return result;
        });
  }

  @Override
  public CompletionStage<Http.Response> fetch(Http.Request request) {
    goOn();
    requests.lookUp();
    return watch(flight.fetch(unsaved(request)), null, response -> response);
  }

  @Override
  public <T> CompletionStage<T> harmless(CompletionStage<T> stage) {
    if (!(stage instanceof WatchedStage<T> watched && watched.declareHarmless())) {
      throw requests.mistake(
          "attempt.harmless takes the very stage that attempt.http or attempt.blocking has returned");
    }
    return stage;
  }

  @Override
  public <T> CompletionStage<T> blocking(Callable<T> work) {
    goOn();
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
            requests.beginWork(),
            false,
            cause -> cause instanceof NotSentException && !began.get());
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

  /**
   * The action asks for something more. Requests are open together only if the code that asked for
   * one goes on to ask for the next, or an answer leads to it. Code that anything else has woken,
   * such as a timer, may have given up on those that are open.
   */
  private synchronized void goOn() {
    requireOpen();
    unread = null;
    Object asker = THREAD.get();
    if (!entered.contains(asker) && !asker.equals(lastOutsider)) {
      requests.passOpen();
    }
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
  private record Change(Fate fate, boolean isRequest, Predicate<Throwable> neverLeft) {}

  /** Gives the action a stage whose continuations run in a turn. */
  private <A, T> CompletionStage<T> watch(
      CompletionStage<A> stage, @Nullable Change change, Converter<A, T> converter) {
    WatchedStage<T> watched = new WatchedStage<>(requests, change == null ? null : change.fate);
    synchronized (this) {
      unheard++;
      if (change != null) {
        changes++;
        lastChange = watched;
      }
    }
    Stages.onEnd(
        stage,
        (answer, cause) -> {
          int status = answer instanceof Http.Response response ? response.status() : 0;
          boolean neverLeft = change != null && cause != null && change.neverLeft.test(cause);
          boolean isRequest = change != null && change.isRequest;
          note(change != null, isRequest, status, cause, neverLeft);
          Runnable delivery =
              () -> {
                T result = null;
                Throwable failure = cause;
                try {
                  result = cause == null ? converter.convert(answer) : null;
                } catch (Refusal | RuntimeException notApplied) {
                  failure = notApplied;
                }
                if (change != null) {
                  change.fate.ended(
                      answer instanceof Http.Response response ? response : null,
                      failure,
                      neverLeft);
                }
                synchronized (this) {
                  unheard--;
                }
                watched.deliver(result, failure);
              };
          flight.continueInTurn(() -> deliver(delivery, isRequest));
        });
    return watched;
  }

  /** Runs the action's continuations, unless they must be {@link #heldBack}. */
  private boolean deliver(Runnable delivery, boolean isRequest) {
    enter();
    try {
      if (isRequest) {
        delivery.run();
      }
      release(isRequest ? null : delivery).forEach(Runnable::run);
      return true;
    } finally {
      leave();
    }
  }

  private synchronized List<Runnable> release(@Nullable Runnable latest) {
    if (latest != null) {
      heldBack.add(latest);
    }
    if (heldBack.isEmpty() || requests.anyAwaited()) {
      return List.of();
    }
    List<Runnable> released = List.copyOf(heldBack);
    heldBack.clear();
    return released;
  }

  private synchronized void note(
      boolean isChange,
      boolean isRequest,
      int status,
      @Nullable Throwable cause,
      boolean neverLeft) {
    overload |= Ending.showsOverload(status, cause);
    lookedUp |= !isRequest && cause == null && !Fate.asksForRetry(status);
    if (isChange) {
      unsent += neverLeft ? 1 : 0;
      answered += Ending.tellsOutcome(status, cause) ? 1 : 0;
    }
  }
}
