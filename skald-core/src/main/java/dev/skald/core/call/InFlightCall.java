package dev.skald.core.call;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Action;
import dev.skald.api.Refusal;
import dev.skald.api.Retry;
import dev.skald.api.RetryLater;
import dev.skald.core.call.outgoing.CallProgress;
import dev.skald.core.call.outgoing.Repeats;
import dev.skald.core.call.outgoing.SavedRequest;
import dev.skald.core.call.outgoing.Successor;
import dev.skald.core.call.pacing.BodyBudget;
import dev.skald.core.context.Context;
import dev.skald.core.port.Loop;
import dev.skald.core.port.NotSentException;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.UserCode;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a call. It is {@linkplain #prepare prepared} in the batch that marks the call as
 * possibly made, and {@linkplain #launch launched} once that batch has committed.
 */
abstract sealed class InFlightCall permits HttpAttempt, CodeAttempt, PassedAttempt {
  /** The HTTP client times out first, since only it can tell whether a request left. */
  static final long DEADLINE_GRACE_MILLIS = 100;

  private static final long USUAL_TIMEOUT_MILLIS = Retry.DEFAULT.timeout().toMillis();

  private static final String SEVERAL_EFFECTS =
      "An earlier release saved several effects of this action, and an action now has one, so it is not repeated. Look up every key and any blocking work, finish or undo the call by hand, and resolve it";

  /** The leader that records the attempt. Any thread may use {@code inNextTurn}. */
  record Home(Context context, Consumer<InFlightCall> onEnd, Consumer<Calls.Task> inNextTurn) {}

  final Throttle throttle;
  final Window window;
  final long markedAt;

  /** The call's weight when it was chosen. */
  final int weight;

  /** Whether it is the first attempt. */
  final boolean untried;

  final Loop loop;
  final ActionCode code;

  /** Where its request has gone, as its throttle counts it. */
  Addresses.@Nullable Address address;

  /** The least wait before the next attempt, if that address had no room. */
  long restMillis;

  /** The chance of failing for which a retry was charged as it began. */
  double risk;

  /** For how long anyone wants its answer. */
  private long wantedMillis = Long.MAX_VALUE;

  /** Whether it failed only by outlasting that, which says nothing of its service. */
  boolean cutShort;

  /** Its place in its leader's list. */
  int index;

  /** Tells its code's runs from others. */
  final byte[] input;

  /**
   * The same for {@link #conclude}, whose deaths the commit of {@link #prepare} must not clear. The
   * attempt waits for those before it begins, so as not to fail once it has had its effect.
   */
  private final byte[] answerInput;

  /** The call's state before this attempt. */
  final CallState before;

  /** What earlier attempts may have sent. */
  final List<SavedRequest> earlierRequests;

  /** Whether a lost cluster may have run the action. */
  final boolean restored;

  /** On the loop's clock, when the service may forget the key. Nothing may leave after that. */
  private final long keyEndsAt;

  private Home home;
  private ServiceQueue calls;
  private Slot slot;
  private Call call;
  private Retry policy;
  private @Nullable Action<Object, Object> action;
  private volatile long deadline = Long.MAX_VALUE;
  private long launchedAt;
  private boolean ended;
  private boolean timedOut;

  /** Whether the loop is in this attempt's code. It stays set if that is abandoned. */
  volatile boolean inItsCode;

  /** Whether another attempt at its service has hung, as this one's code may do too. */
  boolean mayHang;

  /** Whether its action is a read, as the call's first or as a successor. */
  final boolean onlyReads;

  private @Nullable Throwable error;

  /** {@code code} is for the chosen call, with its mark. */
  InFlightCall(Home home, Throttle.Choice choice, ActionCode code, long now, long keyMillisLeft) {
    this.code = code;
    call = code.call();
    this.home = home;
    loop = home.context.loop;
    throttle = choice.throttle();
    calls = throttle.calls;
    onlyReads = calls.runsRead(call);
    slot = choice.slot();
    window = choice.window();
    weight = choice.call().weight();
    before = CallState.of(choice.call().stats());
    earlierRequests = choice.call().stats().progress().requests();
    restored = home.context.restores.doubts(call.epoch()) && !call.onlyReads();
    untried = choice.queue().holdsOnlyUntried();
    input =
        UserCode.inputOf(
            code.undoes() ? "undo of " + code.name() : code.name(), code.body(), call.result());
    answerInput = UserCode.inputOf("answer", input);
    markedAt = now;
    keyEndsAt = now + keyMillisLeft;
    policy = calls.usualPolicy();
  }

  /** Does what the action can do without effects. It runs as the application's code. */
  void plan(Action<Object, Object> decoded) throws Failure {}

  /** The address of its request, if that is known once it has been prepared. */
  @Nullable String target() {
    return null;
  }

  /** The trail that must be durable before the attempt begins. */
  abstract CallProgress marked(CallProgress progress);

  /** Lets the attempt have its effects. It must see to its own {@link #end}. */
  abstract void begin();

  /**
   * What an attempt that ended with no error has come to. It runs as the application's code, and
   * again if its batch is dropped.
   */
  abstract Ending conclude() throws Failure;

  /** Lets nothing more of it begin, and has the node remember what is still going on. */
  abstract void close();

  abstract BodyBudget.Share share();

  /** Whether anything that the attempt began is known to be going on, even after its end. */
  abstract boolean hasOpenWork();

  /** The failure with which it ends, whatever its action gave, or null. */
  @Nullable Exception objection() {
    return null;
  }

  /** Whether it is certain that nothing of it has reached the service. */
  abstract boolean sentNothing();

  /** False if the service has turned away whatever has reached it. */
  abstract boolean mayBeLetIn();

  abstract boolean metOverload();

  /** Why that refusal does not show that the action has had no effect, or null if it does. */
  abstract @Nullable String against(Refusal refusal);

  /** Whether an earlier attempt, under any leader, may have been applied. */
  final boolean earlierInDoubt() {
    return before == CallState.IN_DOUBT;
  }

  /**
   * Those of the {@link #earlierRequests} that may have been applied, here or in a lost cluster.
   */
  final List<SavedRequest> requestsInDoubt() {
    return earlierInDoubt() || restored ? earlierRequests : List.of();
  }

  /** The call as it is saved now. */
  Call call() {
    return call;
  }

  Slot slot() {
    return slot;
  }

  ServiceQueue calls() {
    return calls;
  }

  Home home() {
    return home;
  }

  boolean launched() {
    return deadline != Long.MAX_VALUE;
  }

  long launchedAt() {
    return launchedAt;
  }

  long deadline() {
    return deadline;
  }

  boolean ended() {
    return ended;
  }

  Retry policy() {
    return policy;
  }

  Action<Object, Object> action() {
    return requireNonNull(action);
  }

  /** What holds this attempt to the rules for repeats. */
  final Repeats repeats() {
    return new Repeats(code.call().stats().progress(), calls.keys(), code.key(), restored);
  }

  /** Runs the part of the action that has no effects. A failure is kept until the launch. */
  void prepare() {
    try {
      home.context.user.checkWait(call.owner(), answerInput);
      home.context.user.runFirmly(call.owner(), input, this::decode);
    } catch (Failure failure) {
      error = failure;
    }
    if (action == null) {
      // None of the action could run, so this counts towards no limit, and its own is unknown.
      policy = policy.withMaxAttempts(0);
      takeBackCount();
    } else if (call.stats().failures() >= call.stats().attempts()) {
      noteLeftOpen(); // An uncounted attempt's failure could pass for the end of this one.
    }
    note(marked(progress()));
  }

  /**
   * In place of {@link #prepare} and {@link #launch}. It learns only how to go on from a failure.
   */
  final void wasLaunchedElsewhere() {
    launchedAt = deadline = markedAt;
    try {
      home.context.user.runFirmly(call.owner(), input, this::decode);
    } catch (Failure unreadable) {
      policy = policy.withMaxAttempts(0);
    }
  }

  /** Whether its end can be recorded by the next leader, as a {@link PassedAttempt}. */
  final boolean canBePassedOn() {
    return this instanceof HttpAttempt
        && slot.row == null
        && !earlierInDoubt()
        && earlierRequests.isEmpty()
        && !restored;
  }

  private Action<Object, Object> decode() throws Failure {
    if (progress().effects() > 1) {
      throw new Failure(ResultCode.FAILED, SEVERAL_EFFECTS);
    }
    Action<Object, Object> decoded = code.decode();
    policy = requireNonNull(decoded.retry(policy));
    action = decoded;
    try {
      plan(decoded);
    } catch (RetryLater later) {
      error = later;
    }
    return decoded;
  }

  CallProgress progress() {
    return call.stats().progress();
  }

  void note(CallProgress progress) {
    call = call.with(call.stats().with(progress));
  }

  void takeBackCount() {
    call = call.with(call.stats().notBegun());
    if (call.stats().attempts() > call.stats().failures()) {
      noteLeftOpen(); // Its failure would make up for an attempt whose end nobody saw.
    }
  }

  /** Tells later leaders that something may still be sent. */
  private void noteLeftOpen() {
    call = call.with(call.stats().withLeftOpen());
  }

  /** It has been prepared, and will not be launched. */
  void discard() {
    share().close(false);
  }

  /** Makes the call. Its mark must have been committed. */
  void launch() {
    if (ended) {
      return;
    }
    launchedAt = loop.millis();
    throttle.launched(this);
    deadline = launchedAt + timeout() + DEADLINE_GRACE_MILLIS;
    if (error != null) {
      end(error);
    } else if (isHoldUp(launchedAt - markedAt) || launchedAt > sendBy()) {
      takeBackCount();
      end(heldUp());
    } else if (throttle.permits != null && !throttle.permits.depart(this)) {
      takeBackCount();
      end(new NotSentException("its permit ran out before the call could be made", null));
    } else {
      inItsCode = true;
      begin();
      inItsCode = false;
    }
  }

  /** The last moment at which a change may leave. */
  long sendBy() {
    return Math.min(Math.min(keyEndsAt, deadline), markedAt + sendingMillis(policy));
  }

  /** For how long after its mark an attempt may send. A later leader counts on this. */
  static long sendingMillis(Retry policy) {
    return Math.max(policy.timeout().toMillis(), USUAL_TIMEOUT_MILLIS) + DEADLINE_GRACE_MILLIS;
  }

  /** After a long pause another leader may have settled this call, and the service forgotten it. */
  static boolean isHoldUp(long millis) {
    return millis > USUAL_TIMEOUT_MILLIS;
  }

  static NotSentException heldUp() {
    return new NotSentException("the node was held up before it could make the call", null);
  }

  /** Its leader has started over, so whatever waited for the dropped batch is done again. */
  void moveTo(Home next, ServiceQueue queue, Slot kept) {
    home = next;
    calls = queue;
    slot = kept;
    if (ended) {
      next.onEnd.accept(this);
    } else if (!launched()) {
      next.context.afterCommit(this::launch);
    }
  }

  /** Its leader has ended, so nothing more of it may begin. */
  void orphan() {
    close();
    ended |= !launched();
  }

  /** Whether an attempt that has lost its leader is over. */
  boolean orphanIsOver(long now) {
    return !hasOpenWork() && (ended || now > deadline);
  }

  void checkDeadline(long now) {
    if (now > deadline && !ended) {
      timedOut = true;
      end(new RetryLater("no answer within " + timeout() + " ms", Duration.ZERO));
    }
  }

  /** Only the first call counts. */
  void end(@Nullable Throwable thrown) {
    if (!ended) {
      ended = true;
      close();
      share().close(!sentNothing());
      error = thrown;
      home.onEnd.accept(this);
    }
  }

  Ending ending() {
    Throwable objection = objection();
    Throwable cause = objection != null ? objection : Ending.unwrap(error);
    try {
      return cause != null ? failure(cause) : hear(answerInput, this::conclude);
    } catch (Failure failure) {
      return failure(failure);
    }
  }

  /**
   * Runs the code that takes in an answer. A quarantine for the owner's other code does not bar
   * that, or the answer would be lost.
   */
  final <T> T hear(byte[] input, UserCode.Code<T> reading) throws Failure {
    UserCode user = home.context.user;
    inItsCode = true;
    try {
      T heard =
          mayHang
              ? user.runFirmly(call.owner(), input, reading)
              : user.finish(call.owner(), input, reading);
      inItsCode = false;
      return heard;
    } catch (Failure failure) {
      inItsCode = false;
      throw failure;
    }
  }

  Ending failure(Throwable cause) {
    if (hasOpenWork()) {
      noteLeftOpen();
    }
    if (progress().request() != null && !mayBeLetIn()) {
      note(repeats().with(progress()).turnedAway(requestsInDoubt()));
    }
    if (cause instanceof Refusal refusal) {
      String doubt = doubtOf(refusal);
      // If it settles a call in doubt, its send was the only one under the key.
      boolean forEverySend = refusal.isKeyChecked() || (doubt == null && earlierInDoubt());
      return new Ending.Refused(Failure.shorten(refusal.getMessage()), forEverySend, doubt);
    }
    cutShort = loop.millis() - launchedAt >= wantedMillis;
    boolean overloaded = (timedOut || metOverload()) && !cutShort;
    boolean harmless = onlyReads || sentNothing();
    Ending.Failed failed = Ending.failed(cause, overloaded, !earlierInDoubt() && harmless);
    return earlierInDoubt() && !onlyReads && Ending.saysNotSent(cause)
        ? failed.afterDoubt()
        : failed;
  }

  /** Why that refusal does not settle the call, or null if nothing of the call can stand. */
  private @Nullable String doubtOf(Refusal refusal) {
    if (progress().earlierMayStand()) {
      return "an action before the hand-over may have been applied. " + Successor.FINISH_OR_UNDO;
    }
    return onlyReads ? null : against(refusal);
  }

  /** Before it is marked, cuts its time-out short, so that it soon frees its permit. */
  void wantFor(long millis) {
    wantedMillis = millis;
  }

  long timeout() {
    return Math.min(policy.timeout().toMillis(), wantedMillis);
  }
}
