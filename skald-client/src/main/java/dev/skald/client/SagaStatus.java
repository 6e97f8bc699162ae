package dev.skald.client;

import dev.skald.core.json.Json;
import java.util.Locale;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/**
 * Where a saga stands.
 *
 * @param step the step that it is at, or that refused
 * @param reason why it is being undone, or was
 * @param stalled what holds it up, if something does
 * @param resultJson what a completed saga returned; {@link #result} reads it
 * @param awaiting the signal that it waits for, if its plan publishes results
 * @param publishedJson those results; {@link #published} reads one
 * @param purged whether an operator has removed its result and its reason
 */
public record SagaStatus(
    Phase phase,
    Optional<String> step,
    Optional<String> reason,
    Optional<String> stalled,
    JsonNode resultJson,
    Optional<String> awaiting,
    JsonNode publishedJson,
    boolean purged) {

  /** The last two are final, and mean that every effect or undo is visible. */
  public enum Phase {
    RUNNING,
    COMPENSATING,
    COMPLETED,
    COMPENSATED
  }

  static SagaStatus read(JsonNode json) {
    return new SagaStatus(
        Phase.valueOf(json.path("status").asString().toUpperCase(Locale.ROOT)),
        text(json.path("step")),
        text(json.path("reason")),
        text(json.path("stalled")),
        json.path("result"),
        text(json.path("awaiting")),
        json.path("results"),
        json.path("purged").asBoolean(false));
  }

  public boolean ended() {
    return phase == Phase.COMPLETED || phase == Phase.COMPENSATED;
  }

  /** The result of a completed saga. Throws IllegalStateException for any other, or if purged. */
  public <R> R result(Class<R> type) {
    if (phase != Phase.COMPLETED) {
      throw new IllegalStateException(
          "The saga has no result: it is " + phase + reason.map(why -> ": " + why).orElse(""));
    }
    if (purged) {
      throw new IllegalStateException("The saga completed, but its result has been purged");
    }
    return Json.mapper().treeToValue(resultJson, type);
  }

  /** A result that the plan of a running saga publishes, once it is known. */
  public <R> Optional<R> published(String name, Class<R> type) {
    return publishedJson.optional(name).map(value -> Json.mapper().treeToValue(value, type));
  }

  private static Optional<String> text(JsonNode json) {
    return json.stringValueOpt().filter(text -> !text.isEmpty());
  }
}
