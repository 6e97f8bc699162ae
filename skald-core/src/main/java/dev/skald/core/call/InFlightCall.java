package dev.skald.core.call;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Action;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.KeyPolicy;
import dev.skald.api.Refusal;
import dev.skald.api.Retry;
import dev.skald.api.RetryLater;
import dev.skald.core.context.CodeName;
import dev.skald.core.context.Context;
import dev.skald.core.context.Environment;
import dev.skald.core.context.Failure;
import dev.skald.core.context.SlowCode;
import dev.skald.core.context.UserCode;
import dev.skald.core.model.Address;
import dev.skald.core.model.ServiceModel;
import dev.skald.core.port.Loop;
import dev.skald.core.port.NotSentException;
import dev.skald.core.request.ResultCode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a call. It is {@linkplain #prepare prepared} in the batch that marks the call as
 * possibly made, and {@linkplain #launch launched} once that batch has committed.
 */
final class InFlightCall {
  /** The HTTP client times out first, since only it can tell whether a request left. */
  private static final long DEADLINE_GRACE_MILLIS = 100;

  /** The leader that records the attempt. */
  record Home(Context context, ServiceQueue calls, Consumer<InFlightCall> onEnd) {}

  final Throttle throttle;
  final Window window;
  final long markedAt;

  /** The call's weight when it was chosen. */
  final int weight;

  /** Whether it is the first attempt. */
  final boolean untried;

  private final Loop loop;
  private final Environment env;
  private final Consumer<Calls.Task> inNextTurn;
  private final ActionCode code;
  private final Requests requests;
  private final BodyBudget bodies;
  private final BodyBudget.Share share;
  private final AttemptHandle attempt;

  /** Whether an earlier attempt, under any leader, may have been applied. */
  private final boolean earlierInDoubt;

  /** The requests that the mark's batch saves. Any other must wait for a commit of its own. */
  private List<SavedRequest> savedAtMark = List.of();

  /** Whether the committed row says that the action may have begun blocking work. */
  private volatile boolean blockingSaved;

  /** For each request that waits for such a commit, oldest first, what would save it again. */
  private final ArrayDeque<Runnable> unsaved = new ArrayDeque<>(0);

  private volatile Home home;
  private Slot slot;
  private Call call;
  private Retry policy;
  private @Nullable Action<Object, Object> action;

  /** The request of an {@link HttpAction}. */
  private Requests.@Nullable Asked request;

  /** On the loop's clock, when the service may forget the key. Nothing may leave after that. */
  private final long keyEndsAt;

  private volatile long deadline = Long.MAX_VALUE;
  private long launchedAt;
  private boolean ended;
  private boolean orphaned;

  /** Whether it has added this node to the call's {@link Trail#runners}. */
  private boolean isRunner;

  private final OpenWork open = new OpenWork();

  /** The action's continuations that are waiting for a turn. */
  private final AtomicInteger awaitingTurn = new AtomicInteger();

  private @Nullable Object value;
  private @Nullable Throwable error;

  /** Ends the attempt on the loop. Any thread may set it, by completing the action's stage. */
  private volatile @Nullable Runnable completion;

  InFlightCall(
      Home home,
      Throttle.Choice choice,
      Call marked,
      long keyMillisLeft,
      BodyBudget bodies,
      Consumer<Calls.Task> inNextTurn) {
    this.home = home;
    loop = home.context.loop;
    env = home.context.env;
    slot = choice.slot();
    this.inNextTurn = inNextTurn;
    throttle = choice.throttle();
    window = choice.window();
    weight = choice.call().weight();
    earlierInDoubt = choice.call().history().inDoubt();
    untried = choice.queue().holdsOnlyUntried();
    call = marked;
    code = new ActionCode(env.catalog(), throttle.service(), marked);
    markedAt = loop.millis();
    keyEndsAt = markedAt + keyMillisLeft;
    this.bodies = bodies;
    share = bodies.open();
    ServiceModel model = env.catalog().service(throttle.service());
    policy = model == null ? Retry.DEFAULT : model.service().retry();
    KeyPolicy keys = model == null ? KeyPolicy.DEFAULT : model.service().keys();
    requests =
        new Requests(
            code.key(),
            keys,
            marked.history().trail(),
            earlierInDoubt,
            home.context().restores.doubts(marked.epoch()));
    attempt = new AttemptHandle(this, requests, marked);
  }

  /** The call as its row has it now. */
  Call call() {
    return call;
  }

  Slot slot() {
    return slot;
  }

  Home home() {
    return home;
  }

  long launchedAt() {
    return launchedAt;
  }

  Retry policy() {
    return policy;
  }

  /** Runs the part of the action that has no effects. A failure is kept until the launch. */
  void prepare() {
    try {
      home.context.user.runFirmly(call.owner(), input(), this::decode);
    } catch (Failure failure) {
      error = failure;
    }
    if (action == null) {
      // None of the action could run, so this counts towards no limit, and its own is unknown.
      policy = policy.withMaxAttempts(0);
      takeBackCount();
    } else if (call.history().failures() >= call.history().attempts()) {
      noteLeftOpen(); // An uncounted attempt's failure could pass for the end of this one.
    }
    if (request != null) {
      charge(request.request());
      share.complete();
    } else {
      isRunner = true;
      note(trail().runBy(env.node()));
    }
    blockingSaved = trail().blocked();
    savedAtMark = requests.saved();
    note(trail().sending(savedAtMark));
  }

  private Trail trail() {
    return call.history().trail();
  }

  private void note(Trail trail) {
    call = call.with(call.history().with(trail));
  }

  /**
   * Continuations share it with {@link #prepare}, whose commit clears them. So they are not made to
   * wait, which would fail an attempt that has already had its effect.
   */
  private byte[] input() {
    return UserCode.inputOf(call.purpose() + " " + code.name(), code.body(), call.result());
  }

  private void takeBackCount() {
    call = call.with(call.history().notBegun());
    if (call.history().attempts() > call.history().failures()) {
      noteLeftOpen(); // Its failure would make up for an attempt whose end nobody saw.
    }
  }

  /** Tells later leaders that something may still be sent. */
  private void noteLeftOpen() {
    call = call.with(call.history().withLeftOpen());
  }

  private void charge(Http.Request outgoing) {
    share.add(outgoing.body() instanceof byte[] body ? body.length : 0);
  }

  /** It has been prepared, and will not be launched. */
  void discard() {
    share.close(false);
  }

  private Action<Object, Object> decode() throws Failure {
    Action<Object, Object> decoded = code.decode();
    policy = requireNonNull(decoded.retry(policy));
    action = decoded;
    if (decoded instanceof HttpAction<Object, Object> http && !code.undoes()) {
      try {
        request = attempt.sole(http.request(code.service().instance(), attempt));
      } catch (RetryLater later) {
        error = later;
      }
    }
    return decoded;
  }

  /** Makes the call. Its mark must have been committed. */
  void launch() {
    if (ended) {
      return;
    }
    launchedAt = loop.millis();
    throttle.launched(this);
    deadline = launchedAt + timeout() + DEADLINE_GRACE_MILLIS;
    if (error != null || heldUpSince(markedAt)) {
      end(null, error != null ? error : heldUp());
      return;
    }
    if (request == null && bodies.overdrawn()) {
      takeBackCount();
      end(null, new NotSentException("the shard's other calls hold too much memory", null));
      return;
    }
    try {
      beginWhereFit().whenComplete(this::endFromAnyThread);
    } catch (Refusal | Failure failure) {
      if (!attempt.opened()) {
        takeBackCount(); // Its code is paused or put off.
      }
      end(null, failure);
    }
  }

  /** The last moment at which a change may leave. */
  private long sendBy() {
    return Math.min(Math.min(keyEndsAt, deadline), markedAt + sendingMillis(policy));
  }

  /** For how long after its mark an attempt may send. A later leader counts on this. */
  static long sendingMillis(Retry policy) {
    return Math.max(policy.timeout().toMillis(), Retry.DEFAULT.timeout().toMillis())
        + DEADLINE_GRACE_MILLIS;
  }

  /** Any thread may call it. */
  boolean tooLate() {
    return loop.millis() > sendBy();
  }

  /** After a long pause another leader may have settled this call, and the service forgotten it. */
  private boolean heldUpSince(long millis) {
    return loop.millis() - millis > Retry.DEFAULT.timeout().toMillis();
  }

  static NotSentException heldUp() {
    return new NotSentException("the node was held up before it could make the call", null);
  }

  /** An action that has been slow to return its stage is begun off the loop. */
  private CompletionStage<?> beginWhereFit() throws Refusal, Failure {
    Address owner = call.owner();
    CodeName name = new CodeName(throttle.service(), code.name());
    SlowCode slowCode = env.slowCode();
    if (request != null || !slowCode.isSlow(name, owner)) {
      return home.context.user.run(owner, name, input(), this::begin);
    }
    home.context.user.check(owner, name);
    home.context.counters.ranAside(name);
    Callable<CompletionStage<?>> timed =
        () -> {
          long began = loop.nanos();
          try {
            return begin();
          } catch (RuntimeException thrown) {
            throw new Failure(ResultCode.FAILED, Failure.describe(thrown));
          } finally {
            slowCode.ran(name, owner, loop.nanos() - began);
          }
        };
    return block(timed).thenCompose(stage -> stage);
  }

  private CompletionStage<?> begin() throws Failure {
    try {
      attempt.open();
    } catch (NotSentException late) {
      return CompletableFuture.failedFuture(late);
    }
    CompletionStage<?> stage = runAction();
    attempt.returned(stage);
    return stage;
  }

  private CompletionStage<?> runAction() throws Failure {
    try {
      if (request != null) {
        HttpAction<Object, Object> http = (HttpAction<Object, Object>) requireNonNull(action);
        return attempt.change(
            http(request.request(), timeout(), sendBy()), request.fate(), http::read);
      }
      return code.run(requireNonNull(action), attempt);
    } catch (RetryLater later) {
      return CompletableFuture.failedFuture(later);
    }
  }

  /** Sends a request that changes nothing, at once. Any thread may call it. */
  CompletionStage<Http.Response> fetch(Http.Request outgoing) {
    return http(outgoing, timeLeft(), deadline);
  }

  /** Begins blocking work once the row says so, since no later attempt may hand over without it. */
  <T> CompletionStage<T> block(Callable<T> work) {
    if (blockingSaved) {
      return beginBlocking(work);
    }
    CompletableFuture<CompletionStage<T>> begun = new CompletableFuture<>();
    loop.execute(() -> awaitTurn(() -> saveAndBlock(work, begun)));
    return begun.thenCompose(result -> result);
  }

  private <T> void saveAndBlock(Callable<T> work, CompletableFuture<CompletionStage<T>> begun) {
    if (ended) {
      begun.complete(CompletableFuture.failedStage(heldUp()));
      return;
    }
    save(
        trail().blocking(),
        () -> saveAndBlock(work, begun),
        () -> {
          blockingSaved = true;
          begun.complete(ended ? CompletableFuture.failedStage(heldUp()) : beginBlocking(work));
        });
  }

  private <T> CompletionStage<T> beginBlocking(Callable<T> work) {
    Callable<T> counted = env.lingering().counted(code.call().idempotencyKey(), open.thread(work));
    return open.stage(loop.blocking(code.service(), counted, timeLeft()));
  }

  private CompletionStage<Http.Response> http(Http.Request outgoing, long millis, long sendBy) {
    return open.stage(loop.http(code.service(), outgoing, millis, sendBy));
  }

  /** Whether anything that the attempt began is known to be going on, even after its end. */
  boolean hasOpenWork() {
    return open.any(loop.millis(), deadline);
  }

  /** Lets nothing more begin, and has the node remember what is still going on. */
  private void close() {
    attempt.close();
    if (hasOpenWork()) {
      // These are all that is kept, since blocking code may never return.
      OpenWork work = open;
      Loop clock = loop;
      long until = deadline;
      env.lingering().add(call.idempotencyKey(), () -> work.any(clock.millis(), until));
    }
  }

  /** Its leader has started over, so whatever waited for the dropped batch is done again. */
  void moveTo(Home next, Slot kept) {
    slot = kept;
    home = next;
    if (ended) {
      next.onEnd.accept(this);
    } else if (deadline == Long.MAX_VALUE) {
      next.context.afterCommit(this::launch);
    }
    unsaved.forEach(this::awaitTurn);
    unsaved.clear();
  }

  /** Its leader has ended, so nothing more of it may begin. */
  void orphan() {
    orphaned = true;
    close();
    ended |= deadline == Long.MAX_VALUE;
  }

  /** Whether an {@linkplain #orphan orphan} is over. It gets no more turns. */
  boolean orphanIsOver(long now) {
    return !hasOpenWork() && (ended || (orphaned && awaitingTurn.get() > 0) || now > deadline);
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
            ended || heldUpSince(savedAt)
                ? CompletableFuture.failedStage(heldUp())
                : http(outgoing, timeLeft(), sendBy());
    List<SavedRequest> saved = requests.saved();
    if (ended || saved == savedAtMark) {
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
    home.calls.save(slot, call);
    unsaved.add(again);
    home.context.afterCommit(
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
            home.context.user.runFirmly(call.owner(), input(), continuations);
          } catch (Failure failure) {
            end(null, failure);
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

  void checkDeadline(long now) {
    if (now > deadline) {
      attempt.timedOut();
      end(null, new RetryLater("no answer within " + timeout() + " ms", Duration.ZERO));
    }
  }

  private void endFromAnyThread(@Nullable Object result, @Nullable Throwable thrown) {
    Runnable task = () -> end(result, thrown);
    completion = task;
    loop.execute(task);
  }

  private void end(@Nullable Object result, @Nullable Throwable thrown) {
    if (!ended) {
      ended = true;
      close();
      share.close(!attempt.sentNothing());
      value = result;
      error = thrown;
      home.onEnd.accept(this);
    }
  }

  Ending ending() {
    if (isRunner && !open.anyThread()) {
      isRunner = false;
      note(trail().finishedBy(env.node()));
    }
    Throwable objection = requests.objection();
    Throwable cause = objection != null ? objection : Ending.unwrap(error);
    if (cause == null) {
      try {
        return home.context.user.runFirmly(call.owner(), input(), this::success);
      } catch (Failure failure) {
        cause = failure;
      }
    }
    if (hasOpenWork()) {
      noteLeftOpen();
    }
    if (cause instanceof Refusal refusal) {
      return new Ending.Refused(
          Failure.shorten(refusal.getMessage()),
          refusal.isKeyChecked() || !(earlierInDoubt || attempt.leftInDoubt()));
    }
    return Ending.failed(cause, attempt.metOverload(), !earlierInDoubt && attempt.sentNothing());
  }

  private Ending success() throws Failure {
    Action<?, ?> next = attempt.next();
    if (next == null) {
      return new Ending.Applied(code.encodeResult(value));
    }
    if (value != null) {
      throw new Failure(ResultCode.FAILED, AttemptHandle.NOTHING_FOLLOWS);
    }
    return new Ending.HandedOver(code.encodeSuccessor(next, home.context.agreement()));
  }

  /** Any thread may call it. */
  boolean timeIsUp() {
    return loop.millis() >= deadline - DEADLINE_GRACE_MILLIS;
  }

  private long timeLeft() {
    return Math.max(1, deadline - DEADLINE_GRACE_MILLIS - loop.millis());
  }

  private long timeout() {
    return policy.timeout().toMillis();
  }
}
