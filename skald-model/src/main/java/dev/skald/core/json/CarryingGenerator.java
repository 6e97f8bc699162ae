package dev.skald.core.json;

import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.util.JsonGeneratorDelegate;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.util.TokenBuffer;

/** Writes each record's {@link UnknownFields} after its own. */
final class CarryingGenerator extends JsonGeneratorDelegate {
  /**
   * What a JSON object was written from.
   *
   * @param standsFor the value whose own serializer wrote it, if any
   */
  record Source(@Nullable Object value, @Nullable Object standsFor) {}

  private final Lineage.Bequest bequest;

  /** Adds no marks, since those fields bring their own. */
  private final JsonGenerator plain;

  /** Null unless it only traces. */
  private final @Nullable Consumer<Source> ended;

  /** The values that their own serializers are writing, by the depth of their JSON objects. */
  private final Map<Integer, Object> ownByDepth = new HashMap<>();

  private CarryingGenerator(
      JsonGenerator plain,
      boolean marked,
      Lineage.Bequest bequest,
      @Nullable Consumer<Source> ended) {
    super(marked ? new ClassMarks.Generator(plain) : plain, false);
    this.plain = plain;
    this.bequest = bequest;
    this.ended = ended;
  }

  /** With {@code marked}, it also writes {@link ClassMarks}. */
  static byte[] write(
      ObjectWriter writer, @Nullable Object value, Lineage.Bequest bequest, boolean marked) {
    return write(writer, value, plain -> new CarryingGenerator(plain, marked, bequest, null));
  }

  /** Carries nothing, and adds to {@code sources} as each object ends. */
  static byte[] trace(ObjectWriter writer, @Nullable Object value, List<Source> sources) {
    return write(
        writer,
        value,
        plain -> new CarryingGenerator(plain, false, Lineage.Bequest.NOTHING, sources::add));
  }

  private static byte[] write(
      ObjectWriter writer, @Nullable Object value, UnaryOperator<JsonGenerator> around) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator json = around.apply(writer.createGenerator(bytes))) {
      writer.writeValue(json, value);
    } catch (JacksonException e) {
      throw Problems.writing(e);
    }
    return bytes.toByteArray();
  }

  /** Runs {@code value}'s own serializer, which need not say whose object it writes. */
  void writeFor(Object value, Runnable serializer) {
    int depth = streamWriteContext().getNestingDepth() + 1;
    boolean outermost = ownByDepth.putIfAbsent(depth, value) == null;
    serializer.run();
    if (outermost) {
      ownByDepth.remove(depth);
    }
  }

  /** Whether its JSON is only for comparing, and will not be stored. */
  boolean traces() {
    return ended != null;
  }

  /** Whether the object that is being written will get a stored field of that name. */
  boolean carries(String name) {
    return fieldsOf(source()).containsKey(name);
  }

  private Source source() {
    return new Source(currentValue(), ownByDepth.get(streamWriteContext().getNestingDepth()));
  }

  private Map<String, TokenBuffer> fieldsOf(Source source) {
    Map<String, TokenBuffer> fields = new LinkedHashMap<>();
    if (bequest.heirs() > 0) {
      Stream.of(source.value(), source.standsFor())
          .map(bequest.fields()::get)
          .filter(Objects::nonNull)
          .forEach(fields::putAll);
    }
    return fields;
  }

  @Override
  public JsonGenerator writeEndObject() {
    Source source = source();
    fieldsOf(source).forEach((name, value) -> value.serialize(plain.writeName(name)));
    if (ended != null && !(source.value() instanceof RootWriter.Holder<?>)) {
      ended.accept(source);
    }
    return super.writeEndObject();
  }
}
