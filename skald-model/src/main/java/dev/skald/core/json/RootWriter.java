package dev.skald.core.json;

import java.util.Arrays;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.json.JsonMapper;

/**
 * Writes whole values of one type, each part by the class that it has. Jackson does that only for a
 * field: it writes a root and its items as their declared class, which for an interface is {@code
 * {}}, and then keeps that choice in its cache for every other use of the type.
 */
final class RootWriter {
  record Holder<V>(@Nullable V value) {}

  private static final int BEFORE_VALUE = "{\"value\":".length();

  private final ObjectWriter writer;
  private final boolean held;

  RootWriter(JsonMapper mapper, JavaType type) {
    held = !type.isFinal() || type.getContentType() != null;
    writer =
        mapper.writerFor(
            held ? mapper.getTypeFactory().constructParametricType(Holder.class, type) : type);
  }

  private RootWriter(ObjectWriter writer, boolean held) {
    this.writer = writer;
    this.held = held;
  }

  RootWriter withAttribute(Object attribute) {
    return new RootWriter(writer.withAttribute(attribute, true), held);
  }

  byte[] write(@Nullable Object value) {
    return write(value, ReusedGenerator::write);
  }

  byte[] write(@Nullable Object value, BiFunction<ObjectWriter, @Nullable Object, byte[]> through) {
    if (!held) {
      return through.apply(writer, value);
    }
    byte[] json = through.apply(writer, new Holder<>(value));
    return Arrays.copyOfRange(json, BEFORE_VALUE, json.length - 1);
  }
}
