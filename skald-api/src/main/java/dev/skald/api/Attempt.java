package dev.skald.api;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;

/** One try at an {@link Action}. */
public interface Attempt {
  /** The same for every attempt at this call, on any node. The service must be given it. */
  String idempotencyKey();

  /** Counts this call's attempts from 1, including any that a failed node may have made. */
  int number();

  /**
   * Sends a request on the node's pooled HTTP client. It fails if no answer comes in time.
   *
   * <p>A request other than a GET or HEAD is taken to change something. If it has no {@code
   * Idempotency-Key} header, it is given this call's key; a second such request in one attempt
   * throws IllegalStateException. Its method, path and body are saved before it leaves, and later
   * attempts send those again under that key, whatever they are given. The host, the query and the
   * headers are never saved, so credentials belong there.
   */
  CompletionStage<Http.Response> http(Http.Request request);

  /** Turns a response into an action's result. */
  interface Reader<T> {
    T read(Http.Response response) throws Refusal;
  }

  /** Sends a request, and gives what {@code reader} makes of the response, or what it throws. */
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
}
