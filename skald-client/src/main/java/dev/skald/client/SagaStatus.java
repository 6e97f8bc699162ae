package dev.skald.client;

import dev.skald.model.json.AnswerTypes;
import java.time.Instant;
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
 * @param decided whether it is running past its point of no return
 * @param parent the type and id, joined by a slash, of the saga that a running one is a step of
 * @param childrenLeft how many of its children it is waiting for
 * @param refusal why its step's last round was refused, while it waits for the next
 * @param nextRoundAt when that is due
 * @param error why a row of an index or a feed lacks the result that its saga completed with
 * @param types what it needs to read the results
 */
public record SagaStatus(
    Phase phase,
    Optional<String> step,
    Optional<String> reason,
    Optional<String> stalled,
    JsonNode resultJson,
    Optional<String> awaiting,
    JsonNode publishedJson,
    boolean purged,
    boolean decided,
    Optional<String> parent,
    int childrenLeft,
    Optional<String> refusal,
    Optional<Instant> nextRoundAt,
    Optional<String> error,
    Types types) {

  /** The last two are final, and mean that every effect or undo is visible. */
  public enum Phase {
    RUNNING,
    COMPENSATING,
    COMPLETED,
    COMPENSATED
  }

  /** The hashes of the results' types as the node sent them, and the client's own types. */
  public static final class Types {
    private final AnswerTypes own;
    private final String ofResult;
    private final JsonNode ofPublished;

    private Types(AnswerTypes own, JsonNode status) {
      this.own = own;
      ofResult = status.path("typeHash").asString("");
      ofPublished = status.path("typeHashes");
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Types types
          && ofResult.equals(types.ofResult)
          && ofPublished.equals(types.ofPublished);
    }

    @Override
    public int hashCode() {
      return ofResult.hashCode();
    }

    @Override
    public String toString() {
      return ofResult + ofPublished;
    }
  }

  /** Throws SkaldException if it is none, which leaves the outcome of a {@code write} unknown. */
  static SagaStatus read(JsonNode json, boolean write, AnswerTypes own) {
    Phase phase;
    try {
      phase = Phase.valueOf(json.path("status").stringValue("").toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException notAPhase) {
      throw new SkaldException("The answer is no saga's status", 502, write, "");
    }
    return new SagaStatus(
        phase,
        text(json.path("step")),
        text(json.path("reason")),
        text(json.path("stalled")),
        json.path("result"),
        text(json.path("awaiting")),
        json.path("results"),
        json.path("purged").asBoolean(false),
        json.path("decided").asBoolean(false),
        text(json.path("parent")),
        json.path("childrenLeft").asInt(0),
        text(json.path("refusal")),
        json.optional("nextRoundAt").map(millis -> Instant.ofEpochMilli(millis.asLong(0))),
        text(json.path("error")),
        new Types(own, json));
  }

  public boolean ended() {
    return phase == Phase.COMPLETED || phase == Phase.COMPENSATED;
  }

  /**
   * The result of a completed saga. Throws IllegalStateException for any other, or if the result is
   * purged or has an {@link #error}.
   */
  public <R> R result(Class<R> type) {
    if (phase != Phase.COMPLETED) {
      throw new IllegalStateException(
          "The saga has no result: it is " + phase + reason.map(why -> ": " + why).orElse(""));
    }
    if (purged) {
      throw new IllegalStateException("The saga completed, but its result has been purged");
    }
    if (error.isPresent()) {
      throw new IllegalStateException(
          "The saga completed, but its result can't be given: " + error.get());
    }
    return types.own.readValue(resultJson, types.ofResult, type);
  }

  /** A result that the plan of a running saga publishes, once it is known. */
  public <R> Optional<R> published(String name, Class<R> type) {
    String hash = types.ofPublished.path(name).asString("");
    return publishedJson.optional(name).map(value -> types.own.readValue(value, hash, type));
  }

  private static Optional<String> text(JsonNode json) {
    return json.stringValueOpt().filter(text -> !text.isEmpty());
  }
}
