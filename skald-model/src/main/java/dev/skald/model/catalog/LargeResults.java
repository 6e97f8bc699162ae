package dev.skald.model.catalog;

import dev.skald.model.json.AnswerTypes;
import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.Codec;
import dev.skald.model.json.Json;
import dev.skald.model.value.Stored;
import dev.skald.model.value.UnreadableException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Release 0.4.0 dropped the clients' form of a saga's large result if a callback also got it. What
 * is left has the fields that annotations hide.
 */
public record LargeResults(Catalog catalog) {
  private static final int MOST_MIGRATIONS = 16;

  private record Plain() {}

  /** {@code classes} and {@code hash} are those that were kept with the result. */
  public static boolean mayLackClientsForm(byte[] stored, List<String> classes, long hash) {
    return stored.length > Json.MAX_BYTES / 2
        && classes.isEmpty()
        && Stored.isVersioned(stored)
        && !Stored.hasShownForm(stored)
        && IntStream.rangeClosed(0, MOST_MIGRATIONS)
            .noneMatch(n -> hash == AnswerTypes.UNMIGRATED.hashAt(Json.type(Plain.class), n));
  }

  /**
   * The result with both its forms, if a callback reads it as just what it was. Otherwise it is
   * given as it is, like one whose two forms were the same. This runs the application's code.
   */
  public byte[] withClientsForm(byte[] stored, long hash) {
    return catalog.objects().stream()
        .flatMap(object -> object.handlers().stream())
        .filter(handler -> handler.kind() == Handler.Kind.CALLBACK)
        .flatMap(callback -> read(callback.resultCodec(), stored).stream())
        .filter(value -> catalog.answerTypes().hashOfValue(value) == hash)
        .findFirst()
        .map(value -> Stored.shownAs(stored, Json.writeAnswer(value)))
        .orElse(stored);
  }

  private static Optional<Object> read(Codec<Object> codec, byte[] stored) {
    try {
      return Optional.ofNullable(codec.fromStore(stored))
          .filter(value -> Arrays.equals(codec.toStore(value), stored));
    } catch (UnreadableException | BadJsonException another) {
      return Optional.empty();
    }
  }
}
