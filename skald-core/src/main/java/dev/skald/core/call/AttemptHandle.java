package dev.skald.core.call;

import dev.skald.api.Attempt;
import dev.skald.api.Http;
import dev.skald.api.Refusal;
import dev.skald.core.port.NotSentException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What an action sees of its {@link InFlightCall}. It notes what became of each thing that the
 * action sent, so that the runtime can tell what may have reached the service. Any thread may use
 * it.
 */
final class AttemptHandle implements Attempt {
  /** The longest time between two looks at an early request. */
  private static final long REVIEW_MILLIS = 100;

  /**
   * How many looks blocking work gets to ask for a saved request, if giving up costs an attempt.
   */
  private static final int PATIENT_REVIEWS = 5;

  private final InFlightCall flight;
  private final Requests requests;
  private volatile boolean opened;
  private boolean closed;

  /** Whether the action has returned its stage, or begun anything that it could learn from. */
  private boolean underWay;

  // The requests and blocking calls that can change something, and what became of them.
  private int changes;
  private int answered;
  private int unsent;

  private boolean overload;

  /** The stage of the last such change, and whether it is all that the action waits for. */
  private @Nullable CompletionStage<?> lastChange;

  private boolean returnedLastChange;

  /** A request that waits for the action to ask for the saved ones that it could be taken for. */
  private record Early(Requests.Asked asked, CompletableFuture<Requests.Asked> turn) {}

  private final List<Early> early = new ArrayList<>(0);

  /** The stages whose continuations have yet to run, and one until the action has returned. */
  private int unfinished = 1;

  /** The blocking work among those. */
  private int working;

  AttemptHandle(InFlightCall flight, Requests requests) {
    this.flight = flight;
    this.requests = requests;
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
  void returned(CompletionStage<?> stage) {
    synchronized (this) {
      underWay = true;
      returnedLastChange = stage == lastChange;
      requests.returned(ChainedStage.linkOf(stage));
      if (changes == 0) {
        requests.lookedUp(); // It may be waiting for a client of its own.
      } else if (changes == 1 && returnedLastChange) {
        requests.returnedItsOnlyRequest();
      }
    }
    finishedOne();
  }

  private void finishedOne() {
    synchronized (this) {
      unfinished--;
    }
    releaseEarly();
  }

  /**
   * Once the action waits for nothing but early requests, sends those that are no longer early. If
   * there is none, it will ask for no more, so they meet their objection.
   */
  private void releaseEarly() {
    List<Early> due;
    synchronized (this) {
      if (early.isEmpty() || closed || unfinished > early.size()) {
        return;
      }
      List<Early> cleared = early.stream().filter(each -> !requests.isEarly(each.asked)).toList();
      due = cleared.isEmpty() ? List.copyOf(early) : cleared;
      early.removeAll(due);
    }
    due.forEach(each -> each.turn.complete(each.asked));
  }

  /**
   * What is under way may itself be waiting for {@code held}, in ways that can't be seen. So it is
   * released once it is no longer early, and at the latest just before the attempt's time is up. If
   * that costs only another attempt, it is released soon after just blocking work is left.
   */
  private void review(Early held, int reviews) {
    long interval = Math.clamp(flight.timeout() / 20, 1, REVIEW_MILLIS);
    flight.schedule(
        interval,
        () -> {
          synchronized (this) {
            if (closed || held.turn.isDone()) {
              return;
            }
            boolean mayBeAwaited =
                reviews >= PATIENT_REVIEWS && unfinished <= early.size() + working;
            if (requests.isEarly(held.asked)
                && flight.timeLeft() > 2 * interval
                && !(mayBeAwaited && requests.lacksOnlyConfirmation(held.asked))) {
              review(held, reviews + 1);
              return;
            }
            early.remove(held);
          }
          held.turn.complete(held.asked);
        });
  }

  synchronized void timedOut() {
    overload = true;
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
    return requests.callKey();
  }

  @Override
  public int number() {
    return requests.number();
  }

  @Override
  public Http.Request asSent(Http.Request request) {
    return requests.repeatable(request, place());
  }

  private synchronized Requests.Place place() {
    return !opened ? Requests.Place.ONLY : underWay ? Requests.Place.LATER : Requests.Place.FIRST;
  }

  @Override
  public CompletionStage<Http.Response> http(Http.Request request) {
    return http(request, response -> response);
  }

  @Override
  public <T> CompletionStage<T> http(Http.Request request, Reader<T> reader) {
    requireOpen();
    if (Requests.changesNothing(request)) {
      requests.lookedUp();
      return watch(flight.fetch(requests.traced(request)), null, reader::read);
    }
    Requests.Asked asked = requests.ask(request, place());
    Reader<T> noting =
        response -> {
          T result = reader.read(response);
          if (response.status() / 100 == 2) {
            requests.finished(asked);
          }
          return result;
        };
    if (!requests.isEarly(asked)) {
      return change(send(asked), noting).answering(asked.fresh().key());
    }
    // Chains that run side by side need not ask in the order of the last attempt.
    Early held = new Early(asked, new CompletableFuture<>());
    CompletionStage<T> answer =
        change(held.turn.thenCompose(this::send), noting).answering(asked.fresh().key());
    synchronized (this) {
      early.add(held);
    }
    releaseEarly();
    review(held, 1);
    return answer;
  }

  private CompletionStage<Http.Response> send(Requests.Asked asked) {
    return flight.sendOnceSaved(requests.repeatable(asked));
  }

  /** Watches a request that has been saved. */
  <T> ChainedStage<T> change(CompletionStage<Http.Response> sent, Reader<T> reader) {
    return watch(sent, NotSentException.class::isInstance, reader::read);
  }

  @Override
  public CompletionStage<Http.Response> fetch(Http.Request request) {
    requireOpen();
    requests.lookedUp();
    return watch(flight.fetch(requests.traced(request)), null, response -> response);
  }

  @Override
  public <T> CompletionStage<T> blocking(Callable<T> work) {
    requireOpen();
    requests.lookedUp();
    // What the work throws says nothing of its effects, even if it comes from an unsent request.
    AtomicBoolean began = new AtomicBoolean();
    Callable<T> noted =
        () -> {
          requireInTime();
          began.set(true);
          return work.call();
        };
    synchronized (this) {
      working++;
    }
    return watch(
        flight.block(noted).whenComplete((result, thrown) -> endedWork()),
        cause -> cause instanceof NotSentException && !began.get(),
        result -> result);
  }

  private synchronized void endedWork() {
    working--;
  }

  /** It throws at once, or an action that tries again at each failure would never stop. */
  private synchronized void requireOpen() {
    if (closed || flight.timeIsUp()) {
      throw new IllegalStateException("The attempt has ended, so nothing more of it may begin");
    }
    if (!opened) {
      throw new IllegalStateException("An HttpAction's request method may only build the request");
    }
  }

  private interface Converter<A, T> {
    T convert(A answer) throws Refusal;
  }

  /**
   * Gives the action a stage whose continuations run in a turn.
   *
   * @param neverLeft tells the failures by which a change had no effect; null if it is no change
   */
  private <A, T> ChainedStage<T> watch(
      CompletionStage<A> stage,
      @Nullable Predicate<Throwable> neverLeft,
      Converter<A, T> converter) {
    ChainedStage<T> watched = new ChainedStage<>();
    synchronized (this) {
      underWay = true;
      unfinished++;
      if (neverLeft != null) {
        changes++;
        lastChange = watched;
      }
    }
    stage.whenComplete(
        (answer, thrown) -> {
          Throwable cause = Ending.unwrap(thrown);
          note(neverLeft, answer, cause);
          flight.continueInTurn(
              () -> {
                try {
                  requests.answered();
                  return cause != null
                      ? watched.completeExceptionally(cause)
                      : watched.complete(converter.convert(answer));
                } catch (Refusal | RuntimeException notApplied) {
                  return watched.completeExceptionally(notApplied);
                } finally {
                  finishedOne();
                }
              });
        });
    return watched;
  }

  private synchronized void note(
      @Nullable Predicate<Throwable> neverLeft,
      @Nullable Object answer,
      @Nullable Throwable cause) {
    int status = answer instanceof Http.Response response ? response.status() : 0;
    boolean notSent = cause instanceof NotSentException;
    overload |= notSent || cause instanceof TimeoutException || status == 429 || status == 503;
    if (neverLeft != null) {
      unsent += cause != null && neverLeft.test(cause) ? 1 : 0;
      answered += cause instanceof Refusal || (cause == null && status < 500) ? 1 : 0;
    }
  }
}
