package dev.skald.core.call;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Action;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.Refusal;
import dev.skald.api.Retry;
import dev.skald.api.RetryLater;
import dev.skald.core.context.Context;
import dev.skald.core.context.Failure;
import dev.skald.core.context.UserCode;
import dev.skald.core.model.ActionModel;
import dev.skald.core.model.ServiceModel;
import dev.skald.core.routing.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.wire.Bytes;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One attempt at a call, from its mark to its end. */
final class Flight implements Attempt {
  final ServiceQueue queue;
  final Key row;
  final Call call;
  final boolean retry;
  final long markedAt;
  private final Context context;
  private final Consumer<Flight> onEnd;
  private final Consumer<Runnable> inNextTurn;
  private final DefaultKey defaultKey = new DefaultKey();
  private Retry policy;
  private long deadline = Long.MAX_VALUE;
  private boolean ended;
  private boolean keyTaken;
  private @Nullable Object value;
  private @Nullable Throwable error;

  /** Ends the attempt on the loop. Any thread may set it, by completing the action's stage. */
  private volatile @Nullable Runnable completion;

  /** How an attempt ended: with a result, or a refusal, or else with neither and a reason. */
  record Ending(byte @Nullable [] result, boolean refused, String reason, long waitMillis) {}

  Flight(
      Context context,
      ServiceQueue queue,
      Key row,
      Call call,
      boolean retry,
      Consumer<Flight> onEnd,
      Consumer<Runnable> inNextTurn) {
    this.inNextTurn = inNextTurn;
    this.context = context;
    this.queue = queue;
    this.row = row;
    this.call = call;
    this.retry = retry;
    this.onEnd = onEnd;
    markedAt = context.loop.millis();
    ServiceModel model = context.env.catalog().service(queue.name);
    policy = model == null ? Retry.DEFAULT : model.service().retry();
  }

  Retry policy() {
    return policy;
  }

  /** Makes the call. Its mark must have been committed. */
  void launch() {
    queue.launched(this);
    try {
      CompletionStage<?> stage = context.user.run(call.owner(), this::begin);
      stage.whenComplete(this::endFromAnyThread);
    } catch (Refusal | Failure failure) {
      end(null, failure);
    }
  }

  @SuppressWarnings("unchecked") // The catalog has checked the action against its service.
  private CompletionStage<?> begin() throws Failure {
    ActionModel model = actionOf(context, queue.name, call);
    Object service = requireNonNull(context.env.catalog().service(queue.name)).service().instance();
    Action<Object, Object> action = (Action<Object, Object>) model.codec().fromStore(call.body());
    policy = requireNonNull(action.retry(policy));
    deadline = context.loop.millis() + timeout();
    // After a long pause another leader may have settled this call, and the service forgotten it.
    if (context.loop.millis() - markedAt > Retry.DEFAULT.timeout().toMillis()) {
      throw new Failure(ResultCode.UNKNOWN, "the node was held up before it could make the call");
    }
    try {
      return requireNonNull(
          call.purpose() == Call.Purpose.UNDO
              ? ((ExternalStep<Object, Object>) action)
                  .undo(service, model.resultCodec().fromStore(call.result()), this)
              : action.run(service, this));
    } catch (RetryLater later) {
      return CompletableFuture.failedFuture(later);
    }
  }

  static ActionModel actionOf(Context context, String service, Call call) throws Failure {
    ServiceModel model = context.env.catalog().service(service);
    ActionModel action = model == null ? null : model.action(call.action());
    if (action == null) {
      throw new Failure(
          ResultCode.FAILED,
          "this build has no action " + call.action() + " of service " + service);
    }
    return action;
  }

  void checkDeadline(long now) {
    if (now > deadline) {
      end(null, new Failure(ResultCode.UNKNOWN, "no answer within " + timeout() + " ms"));
    }
  }

  private void endFromAnyThread(@Nullable Object result, @Nullable Throwable thrown) {
    Runnable task = () -> end(result, thrown);
    completion = task;
    context.loop.execute(task);
  }

  private void end(@Nullable Object result, @Nullable Throwable thrown) {
    if (!ended) {
      ended = true;
      value = result;
      error = thrown;
      onEnd.accept(this);
    }
  }

  Ending ending() {
    Throwable cause = error;
    while ((cause instanceof CompletionException || cause instanceof ExecutionException)
        && cause.getCause() != null) {
      cause = cause.getCause();
    }
    if (cause == null) {
      try {
        return new Ending(context.user.runFirmly(call.owner(), this::encodeResult), false, "", 0);
      } catch (Failure failure) {
        cause = failure;
      }
    }
    boolean ours =
        cause instanceof Refusal || cause instanceof RetryLater || cause instanceof Failure;
    long waitMillis =
        cause instanceof RetryLater later ? TimeUnit.MILLISECONDS.convert(later.delay()) : 0;
    return new Ending(
        null,
        cause instanceof Refusal && call.mayBeRefused(),
        ours ? Failure.shorten(cause.getMessage()) : Failure.describe(cause),
        Math.min(waitMillis, Integer.MAX_VALUE));
  }

  private byte[] encodeResult() throws Failure {
    if (call.purpose() == Call.Purpose.UNDO) {
      return Bytes.EMPTY;
    }
    byte[] result = actionOf(context, queue.name, call).resultCodec().writeVersioned(value);
    return Failure.checkSize("the action's result", result, Call.MAX_RESULT);
  }

  private long timeout() {
    return policy.timeout().toMillis();
  }

  @Override
  public String idempotencyKey() {
    keyTaken = true;
    return call.idempotencyKey();
  }

  @Override
  public CompletionStage<Http.Response> http(Http.Request request) {
    return watched(
        context.loop.http(
            keyTaken ? request : defaultKey.addTo(request, call.idempotencyKey()), timeout()));
  }

  @Override
  public <T> CompletionStage<T> blocking(Callable<T> work) {
    return watched(context.loop.blocking(work, timeout()));
  }

  /** What the action chains to a stage is the application's code too, and may hang as well. */
  private <T> CompletionStage<T> watched(CompletionStage<T> stage) {
    CompletableFuture<T> watched = new CompletableFuture<>();
    stage.whenComplete(
        (result, thrown) ->
            inNextTurn.accept(
                () ->
                    resume(
                        () ->
                            thrown == null
                                ? watched.complete(result)
                                : watched.completeExceptionally(thrown))));
    return watched;
  }

  private void resume(UserCode.Code<Boolean> continuations) {
    try {
      context.user.runFirmly(call.owner(), continuations);
    } catch (Failure failure) {
      end(null, failure);
    }
    // The continuations have usually completed the stage, and that need not wait for the next
    // round.
    Runnable task = completion;
    if (task != null) {
      task.run();
    }
  }
}
