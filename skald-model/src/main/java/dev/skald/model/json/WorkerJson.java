package dev.skald.model.json;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/**
 * Reads a worker's result by the rules for a client's body. Workers are deployed first, so it
 * passes over a field that the type lacks, unless that stands in for a record's own in another
 * spelling.
 */
public final class WorkerJson {
  private static final JsonMapper MAPPER =
      JsonMappers.FROM_CLIENTS
          .rebuild()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .addModule(new SimpleModule("misspellings").setDeserializerModifier(new Misspellings()))
          .build();

  private WorkerJson() {}

  /** Throws a {@link BadJsonException} unless the JSON is such a value. */
  public static <T> T read(byte[] json, Class<T> type) {
    Object plain = PlainReader.FROM_CLIENTS.read(Json.plainType(type), json);
    @Nullable T value =
        type.isInstance(plain) ? type.cast(plain) : Json.read(MAPPER.readerFor(type), json);
    if (value == null) {
      throw new BadJsonException("The result must not be null");
    }
    return value;
  }
}
