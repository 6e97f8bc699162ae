package dev.skald.client;

import dev.skald.model.json.ProblemDocument;
import java.time.Duration;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * What came of one attempt.
 *
 * @param unknown whether the attempt may have had an effect that this answer doesn't report
 * @param typeHash that of a handler's result, or empty
 */
record Answer(
    int status,
    JsonNode body,
    boolean unknown,
    Duration retryAfter,
    Source source,
    String typeHash) {
  static final Answer QUEUED_TOO_LONG = local(429, "The request timed out behind others", false);

  /** The statuses that say something about an object or a saga, which only Skald can know. */
  private static final Set<Integer> VERDICTS = Set.of(404, 409, 410, 412, 422);

  enum Source {
    SKALD,
    /** Such as a proxy. Whatever it says, it may have passed the request on. */
    STRANGER,
    /** The client made it up, for lack of an answer. */
    CLIENT
  }

  /** What {@code sender} answered. {@code body} is a missing node if it was not JSON. */
  static Answer of(String sender, int status, JsonNode body, Duration retryAfter) {
    if (status / 100 == 2 ? !body.isMissingNode() : ProblemDocument.describes(body, status)) {
      return new Answer(status, body, status > 500, retryAfter, Source.SKALD, "");
    }
    boolean turnedAway = status / 100 == 3 || status / 100 == 4;
    String detail = sender + " answered " + status + ", but not as a Skald node does";
    return new Answer(
        turnedAway ? status : 502, problem(detail), true, retryAfter, Source.STRANGER, "");
  }

  /** An answer that the client gives itself. */
  static Answer local(int status, String detail, boolean unknown) {
    return new Answer(status, problem(detail), unknown, Duration.ZERO, Source.CLIENT, "");
  }

  private static JsonNode problem(String detail) {
    return JsonNodeFactory.instance.objectNode().put("detail", detail);
  }

  Answer withUnknown(boolean mayHaveRun) {
    return new Answer(status, body, mayHaveRun, retryAfter, source, typeHash);
  }

  Answer withTypeHash(String hash) {
    return new Answer(status, body, unknown, retryAfter, source, hash);
  }

  boolean succeeded() {
    return status / 100 == 2;
  }

  /** Whether Skald itself gave that status. */
  boolean says(int verdict) {
    return status == verdict && source == Source.SKALD;
  }

  boolean worthRetrying() {
    return status == 408 || status == 429 || status == 502 || status == 503;
  }

  String detail() {
    return body.path("detail").asString("The server answered " + status);
  }

  /**
   * This answer as the error of a write. A refusal or a conflict is stored under the key, and so
   * settles earlier attempts too. After any other error, one of those may still arrive and succeed.
   * A saga that already ran may have had every effect.
   */
  SkaldException failure(boolean earlierUnknown, String idempotencyKey) {
    boolean settles = says(422) || says(409);
    return new SkaldException(
        detail(),
        shownStatus(),
        says(410) || (!settles && (unknown || earlierUnknown)),
        idempotencyKey,
        source == Source.SKALD);
  }

  /** This answer as the error of a read, which has no effect whatever became of it. */
  SkaldException failureOfRead() {
    return new SkaldException(detail(), shownStatus(), false, "");
  }

  /** A caller would take a proxy's 404 to mean that there is no such saga. */
  int shownStatus() {
    return source == Source.STRANGER && VERDICTS.contains(status) ? 502 : status;
  }
}
