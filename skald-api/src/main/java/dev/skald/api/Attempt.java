package dev.skald.api;

import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;

/**
 * One try at an {@link Action}. An action has one effect: it may {@link #fetch} anything, make one
 * changing {@linkplain #http request} or one {@link #blocking} call, and hand over with {@link
 * #then}. A second effect never leaves, and nor does another than an earlier attempt saved. The
 * attempt then fails even if the action catches that, and the call is listed as stalled.
 */
public interface Attempt {
  /** The same for every attempt at this action, on any node. The service must be given it. */
  String idempotencyKey();

  /** Counts this action's attempts from 1, including any that a failed node may have made. */
  int number();

  /** The node's clock, which is virtual in a test. Use it to date a signature. */
  default Instant now() {
    return Instant.now();
  }

  /**
   * Sends a request on the node's pooled HTTP client. It fails if no answer comes in time.
   *
   * <p>A request other than a GET or HEAD is the action's effect. If it has no key in the service's
   * {@linkplain KeyPolicy#header header}, it is given this action's. Its method, path and body are
   * saved before it leaves. The values in its headers and query are never saved, so credentials
   * belong there: see {@link Service#withAccount}.
   *
   * <p>A 2xx answer means that it was applied, and with any other the action's result is not
   * accepted. To judge the answer otherwise, pass a reader. A request that has failed may be sent
   * again, as with a new token after a 401.
   */
  CompletionStage<Http.Response> http(Http.Request request);

  /** Turns a response into an action's result. */
  interface Reader<T> {
    T read(Http.Response response) throws Refusal;
  }

  /**
   * Sends a request, and gives what {@code reader} makes of the response, or what it throws. A
   * result says that the request has done its job, which a 401, 408, 429 or 5xx never shows.
   */
  <T> CompletionStage<T> http(Http.Request request, Reader<T> reader);

  /**
   * Sends the action's effect once its request is ready, as when that needs an access token. This
   * declares that the action uses no client of its own. So if {@code request} fails, or can't be
   * sent, the attempt leaves nothing in doubt. The request is the effect even if it is a GET. No
   * other may take the place of one that was never built, so recover inside {@code request}.
   */
  <T> CompletionStage<T> http(CompletionStage<Http.Request> request, Reader<T> reader);

  /**
   * Sends a request that changes nothing, such as a search or a POST for an access token. It gets
   * no key, and nothing of it is saved.
   */
  CompletionStage<Http.Response> fetch(Http.Request request);

  /** Runs blocking code that changes nothing, such as a query, on a thread of its own. */
  <T> CompletionStage<T> fetch(Callable<T> work);

  /**
   * The request as {@link #http} will send it, with its key and with its body as a {@code byte[]}.
   * To sign a body, sign this one, add the signature to it, and send it.
   */
  Http.Request asSent(Http.Request request);

  /**
   * Runs the action's effect on a thread of its own, which is interrupted at the time-out. It was
   * applied if {@code work} returns, and refused if that throws a {@link Refusal}. Any other
   * exception puts the call in doubt, except {@link NotSent}.
   */
  <T> CompletionStage<T> blocking(Callable<T> work);

  /** Blocking code that takes the action's {@link #idempotencyKey}. */
  interface KeyedWork<T> {
    T call(String key) throws Exception;
  }

  /**
   * As {@link #blocking}, and declares that the service tells a repeat of {@code work} by that key
   * alone. After a restore, Skald may then repeat it as it would a request.
   */
  default <T> CompletionStage<T> blockingUnderKey(KeyedWork<T> work) {
    String key = idempotencyKey();
    return blocking(() -> work.call(key));
  }

  /**
   * Declares that the call's outcome does not depend on the action's effect: it needs no undo if
   * the call is then refused, and the action may succeed without it. Examples are the registration
   * of a customer, and an optional receipt.
   *
   * @param stage the very one that {@link #http} or {@link #blocking} has returned
   * @return {@code stage}
   */
  default <T> CompletionStage<T> harmless(CompletionStage<T> stage) {
    return stage;
  }

  /**
   * Hands the call over to another action of the same service. Return this stage as it is: once
   * this attempt has ended, Skald saves {@code next}, and from then on repeats only that, under a
   * key of its own. So put in its fields whatever this action has looked up or decided.
   *
   * <p>The last action's result is the call's. So is its refusal, if all that was applied before it
   * is {@link #harmless}; otherwise the call is listed as stalled. A call may be handed over to one
   * action several times only if each has another {@link Action#callName}.
   *
   * <p>After an effect that was applied, return this stage from {@code thenCompose} on that
   * effect's stage, or on one that is chained to it and was not timed out. Otherwise the attempt
   * fails.
   *
   * @throws IllegalStateException if the action has begun an effect that this attempt has not had
   *     applied or refused. The attempt then fails, even if this is caught.
   */
  <R> CompletionStage<R> then(Action<?, R> next);
}
