package dev.skald.model.value;

import dev.skald.model.value.StoredType.Field;
import dev.skald.model.wire.Output;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.cfg.JsonNodeFeature;

/** Gives a value to a field that a stored record lacks, because it was added since. */
final class AbsentFields {
  private static final ObjectReader TREES =
      Names.JACKSON
          .readerFor(JsonNode.class)
          .with(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

  private AbsentFields() {}

  /**
   * In order: what its {@code @Added} says; its value in {@code initial}, which is the record at
   * the same place in the initial state; nothing, if it can be null or empty; zero, if {@code
   * zeroes}.
   */
  static @Nullable Object valueOf(
      Field field, Coder coder, @Nullable Object initial, boolean zeroes) {
    Class<?> type = field.type().type();
    if (field.added() != null) {
      return added(field.added(), coder);
    } else if (initial != null) {
      return copy(coder, field.of(initial), coder);
    } else if (field.nullable() && !(coder instanceof OptionalCoder)) {
      return null;
    }
    Object empty = coder.empty();
    if (empty != null) {
      return empty;
    } else if (!zeroes) {
      throw noValue(field);
    }
    return type == String.class ? "" : RecordHandles.blank(type);
  }

  static Fault noValue(Field field) {
    return new Fault(
            "was added after this value was stored, and the initial state has no value for it"
                + " there; give it one with @Added")
        .in(field.name());
  }

  /** A new instance of what the text of an {@code @Added} says. */
  static @Nullable Object added(String json, Coder coder) {
    JsonNode tree = TREES.readValue(json);
    return copy(new TreeCoder(JsonNode.class), tree.isNull() ? null : tree, coder);
  }

  private static @Nullable Object copy(Coder writer, @Nullable Object value, Coder reader) {
    Output bytes = writer.encode(value);
    LenientRead lenient = new LenientRead(true, -1, null);
    Object copy = reader.read(new ValueReader(bytes.array(), 0, bytes.size(), lenient));
    if (lenient.lost != null) {
      throw new Fault("is not valid: " + lenient.lost);
    }
    return copy;
  }
}
