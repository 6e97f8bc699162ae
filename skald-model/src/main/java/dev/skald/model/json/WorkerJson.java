package dev.skald.model.json;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.DeserializationProblemHandler;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads a worker's result by the rules for a client's body. Workers are deployed first, so it
 * passes over a field that the type lacks, unless that stands in for one of its own in another
 * spelling.
 */
public final class WorkerJson {
  private static final JsonMapper MAPPER =
      JsonMappers.FROM_CLIENTS
          .rebuild()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .addHandler(new OtherFields())
          .build();

  private WorkerJson() {}

  /** Throws a {@link BadJsonException} unless the JSON is such a value. */
  public static <T> T read(byte[] json, Class<T> type) {
    Object plain = PlainReader.FROM_CLIENTS.read(Json.plainType(type), json);
    @Nullable T value =
        type.isInstance(plain)
            ? type.cast(plain)
            : Json.read(MAPPER.readerFor(type).withAttribute(WorkerJson.class, json), json);
    if (value == null) {
      throw new BadJsonException("The result must not be null");
    }
    return value;
  }

  /** Whether the field at which the parser stands, and which is not known, may be passed over. */
  static boolean mayPassOver(
      String name, Collection<?> known, JsonParser parser, DeserializationContext context) {
    return context.getAttribute(WorkerJson.class) instanceof byte[] whole
        && known.stream()
            .map(Object::toString)
            .filter(own -> letters(own).equalsIgnoreCase(letters(name)))
            .allMatch(
                own ->
                    Json.tree(whole)
                        .at(parser.streamReadContext().pathAsPointer().head())
                        .has(own));
  }

  private static String letters(String name) {
    return name.replace("_", "").replace("-", "");
  }

  /** For the types that have no {@link StrictRecordReader}. */
  private static final class OtherFields extends DeserializationProblemHandler {
    @Override
    public boolean handleUnknownProperty(
        DeserializationContext context,
        JsonParser parser,
        ValueDeserializer<?> reader,
        Object bean,
        String name) {
      Collection<Object> known =
          Objects.requireNonNullElse(reader.getKnownPropertyNames(), List.of());
      if (!mayPassOver(name, known, parser, context)) {
        throw Problems.field(parser, "is unknown; the fields are " + known);
      }
      return false;
    }
  }
}
