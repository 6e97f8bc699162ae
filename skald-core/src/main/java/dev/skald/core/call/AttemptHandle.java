package dev.skald.core.call;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Action;
import dev.skald.api.Attempt;
import dev.skald.api.Http;
import dev.skald.api.NotSent;
import dev.skald.api.Refusal;
import dev.skald.core.call.outgoing.BlockingWork;
import dev.skald.core.call.outgoing.CallProgress;
import dev.skald.core.call.outgoing.Outgoing;
import dev.skald.core.call.outgoing.Repeats;
import dev.skald.core.call.outgoing.SavedRequest;
import dev.skald.core.port.NotSentException;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What an action sees of its {@link CodeAttempt}. It lets any look-ups through, and one {@link
 * Effect}. Any thread may use it.
 */
final class AttemptHandle implements Attempt {
  static final String NOTHING_FOLLOWS =
      "Nothing may follow attempt.then: return its stage as it is, and do the rest in the successor";

  private static final String SKIPPED =
      "%s, since this attempt has skipped an effect that an earlier one began. Ask for it in every attempt: look up in one action, and hand over to one that always makes it";

  private static final String NEVER_BUILT =
      "An action has one effect, and its request was never built, so no other was sent in its place. Recover from a failed login inside the stage that attempt.http is given";

  private final CodeAttempt flight;
  private final Deliveries deliveries;
  private final Effect effect;
  private final int number;
  private final String trace;

  /** Whether all that it asks for is a look-up. */
  private final boolean onlyReads;

  /** A call that was made as a read has no undo, so no effect may follow. */
  private final boolean mayHandOver;

  private final StageOrigin.Family stages = new StageOrigin.Family();

  /** Its trail has the effect from the moment that this attempt asks for it. */
  private Repeats repeats;

  private boolean opened;
  private boolean closed;

  /** The stage of the effect's latest send. */
  private @Nullable ActionStage<?> effectStage;

  /** That of the stage which the action has returned, if it derives from one of the attempt's. */
  private @Nullable StageOrigin result;

  /** Whether the action has said that it can have no effect but that one. */
  private boolean effectIsAll;

  /** Whether the action has failed with {@link NotSent}, which speaks for any client of its own. */
  private boolean saidNotSent;

  private boolean askedLookUp;

  private boolean lookUpFailed;

  /** Whether a look-up has had an answer that could show an earlier attempt's effect. */
  private boolean found;

  /** The action to which the call is handed over if the attempt ends well. */
  private @Nullable Action<?, ?> next;

  /** That of the stage which {@link #then} has returned. */
  private @Nullable StageOrigin handOver;

  /** Why something was not let through. Nothing later is, and the attempt fails even if caught. */
  private @Nullable Exception objection;

  AttemptHandle(CodeAttempt flight, Deliveries deliveries, Call call) {
    this.flight = flight;
    this.deliveries = deliveries;
    repeats = flight.repeats();
    effect = new Effect(flight.earlierInDoubt(), flight.onlyLoginsFailed);
    number = call.stats().attempts();
    trace = call.trace();
    onlyReads = flight.onlyReads;
    mayHandOver = !call.onlyReads();
  }

  /** Lets the action begin, now that the call's mark is durable. */
  synchronized void open() throws NotSentException {
    requireInTime();
    opened = true;
  }

  synchronized boolean opened() {
    return opened;
  }

  /** The action has returned that stage. Any but its effect's may involve a client of its own. */
  @SuppressWarnings("ReferenceEquality")
  synchronized void returned(CompletionStage<?> stage) {
    effectIsAll |= stage == effectStage;
    result = stage instanceof ActionStage<?> own ? own.origin() : null;
  }

  /** The action's stage has failed. */
  synchronized void failed(@Nullable Throwable cause) {
    saidNotSent = !closed && cause instanceof NotSent said && said.isBelieved();
  }

  /** The attempt has ended, so nothing more of it may begin. */
  synchronized void close() {
    closed = true;
  }

  /** The effect is about to leave, unless this throws. */
  synchronized void leave() throws NotSentException {
    requireInTime();
    effect.left();
  }

  private void requireInTime() throws NotSentException {
    if (closed || flight.tooLate()) {
      throw InFlightCall.heldUp();
    }
  }

  /** The action's stage has completed normally. This objects unless its effect agrees. */
  synchronized void gaveResult(boolean ofUndo) {
    if (next != null || closed || objection != null) {
      return;
    }
    if (effect.state() == EffectState.NONE) {
      if (repeats.progress().effects() > 0 && !found) {
        objection = failure(SKIPPED.formatted("The action's result is not accepted"));
      }
    } else if (!effect.allowsResult(ofUndo)) {
      objection =
          effect.retryFor(
              "The action returned a result, but its request or blocking call has not succeeded. Wait for it, and pass attempt.http a reader to accept an answer such as 404");
    } else if (!ofUndo
        && effect.stands()
        && requireNonNull(effectStage).origin().mayBeReplacedIn(result)) {
      objection =
          effect.retryFor(
              "The action's result may come of a stage that it ended before the answer, as by a time-out. Chain to the stage of attempt.http or attempt.blocking itself, with no Async method, and give the step a time limit");
    }
  }

  /** The failure with which the attempt ends, whatever its action gave, or null. */
  synchronized @Nullable Exception objection() {
    if (objection == null
        && handOver != null
        && effect.stands()
        && !handOver.follows(requireNonNull(effectStage).origin())) {
      return effect.retryFor(
          "An action whose effect has been applied hands over by returning attempt.then from thenCompose on that effect's stage. A stage that was timed out, an Async or Either stage, allOf and a future that the attempt did not give may have given up on the effect. Chain to the stage of attempt.http or attempt.blocking itself, and wait for anything else before the effect, or in the successor");
    }
    return objection;
  }

  synchronized @Nullable Action<?, ?> next() {
    return next;
  }

  synchronized boolean sentNothing() {
    return !opened
        || ((effectIsAll || saidNotSent) && effect.neverLeft())
        || (saidNotSent && effect.state() == EffectState.NONE);
  }

  /** Whether a look-up has failed, and the action has not asked for its effect. */
  synchronized boolean stoppedAtLookUp() {
    return lookUpFailed && effect.state() == EffectState.NONE;
  }

  synchronized boolean mayBeLetIn() {
    return effect.mayBeLetIn();
  }

  synchronized boolean effectStands() {
    return effect.stands();
  }

  synchronized @Nullable String against(Refusal refusal) {
    return effect.against(refusal);
  }

  @Override
  public synchronized String idempotencyKey() {
    return repeats.actionKey();
  }

  @Override
  public Instant now() {
    return Instant.ofEpochMilli(flight.loop.wallMillis());
  }

  @Override
  public int number() {
    return number;
  }

  @Override
  public Http.Request asSent(Http.Request request) {
    return isLookUp(request) ? unsaved(request) : repeats().preview(request, false);
  }

  private boolean isLookUp(Http.Request request) {
    return onlyReads || Outgoing.changesNothing(request);
  }

  private synchronized Repeats repeats() {
    return repeats;
  }

  /** A request that changes nothing, as it is sent. */
  private Http.Request unsaved(Http.Request request) {
    return Outgoing.traced(Outgoing.encoded(request), trace);
  }

  @Override
  public CompletionStage<Http.Response> fetch(Http.Request request) {
    return lookUp(request, answer -> answer);
  }

  @Override
  public <T> CompletionStage<T> fetch(Callable<T> work) {
    beginLookUp();
    return watchLookUp(flight.beginBlocking(work), result -> result);
  }

  private <T> CompletionStage<T> lookUp(Http.Request request, Reader<T> reader) {
    beginLookUp();
    return watchLookUp(flight.fetch(unsaved(request)), reader::read);
  }

  private synchronized void beginLookUp() {
    requireOpen();
    askedLookUp = true;
  }

  @Override
  public CompletionStage<Http.Response> http(Http.Request request) {
    return http(request, answer -> answer, false);
  }

  @Override
  public <T> CompletionStage<T> http(Http.Request request, Reader<T> reader) {
    return http(request, reader, true);
  }

  private <T> CompletionStage<T> http(Http.Request request, Reader<T> reader, boolean ownReader) {
    if (isLookUp(request)) {
      return lookUp(request, reader);
    }
    SavedRequest fresh = repeats().describe(request, false);
    return askForEffect(
        fresh.summary(), true, () -> watchRequest(send(request, fresh), reader, ownReader));
  }

  @Override
  public <T> CompletionStage<T> http(CompletionStage<Http.Request> request, Reader<T> reader) {
    if (onlyReads) {
      return request.thenCompose(ready -> lookUp(ready, reader));
    }
    synchronized (this) {
      effectIsAll = true;
    }
    return askForEffect(
        "a request", true, () -> watchRequest(request.thenCompose(this::send), reader, true));
  }

  private CompletionStage<Http.Response> send(Http.Request request) {
    return send(request, repeats().describe(request, false));
  }

  private CompletionStage<Http.Response> send(Http.Request request, SavedRequest fresh) {
    SavedRequest saved;
    synchronized (this) {
      if (repeats.progress().request() != null && !effect.mayBeLetIn()) {
        repeats = repeats.with(repeats.turnedAway(flight.requestsInDoubt()));
      }
      try {
        saved = repeats.admit(fresh, askedLookUp, effect.earlierInDoubt());
      } catch (Failure barred) {
        throw object(barred);
      }
      repeats = repeats.with(repeats.progress().sending(List.of(saved)));
    }
    return flight.sendOnceSaved(saved, Outgoing.traced(saved.rebuild(request, fresh), trace));
  }

  @Override
  public <T> CompletionStage<T> blocking(Callable<T> work) {
    return blocking(work, false);
  }

  @Override
  public <T> CompletionStage<T> blockingUnderKey(KeyedWork<T> work) {
    String key = idempotencyKey();
    return blocking(() -> work.call(key), true);
  }

  private <T> CompletionStage<T> blocking(Callable<T> work, boolean underKey) {
    return onlyReads
        ? fetch(work)
        : askForEffect("a blocking call", false, () -> block(work, underKey));
  }

  private <T> CompletionStage<T> block(Callable<T> work, boolean underKey) {
    synchronized (this) {
      try {
        repeats.admitBlocking(underKey, askedLookUp);
      } catch (Failure barred) {
        throw object(barred);
      }
      repeats = repeats.with(repeats.progress().blocking(BlockingWork.ONE));
    }
    return watchEffect(
        flight.blockOnceSaved(work),
        result -> result,
        (result, thrown) -> EffectState.ofBlockingCall(thrown));
  }

  /**
   * Only a request that has failed may be asked for again, and {@link #send} compares the two. Any
   * other second effect gets a failed stage, so that the action can still wait for its first. A
   * request that was never built leaves nothing to compare, so only the next attempt may ask again.
   */
  private <T> CompletionStage<T> askForEffect(
      String summary, boolean isRequest, Supplier<CompletionStage<T>> begin) {
    synchronized (this) {
      requireOpen();
      EffectState state = effect.state();
      if (state != EffectState.NONE && !(isRequest && state.mayBeSentAgain())) {
        return CompletableFuture.failedFuture(object(failure(repeats.secondEffect(summary))));
      } else if (state != EffectState.NONE && repeats.progress().effects() == 0) {
        return CompletableFuture.failedFuture(object(effect.retryFor(NEVER_BUILT)));
      }
      effect.asked();
    }
    return begin.get();
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public synchronized <T> CompletionStage<T> harmless(CompletionStage<T> stage) {
    if (stage == effectStage) {
      effect.declareHarmless();
    } else if (!(stage instanceof ActionStage<?> given && given.isLookUp)) {
      throw object(
          failure(
              "attempt.harmless takes the very stage that attempt.http or attempt.blocking has returned"));
    }
    return stage;
  }

  @Override
  public synchronized <R> CompletionStage<R> then(Action<?, R> successor) {
    requireNonNull(successor, "successor");
    requireOpen();
    CallProgress progress = repeats.progress();
    boolean asked = effect.state() != EffectState.NONE;
    if (!mayHandOver) {
      throw object(
          failure("An ExternalRead can't hand over. Make all its look-ups in one attempt"));
    } else if (!asked && progress.hasEffect()) {
      throw object(failure(SKIPPED.formatted("The action can't hand over")));
    } else if (progress.blocked() && progress.request() != null) {
      throw object(
          failure(
              "The action can't hand over, since an earlier release may have begun more of it than this request. Look that up, finish or undo the call by hand, and resolve it"));
    } else if (asked && !effect.isSettled()) {
      throw object(
          effect.retryFor(
              "An action can't hand over until its effect is settled. Its reader or blocking code must return, or throw a Refusal: Refusal.keyChecked if it may have been applied"));
    }
    next = successor;
    handOver = new StageOrigin(stages, null);
    ActionStage<R> stage = new ActionStage<>(handOver, false);
    stage.deliver(null, null);
    return stage;
  }

  /** It throws at once, or an action that tries again at each failure would never stop. */
  private void requireOpen() {
    if (closed || flight.timeIsUp()) {
      throw new IllegalStateException("The attempt has ended, so nothing more of it may begin");
    } else if (objection != null) {
      throw new IllegalStateException(objection.getMessage());
    } else if (next != null) {
      throw object(failure(NOTHING_FOLLOWS));
    }
  }

  private IllegalStateException object(Exception reason) {
    objection = objection != null ? objection : reason;
    return new IllegalStateException(reason.getMessage());
  }

  /** An objection that only a change to the action, or an operator, can mend. */
  private static Failure failure(String reason) {
    return new Failure(ResultCode.FAILED, reason);
  }

  /** Says what became of an effect that has left. {@code answer} is null if it had none. */
  private interface Judge<A> {
    EffectState judge(@Nullable A answer, @Nullable Throwable thrown);
  }

  private <A, T> CompletionStage<T> watchLookUp(
      CompletionStage<A> source, Deliveries.Reader<A, T> reader) {
    return deliveries.relay(
        source, reader, this::lookUpEnded, new ActionStage<>(new StageOrigin(stages, null), true));
  }

  private synchronized void lookUpEnded(@Nullable Object answer, @Nullable Throwable thrown) {
    boolean heard =
        answer instanceof Http.Response response
            ? EffectState.maySucceed(response.status())
            : thrown == null;
    found |= heard;
    lookUpFailed |= !heard || thrown != null;
  }

  private <T> CompletionStage<T> watchRequest(
      CompletionStage<Http.Response> source, Reader<T> reader, boolean ownReader) {
    return watchEffect(
        source,
        reader::read,
        (answer, thrown) -> {
          if (answer != null) {
            return EffectState.ofAnswer(answer.status(), thrown, ownReader);
          }
          return thrown instanceof NotSentException ? EffectState.UNSENT : EffectState.UNKNOWN;
        });
  }

  private <A, T> CompletionStage<T> watchEffect(
      CompletionStage<A> source, Deliveries.Reader<A, T> reader, Judge<A> judge) {
    ActionStage<T> stage = new ActionStage<>(new StageOrigin(stages, null), false);
    synchronized (this) {
      effectStage = stage;
    }
    return deliveries.relay(
        source,
        reader,
        (answer, thrown) -> {
          // An action that has ended the stage itself, as by orTimeout, will not hear of this.
          EffectState end = stage.isDone() ? EffectState.UNKNOWN : judge.judge(answer, thrown);
          boolean byStatus = thrown == null && end != EffectState.APPLIED;
          effectEnded(
              end,
              byStatus && answer instanceof Http.Response response
                  ? response.retryLater()
                  : thrown);
        },
        stage);
  }

  private synchronized void effectEnded(EffectState end, @Nullable Throwable cause) {
    effect.ended(effect.state() == EffectState.ASKED ? EffectState.UNSENT : end, cause);
  }
}
