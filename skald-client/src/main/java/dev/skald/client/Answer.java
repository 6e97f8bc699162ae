package dev.skald.client;

import java.time.Duration;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * What came of one attempt.
 *
 * @param unknown whether the attempt may have had an effect that this answer doesn't report
 * @param local whether the client made it up, for lack of one from a node
 */
record Answer(int status, JsonNode body, boolean unknown, Duration retryAfter, boolean local) {
  static final Answer QUEUED_TOO_LONG = local(429, "The request timed out behind others", false);

  static Answer of(int status, JsonNode body, Duration retryAfter) {
    return new Answer(status, body, status > 500, retryAfter, false);
  }

  /** An answer that the client gives itself. */
  static Answer local(int status, String detail, boolean unknown) {
    return new Answer(
        status,
        JsonNodeFactory.instance.objectNode().put("detail", detail),
        unknown,
        Duration.ZERO,
        true);
  }

  Answer withUnknown(boolean mayHaveRun) {
    return new Answer(status, body, mayHaveRun, retryAfter, local);
  }

  boolean succeeded() {
    return status / 100 == 2;
  }

  /** 502 and 504 come from proxies, and settle as little as 503. */
  boolean worthRetrying() {
    return status == 429 || (status >= 502 && status <= 504);
  }

  String detail() {
    return body.path("detail").asString("The server answered " + status);
  }

  /**
   * This answer as an error. A refusal or a conflict is stored under the key, and so settles
   * earlier attempts too. After any other error, one of those may still arrive and succeed.
   */
  SkaldException failure(boolean earlierUnknown, String idempotencyKey) {
    boolean settles = status == 422 || status == 409;
    return new SkaldException(
        detail(), status, !settles && (unknown || earlierUnknown), idempotencyKey);
  }
}
