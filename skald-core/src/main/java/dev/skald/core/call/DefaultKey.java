package dev.skald.core.call;

import dev.skald.api.Http;
import java.util.concurrent.atomic.AtomicBoolean;

/** Keys the request of an attempt that has not asked for its key, since it will be repeated. */
final class DefaultKey {
  private static final String HEADER = "Idempotency-Key";

  private final AtomicBoolean used = new AtomicBoolean();

  /**
   * Throws at a second such request. Neither its contents nor its place need be the same in the
   * next attempt, so no key that is made of them could be trusted.
   */
  Http.Request addTo(Http.Request request, String callKey) {
    if (request.method().equals("GET")
        || request.method().equals("HEAD")
        || request.headers().keySet().stream().anyMatch(HEADER::equalsIgnoreCase)) {
      return request;
    }
    if (used.getAndSet(true)) {
      throw new IllegalStateException(
          "An action that makes several requests must key each, from attempt.idempotencyKey()");
    }
    return request.header(HEADER, callKey);
  }
}
