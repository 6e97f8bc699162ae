package dev.skald.core.call;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Action;
import dev.skald.api.Http;
import dev.skald.api.Refusal;
import dev.skald.api.RetryLater;
import dev.skald.core.call.outgoing.BlockingWork;
import dev.skald.core.call.outgoing.Requests;
import dev.skald.core.call.outgoing.SavedRequest;
import dev.skald.core.call.outgoing.Successor;
import dev.skald.core.call.outgoing.Trail;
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
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An attempt that runs an action's own code, which may send any requests, block and hand over. */
final class CodeAttempt extends InFlightCall {
  private final Environment env;
  private final Consumer<Calls.Task> inNextTurn;
  private final Requests requests = newRequests();
  private final BodyBudget.Share share = throttle.bodies.open();
  private final AttemptHandle attempt;

  /** The requests that were saved by the mark. Any other must wait for a commit of its own. */
  private final List<SavedRequest> savedAtMark = requests.saved();

  /** What the committed call says of the action's blocking work. */
  private volatile BlockingWork blockingSaved;

  /** For each request that waits for such a commit, oldest first, what would save it again. */
  private final ArrayDeque<Runnable> unsaved = new ArrayDeque<>(0);

  /** Set as it begins. */
  private volatile FatalWork.@Nullable Sequel sequel;

  private boolean orphaned;

  /** Whether it has added this node to the call's {@link Trail#runners}. */
  private boolean isRunner;

  private final OpenWork open = new OpenWork();

  /** The action's continuations that are waiting for a turn. */
  private final AtomicInteger awaitingTurn = new AtomicInteger();

  private @Nullable Object value;

  /** Ends the attempt on the loop. Any thread may set it, by completing the action's stage. */
  private volatile @Nullable Runnable completion;

  CodeAttempt(Home home, Throttle.Choice choice, ActionCode code, long now, long keyMillisLeft) {
    super(home, choice, code, now, keyMillisLeft);
    env = home.context().env;
    inNextTurn = home.inNextTurn();
    attempt = new AttemptHandle(this, requests, code.call());
    blockingSaved = trail().work();
  }

  @Override
  Trail marked(Trail trail) {
    isRunner = true;
    return trail.runBy(env.node());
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
    // This is not the blocking work of the action, which a later attempt would have to repeat.
    return beginBlocking(timed).thenCompose(stage -> stage);
  }

  private CompletionStage<?> open() throws Failure {
    try {
      attempt.open();
    } catch (NotSentException late) {
      return CompletableFuture.failedFuture(late);
    }
    CompletionStage<?> stage;
    attempt.enter();
    try {
      stage = runAction();
    } finally {
      attempt.leave();
    }
    attempt.returned(stage);
    return stage;
  }

  private CompletionStage<?> runAction() throws Failure {
    try {
      return code.run(action(), attempt);
    } catch (RetryLater later) {
      return CompletableFuture.failedFuture(later);
    }
  }

  /** Sends a request that changes nothing, at once. Any thread may call it. */
  CompletionStage<Http.Response> fetch(Http.Request outgoing) {
    return http(outgoing, timeLeft(), deadline());
  }

  /** Begins blocking work once the row says so, since no later attempt may hand over without it. */
  <T> CompletionStage<T> block(Callable<T> work) {
    if (isBlockingSaved()) {
      return beginBlocking(work);
    }
    CompletableFuture<CompletionStage<T>> begun = new CompletableFuture<>();
    loop.execute(() -> awaitTurn(() -> saveAndBlock(work, begun)));
    return begun.thenCompose(result -> result);
  }

  private boolean isBlockingSaved() {
    return blockingSaved.covers(requests.work());
  }

  private <T> void saveAndBlock(Callable<T> work, CompletableFuture<CompletionStage<T>> begun) {
    if (ended()) {
      begun.complete(CompletableFuture.failedStage(heldUp()));
      return;
    } else if (isBlockingSaved()) { // It has been declared harmless meanwhile.
      begun.complete(beginBlocking(work));
      return;
    }
    Trail blocking = trail().blocking(requests.work());
    save(
        blocking,
        () -> saveAndBlock(work, begun),
        () -> {
          blockingSaved = blocking.work();
          begun.complete(ended() ? CompletableFuture.failedStage(heldUp()) : beginBlocking(work));
        });
  }

  private <T> CompletionStage<T> beginBlocking(Callable<T> work) {
    Callable<T> watched = open.thread(requireNonNull(sequel).blocking(work, loop));
    Callable<T> counted = env.lingering().counted(code.call().idempotencyKey(), watched);
    return open.stage(loop.blocking(code.service(), counted, timeLeft()));
  }

  private CompletionStage<Http.Response> http(Http.Request outgoing, long millis, long sendBy) {
    return open.stage(loop.http(code.service(), outgoing, millis, sendBy));
  }

  /**
   * Sends a request once all that {@link Requests} has saved is durable. Any thread may call it.
   */
  CompletionStage<Http.Response> sendOnceSaved(Http.Request outgoing) {
    charge(outgoing);
    CompletableFuture<CompletionStage<Http.Response>> sent = new CompletableFuture<>();
    loop.execute(() -> awaitTurn(() -> saveAndSend(outgoing, sent)));
    return sent.thenCompose(answer -> answer);
  }

  @SuppressWarnings("ReferenceEquality") // Requests makes a new list for each change.
  private void saveAndSend(
      Http.Request outgoing, CompletableFuture<CompletionStage<Http.Response>> sent) {
    long savedAt = loop.millis();
    Supplier<CompletionStage<Http.Response>> sender =
        () ->
            ended() || isHoldUp(loop.millis() - savedAt)
                ? CompletableFuture.failedStage(heldUp())
                : http(outgoing, timeLeft(), sendBy());
    List<SavedRequest> saved = requests.saved();
    if (ended() || saved == savedAtMark) {
      sent.complete(sender.get());
      return;
    }
    save(
        trail().sending(saved),
        () -> saveAndSend(outgoing, sent),
        () -> sent.complete(sender.get()));
  }

  /** Runs {@code then} once the trail is durable, or {@code again} if its batch is dropped. */
  private void save(Trail trail, Runnable again, Runnable then) {
    note(trail);
    calls().save(slot(), call());
    unsaved.add(again);
    home()
        .context()
        .afterCommit(
            () -> {
              unsaved.remove();
              then.run();
            });
  }

  /** Runs what the action has chained to a stage, which is its code too and may hang as well. */
  void continueInTurn(UserCode.Code<Boolean> continuations) {
    awaitTurn(
        () -> {
          try {
            hear(() -> requireNonNull(sequel).run(continuations));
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

  private void charge(Http.Request outgoing) {
    share.add(outgoing.body() instanceof byte[] body ? body.length : 0);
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
    attempt.stageEnded();
    if (thrown == null) {
      // Now, since an answer that comes before the loop gets to the result is no part of it.
      attempt.gaveResult(code.call().purpose() == Call.Purpose.UNDO);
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
    if (trail().blocked()) { // Off the loop, work may be saved before it is declared harmless.
      note(trail().blocking(requests.work()));
    }
    if (isRunner && !open.anyThread()) {
      isRunner = false;
      note(trail().finishedBy(env.node()));
    }
    return super.ending();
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
        Successor.Earlier.after(trail().successor(), requests.anyStands(), format());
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
    unsaved.forEach(this::awaitTurn);
    unsaved.clear();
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
    return requests.objection();
  }

  @Override
  boolean sentNothing() {
    return attempt.sentNothing();
  }

  @Override
  boolean leftInDoubt() {
    return attempt.leftInDoubt();
  }

  @Override
  boolean metOverload() {
    return attempt.metOverload();
  }

  @Override
  @Nullable String againstRefusal(boolean inDoubt) {
    return requests.againstRefusal(inDoubt, attempt.unread());
  }
}
