package dev.skald.core.call;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Action;
import dev.skald.api.Attempt;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.Refusal;
import dev.skald.core.call.outgoing.CallProgress;
import dev.skald.core.call.outgoing.Outgoing;
import dev.skald.core.call.outgoing.Repeats;
import dev.skald.core.call.outgoing.SavedRequest;
import dev.skald.core.call.pacing.BodyBudget;
import dev.skald.core.port.Loop;
import dev.skald.core.port.NotSentException;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * An attempt at an {@link HttpAction}. Its one request is saved with the mark, and Skald sends it,
 * so the action's code runs only to build that and to read the answer, and all is done on the loop.
 */
final class HttpAttempt extends InFlightCall implements Attempt {
  private final Repeats repeats = repeats();
  private List<SavedRequest> saved = progress().requests();
  private Http.@Nullable Request request;
  private BodyBudget.@Nullable Share share;
  private boolean sent;

  /** Whether the request has yet to end. Any thread may ask. */
  private final AtomicBoolean open = new AtomicBoolean();

  /** Null once it has been read. */
  private Http.@Nullable Response answer;

  private int status;

  /** Why the request had no answer. */
  private @Nullable Throwable unanswered;

  private @Nullable Ending read;

  HttpAttempt(Home home, Throttle.Choice choice, ActionCode code, long now, long keyMillisLeft) {
    super(home, choice, code, now, keyMillisLeft);
  }

  @Override
  void plan(Action<Object, Object> decoded) throws Failure {
    Http.Request built =
        ((HttpAction<Object, Object>) decoded).request(code.service().instance(), this);
    request =
        Outgoing.traced(isLookUp(built) ? Outgoing.encoded(built) : save(built), call().trace());
  }

  @Override
  @Nullable String target() {
    return request == null ? null : Addresses.of(request.uri());
  }

  private boolean isLookUp(Http.Request built) {
    return onlyReads || Outgoing.changesNothing(built);
  }

  private Http.Request save(Http.Request built) throws Failure {
    SavedRequest fresh = repeats.describe(built, true);
    SavedRequest admitted = repeats.admit(fresh, false, earlierInDoubt());
    saved = List.of(admitted);
    return admitted.rebuild(built, fresh);
  }

  @Override
  CallProgress marked(CallProgress progress) {
    share =
        throttle.bodies.hold(
            request != null && request.body() instanceof byte[] body ? body.length : 0);
    return progress.sending(saved);
  }

  @Override
  void begin() {
    try {
      home().context().user.check(call().owner(), code.codeName());
    } catch (Failure paused) {
      takeBackCount();
      end(paused);
      return;
    }
    sent = true;
    open.setRelease(true);
    try {
      Stages.onEnd(
          loop.http(code.service(), requireNonNull(request), timeout(), sendBy()), this::answered);
    } catch (RuntimeException malformed) {
      answered(null, new Failure(ResultCode.FAILED, Failure.describe(malformed)));
    }
  }

  private void answered(Http.@Nullable Response response, @Nullable Throwable cause) {
    open.setRelease(false);
    answer = response;
    status = response == null ? 0 : response.status();
    unanswered = cause;
    end(cause);
  }

  @Override
  Ending conclude() throws Failure {
    if (read == null) {
      read = read(requireNonNull(answer));
      answer = null;
    }
    return read;
  }

  private Ending read(Http.Response response) throws Failure {
    Object result;
    try {
      result =
          ((HttpAction<Object, Object>) action())
              .read(code.service().instance(), requireNonNull(request), response);
    } catch (Refusal | RuntimeException notApplied) {
      return failure(requireNonNull(Ending.unwrap(notApplied)));
    }
    if (!EffectState.maySucceed(status) && !isLookUp(requireNonNull(request))) {
      return failure(response.retryLater());
    }
    return new Ending.Applied(code.encodeResult(result));
  }

  @Override
  void close() {
    if (hasOpenWork()) {
      // The node keeps only these, since they may long outlast this leader.
      AtomicBoolean stillOpen = open;
      Loop clock = loop;
      long until = deadline();
      home()
          .context()
          .env
          .lingering()
          .add(call().idempotencyKey(), () -> stillOpen.get() && clock.millis() <= until);
    }
  }

  @Override
  BodyBudget.Share share() {
    return requireNonNull(share);
  }

  @Override
  boolean hasOpenWork() {
    return open.get() && loop.millis() <= deadline();
  }

  @Override
  boolean sentNothing() {
    return !sent || unanswered instanceof NotSentException;
  }

  @Override
  boolean mayBeLetIn() {
    return !sentNothing() && !EffectState.turnsAway(status);
  }

  @Override
  boolean metOverload() {
    return Ending.showsOverload(status, unanswered);
  }

  @Override
  @Nullable String against(Refusal refusal) {
    boolean inDoubt = earlierInDoubt() || status >= 500;
    return inDoubt && !refusal.isKeyChecked() ? Ending.Refused.IN_DOUBT : null;
  }

  @Override
  public String idempotencyKey() {
    return repeats.actionKey();
  }

  @Override
  public Instant now() {
    return Instant.ofEpochMilli(loop.wallMillis());
  }

  @Override
  public int number() {
    return code.call().stats().attempts();
  }

  @Override
  public Http.Request asSent(Http.Request built) {
    return isLookUp(built)
        ? Outgoing.traced(Outgoing.encoded(built), call().trace())
        : repeats.preview(built, true);
  }

  @Override
  public CompletionStage<Http.Response> http(Http.Request other) {
    throw onlyBuilds();
  }

  @Override
  public <T> CompletionStage<T> http(Http.Request other, Reader<T> reader) {
    throw onlyBuilds();
  }

  @Override
  public <T> CompletionStage<T> http(CompletionStage<Http.Request> other, Reader<T> reader) {
    throw onlyBuilds();
  }

  @Override
  public <T> CompletionStage<T> fetch(Callable<T> work) {
    throw onlyBuilds();
  }

  @Override
  public CompletionStage<Http.Response> fetch(Http.Request other) {
    throw onlyBuilds();
  }

  @Override
  public <T> CompletionStage<T> blocking(Callable<T> work) {
    throw onlyBuilds();
  }

  @Override
  public <R> CompletionStage<R> then(Action<?, R> next) {
    throw onlyBuilds();
  }

  private static IllegalStateException onlyBuilds() {
    return new IllegalStateException("An HttpAction's request method may only build the request");
  }
}
