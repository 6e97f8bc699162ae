package dev.skald.testkit;

import dev.skald.model.json.AnswerJson;
import dev.skald.testkit.cluster.FeedReader;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** Reads one type's feed of changes in a {@link Sim}, as a client would. */
public final class Follower<T> {
  /**
   * One turn of an object.
   *
   * @param outcome such as {@code applied}, {@code refused}, {@code undone} or {@code deleted}
   * @param state what the turn left, if the feed has it
   */
  public record Change<S>(String key, String message, String outcome, Optional<S> state) {}

  /** How a saga ended. {@code reason} is empty if it completed. */
  public record Ended(String id, SagaRun.Status status, String reason) {}

  private final FeedReader reader;
  private final Function<JsonNode, T> read;

  private Follower(FeedReader reader, Function<JsonNode, T> read) {
    this.reader = reader;
    this.read = read;
  }

  static <S> Follower<Change<S>> ofObjects(FeedReader reader, Class<S> stateType) {
    return new Follower<>(
        reader,
        json -> {
          if (json.has("error")) {
            throw new AssertionError("The feed can't give a state: " + json);
          }
          return new Change<>(
              json.path("object").asString(),
              json.path("message").asString(""),
              json.path("outcome").asString(),
              json.optional("state").map(state -> AnswerJson.<S>value(state, stateType)));
        });
  }

  static Follower<Ended> ofSagas(FeedReader reader) {
    return new Follower<>(
        reader,
        json ->
            new Ended(
                json.path("id").asString(),
                SagaRun.Status.valueOf(json.path("status").asString().toUpperCase(Locale.ROOT)),
                json.path("reason").asString("")));
  }

  /** All that has happened since the last poll. Only one object's changes are in order. */
  public List<T> poll() {
    return reader.catchUp().stream().map(read).toList();
  }

  /** Goes on from the same place, after an upgrade that has changed the class of the state. */
  public <S> Follower<Change<S>> as(Class<S> stateType) {
    return ofObjects(reader, stateType);
  }
}
