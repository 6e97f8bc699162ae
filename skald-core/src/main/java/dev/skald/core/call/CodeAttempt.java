package dev.skald.core.call;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Action;
import dev.skald.api.Http;
import dev.skald.api.Refusal;
import dev.skald.api.RetryLater;
import dev.skald.core.call.outgoing.CallProgress;
import dev.skald.core.call.outgoing.SavedRequest;
import dev.skald.core.call.outgoing.Successor;
import dev.skald.core.call.pacing.BodyBudget;
import dev.skald.core.environment.Environment;
import dev.skald.core.port.Loop;
import dev.skald.core.port.NotSentException;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.FatalWork;
import dev.skald.core.usercode.SlowCode;
import dev.skald.core.usercode.UserCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An attempt that runs an action's own code, which may look up, have one effect and hand over. */
final class CodeAttempt extends InFlightCall {
  private final Environment env;
  private final Consumer<Calls.Task> inNextTurn;
  private final BodyBudget.Share share = throttle.bodies.open();
  private final Deliveries deliveries = new Deliveries(this);
  private final AttemptHandle attempt;

  private final FailedLogins failedLogins;

  /** Whether the call is one of those. */
  final boolean onlyLoginsFailed;

  /** Whether the committed call has the action's effect. */
  private boolean effectSaved = progress().hasEffect();

  /** While the effect waits for that commit, what would save it again. */
  private @Nullable Runnable unsaved;

  /** Set as it begins. */
  private volatile FatalWork.@Nullable Sequel sequel;

  private boolean orphaned;
  private boolean metFullAddress;

  /** Whether it has added this node to the call's {@link CallProgress#runners}. */
  private boolean isRunner;

  private final OpenWork open = new OpenWork();

  /** The action's continuations that are waiting for a turn. */
  private final AtomicInteger awaitingTurn = new AtomicInteger();

  private @Nullable Object value;

  /** Ends the attempt on the loop. Any thread may set it, by completing the action's stage. */
  private volatile @Nullable Runnable completion;

  CodeAttempt(
      Home home,
      Throttle.Choice choice,
      ActionCode code,
      long now,
      long keyMillisLeft,
      FailedLogins failedLogins) {
    super(home, choice, code, now, keyMillisLeft);
    this.failedLogins = failedLogins;
    onlyLoginsFailed = !restored && failedLogins.take(code.key(), choice.call().stats());
    env = home.context().env;
    inNextTurn = home.inNextTurn();
    attempt = new AttemptHandle(this, deliveries, code.call());
  }

  @Override
  CallProgress marked(CallProgress progress) {
    isRunner = true;
    return progress.runBy(env.node());
  }

  @Override
  void begin() {
    if (throttle.bodies.overdrawn()) {
      takeBackCount();
      end(new NotSentException("the shard's other calls hold too much memory", null));
      return;
    }
    try {
      Stages.onEnd(beginWhereFit(), this::endFromAnyThread);
    } catch (Refusal | Failure failure) {
      if (!attempt.opened()) {
        takeBackCount(); // Its code is paused or put off.
      }
      end(failure);
    }
  }

  /** An action that has been slow to return its stage is begun off the loop. */
  private CompletionStage<?> beginWhereFit() throws Refusal, Failure {
    Address owner = call().owner();
    CodeName name = code.codeName();
    sequel = home().context().user.sequelOf(owner, name, input);
    SlowCode slowCode = env.slowCode();
    if (!slowCode.isSlow(name, owner)) {
      return home().context().user.run(owner, name, input, this::open);
    }
    home().context().user.check(owner, name);
    home().context().counters.ranAside(name);
    Callable<CompletionStage<?>> timed =
        () -> {
          long began = loop.nanos();
          try {
            return open();
          } catch (RuntimeException thrown) {
            throw new Failure(ResultCode.FAILED, Failure.describe(thrown));
          } finally {
            slowCode.ran(name, owner, loop.nanos() - began);
          }
        };
    return beginBlocking(timed).thenCompose(stage -> stage);
  }

  private CompletionStage<?> open() throws Failure {
    try {
      attempt.open();
    } catch (NotSentException late) {
      return CompletableFuture.failedFuture(late);
    }
    try {
      CompletionStage<?> stage = code.run(action(), attempt);
      attempt.returned(stage);
      return stage;
    } catch (RetryLater later) {
      return CompletableFuture.failedFuture(later);
    }
  }

  /** Sends a request that changes nothing, at once. Any thread may call it. */
  CompletionStage<Http.Response> fetch(Http.Request outgoing) {
    return http(outgoing, timeLeft(), deadline());
  }

  /** Begins blocking work at once, with nothing saved. Any thread may call it. */
  <T> CompletionStage<T> beginBlocking(Callable<T> work) {
    String trace = code.call().trace();
    Callable<T> traced = trace.isEmpty() ? work : loop.inTrace(trace, work);
    Callable<T> watched = open.thread(requireNonNull(sequel).blocking(traced, loop));
    Callable<T> counted = env.lingering().counted(code.call().idempotencyKey(), watched);
    String lane = code.undoes() ? "undo of " + code.name() : code.name();
    return open.stage(loop.blocking(code.service(), lane, counted, timeLeft()));
  }

  private CompletionStage<Http.Response> http(Http.Request outgoing, long millis, long sendBy) {
    return open.stage(loop.http(code.service(), outgoing, millis, sendBy));
  }

  /** Sends the action's request once it is durable. Any thread may call it. */
  CompletionStage<Http.Response> sendOnceSaved(SavedRequest saved, Http.Request outgoing) {
    share.add(outgoing.body() instanceof byte[] body ? body.length : 0);
    return onceSaved(
        progress -> progress.sending(List.of(saved)),
        () -> {
          try {
            enter(Addresses.of(outgoing.uri()));
            attempt.leave();
          } catch (NotSentException late) {
            return CompletableFuture.failedStage(late);
          }
          return http(outgoing, timeLeft(), sendBy());
        });
  }

  /** Only now is its address known, so it fails as if it could not connect to one that is full. */
  private void enter(String target) throws NotSentException {
    long now = loop.millis();
    if (address == null) {
      Addresses.Address full = throttle.aim(this, target, now);
      if (full != null) {
        restMillis = full.waitMillis(now);
        metFullAddress = true;
        throw new NotSentException("its address has yet to answer earlier calls", null);
      }
      address = throttle.addresses.began(target, now);
    }
  }

  /** Makes the action's blocking call once the row says so. Any thread may call it. */
  <T> CompletionStage<T> blockOnceSaved(Callable<T> work) {
    Callable<T> leaving =
        () -> {
          attempt.leave();
          return work.call();
        };
    return onceSaved(
        progress -> progress.blocking(repeats().blockingWork()), () -> beginBlocking(leaving));
  }

  private <T> CompletionStage<T> onceSaved(
      UnaryOperator<CallProgress> saving, Supplier<CompletionStage<T>> begin) {
    CompletableFuture<Long> saved = new CompletableFuture<>();
    // This is chained first, so that the effect begins on the loop.
    CompletionStage<T> outcome =
        saved.thenCompose(
            savedAt ->
                ended() || isHoldUp(loop.millis() - savedAt)
                    ? CompletableFuture.failedStage(heldUp())
                    : begin.get());
    loop.execute(() -> awaitTurn(() -> save(saving, saved)));
    return outcome;
  }

  /** Once the effect is durable, completes {@code saved} with the time at which it was written. */
  private void save(UnaryOperator<CallProgress> saving, CompletableFuture<Long> saved) {
    long now = loop.millis();
    // A request that was not applied may be sent again with other credentials.
    if (ended()
        || (effectSaved && saving.apply(progress()).requests().equals(progress().requests()))) {
      saved.complete(now);
      return;
    }
    effectSaved = false;
    note(saving.apply(progress()));
    calls().save(slot(), call());
    unsaved = () -> save(saving, saved);
    home()
        .context()
        .afterCommit(
            () -> {
              unsaved = null;
              effectSaved = true;
              saved.complete(now);
            });
  }

  /** Runs what the action has chained to a stage, which is its code too and may hang as well. */
  void continueInTurn(UserCode.Code<Boolean> continuations) {
    awaitTurn(
        () -> {
          try {
            hear(input, () -> requireNonNull(sequel).run(continuations));
          } catch (Failure failure) {
            end(failure);
          }
          // They have usually completed the action's stage, which need not wait for the next round.
          Runnable task = completion;
          if (task != null) {
            task.run();
          }
        });
  }

  private void awaitTurn(Runnable task) {
    awaitingTurn.incrementAndGet();
    Runnable counted =
        () -> {
          awaitingTurn.decrementAndGet();
          task.run();
        };
    inNextTurn.accept(new Calls.Task(this, counted));
  }

  /** Any thread may call it. */
  boolean tooLate() {
    return loop.millis() > sendBy();
  }

  /** Any thread may call it. */
  boolean timeIsUp() {
    return loop.millis() >= deadline() - DEADLINE_GRACE_MILLIS;
  }

  private long timeLeft() {
    return Math.max(1, deadline() - DEADLINE_GRACE_MILLIS - loop.millis());
  }

  private void endFromAnyThread(@Nullable Object result, @Nullable Throwable thrown) {
    if (thrown == null) {
      // Now, since an answer that comes before the loop gets to the result is no part of it.
      attempt.gaveResult(code.call().purpose() == Call.Purpose.UNDO);
    } else {
      attempt.failed(Ending.unwrap(thrown));
    }
    Runnable task =
        () -> {
          value = result;
          end(thrown);
        };
    completion = task;
    loop.execute(task);
  }

  @Override
  Ending ending() {
    if (isRunner && !open.anyThread()) {
      isRunner = false;
      note(progress().finishedBy(env.node()));
    }
    if (metFullAddress && address == null) { // Waiting for its turn there was no attempt.
      metFullAddress = false;
      takeBackCount();
    }
    Ending ending = super.ending();
    if (ending instanceof Ending.Failed
        && !onlyReads
        && attempt.stoppedAtLookUp()
        && (onlyLoginsFailed || !earlierInDoubt())) {
      failedLogins.add(code.key(), call().stats());
    }
    return ending;
  }

  @Override
  Ending conclude() throws Failure {
    requireNonNull(sequel).acquit();
    Action<?, ?> next = attempt.next();
    if (next == null) {
      return new Ending.Applied(code.encodeResult(value));
    }
    if (value != null) {
      throw new Failure(ResultCode.FAILED, AttemptHandle.NOTHING_FOLLOWS);
    }
    Successor.Earlier earlier =
        Successor.Earlier.after(progress().successor(), attempt.effectStands());
    return new Ending.HandedOver(
        code.encodeSuccessor(next, earlier, env.catalog(), home().context().agreement()));
  }

  @Override
  void close() {
    attempt.close();
    if (hasOpenWork()) {
      // These are all that is kept, since blocking code may never return.
      OpenWork work = open;
      Loop clock = loop;
      long until = deadline();
      env.lingering().add(call().idempotencyKey(), () -> work.any(clock.millis(), until));
    }
  }

  @Override
  void moveTo(Home next, ServiceQueue queue, Slot kept) {
    super.moveTo(next, queue, kept);
    if (unsaved != null) {
      awaitTurn(unsaved);
      unsaved = null;
    }
  }

  @Override
  void orphan() {
    orphaned = true;
    super.orphan();
  }

  /** An orphan gets no more turns. */
  @Override
  boolean orphanIsOver(long now) {
    return super.orphanIsOver(now) || (orphaned && awaitingTurn.get() > 0 && !hasOpenWork());
  }

  @Override
  BodyBudget.Share share() {
    return share;
  }

  @Override
  boolean hasOpenWork() {
    return open.any(loop.millis(), deadline());
  }

  @Override
  @Nullable Exception objection() {
    return attempt.objection();
  }

  @Override
  boolean sentNothing() {
    return attempt.sentNothing();
  }

  @Override
  boolean mayBeLetIn() {
    return attempt.mayBeLetIn();
  }

  @Override
  boolean metOverload() {
    return deliveries.metOverload();
  }

  @Override
  @Nullable String against(Refusal refusal) {
    return attempt.against(refusal);
  }
}
