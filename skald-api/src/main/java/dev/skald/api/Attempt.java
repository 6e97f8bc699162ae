package dev.skald.api;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** One try at an {@link Action}. */
public interface Attempt {
  /** The same for every attempt at this call, on any node. Pass it on to the service. */
  String idempotencyKey();

  /**
   * Sends a request on the node's pooled HTTP client. It fails if no answer comes in time. If this
   * attempt has not asked for its key, a request other than a GET or HEAD is given it as an {@code
   * Idempotency-Key} header, and a second such request throws IllegalStateException.
   */
  CompletionStage<Http.Response> http(Http.Request request);

  /** Runs code that blocks on a virtual thread, which is interrupted at the time-out. */
  <T> CompletionStage<T> blocking(Callable<T> work);

  /** Turns a response into an action's result. */
  interface Reader<T> {
    T read(Http.Response response) throws Refusal;
  }

  /** Sends a request, and gives what {@code reader} makes of the response, or what it throws. */
  default <T> CompletionStage<T> http(Http.Request request, Reader<T> reader) {
    return http(request)
        .thenCompose(
            response -> {
              try {
                return CompletableFuture.completedStage(reader.read(response));
              } catch (Refusal refusal) {
                return CompletableFuture.failedStage(refusal);
              }
            });
  }
}
