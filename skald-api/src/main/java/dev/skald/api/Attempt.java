package dev.skald.api;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;

/** One try at an {@link Action}. */
public interface Attempt {
  /** The same for every attempt at this action, on any node. The service must be given it. */
  String idempotencyKey();

  /** Counts this action's attempts from 1, including any that a failed node may have made. */
  int number();

  /**
   * Sends a request on the node's pooled HTTP client. It fails if no answer comes in time.
   *
   * <p>A request other than a GET or HEAD is taken to change something. If it has no key in the
   * service's {@linkplain KeyPolicy#header header}, it is given this action's. Its method, path and
   * body are saved before it leaves. The values in its headers and query are never saved, so
   * credentials belong there: see {@link KeyPolicy#withCredentialParameters}.
   *
   * <p>Unless the answer is a 2xx, the request has failed, and the action's result is not accepted.
   * To accept another answer, pass a reader.
   *
   * @throws IllegalStateException if it could repeat an effect: it differs from the request that
   *     was saved under its key, or its key is new, and a saved request has failed, been abandoned
   *     or not been asked for in this attempt. The attempt then fails, even if this is caught.
   */
  CompletionStage<Http.Response> http(Http.Request request);

  /** Turns a response into an action's result. */
  interface Reader<T> {
    T read(Http.Response response) throws Refusal;
  }

  /**
   * Sends a request, and gives what {@code reader} makes of the response, or what it throws. A
   * result says that the request has done its job, which a 5xx, 408 or 429 never shows.
   */
  <T> CompletionStage<T> http(Http.Request request, Reader<T> reader);

  /**
   * Sends a request that changes nothing, such as a search or a POST for an access token. It gets
   * no key, and nothing of it is saved.
   */
  CompletionStage<Http.Response> fetch(Http.Request request);

  /**
   * The request as {@link #http} will send it, with its key and with its body as a {@code byte[]}.
   * To sign a body, sign this one, add the signature to it, and send it.
   */
  Http.Request asSent(Http.Request request);

  /** Runs code that blocks on a thread of its own, which is interrupted at the time-out. */
  <T> CompletionStage<T> blocking(Callable<T> work);

  /**
   * Declares that the call's outcome does not depend on a request or on blocking work: it needs no
   * undo if the call is then refused, and the action may succeed without it. Examples are a read
   * from a database, the registration of a customer, and an optional receipt.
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
   * @throws IllegalStateException unless this attempt has settled every request that the action has
   *     ever sent, and its own blocking work. The attempt then fails, even if this is caught.
   */
  <R> CompletionStage<R> then(Action<?, R> next);
}
