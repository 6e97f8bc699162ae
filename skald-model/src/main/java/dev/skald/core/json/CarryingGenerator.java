package dev.skald.core.json;

import java.io.ByteArrayOutputStream;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.util.JsonGeneratorDelegate;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.util.TokenBuffer;

/** Writes each record's {@link UnknownFields} after its own. */
final class CarryingGenerator extends JsonGeneratorDelegate {
  private final Lineage.Bequest bequest;

  /** Adds no marks, since those fields bring their own. */
  private final JsonGenerator plain;

  private CarryingGenerator(JsonGenerator plain, boolean marked, Lineage.Bequest bequest) {
    super(marked ? new ClassMarks.Generator(plain) : plain, false);
    this.plain = plain;
    this.bequest = bequest;
  }

  /** With {@code marked}, it also writes {@link ClassMarks}. */
  static byte[] write(
      ObjectWriter writer, @Nullable Object value, Lineage.Bequest bequest, boolean marked) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator json =
        new CarryingGenerator(writer.createGenerator(bytes), marked, bequest)) {
      writer.writeValue(json, value);
    } catch (JacksonException e) {
      throw Problems.writing(e);
    }
    return bytes.toByteArray();
  }

  @Override
  public JsonGenerator writeEndObject() {
    Map<String, TokenBuffer> fields =
        bequest.heirs() == 0 ? null : bequest.fields().get(currentValue());
    if (fields != null) {
      fields.forEach((name, value) -> value.serialize(plain.writeName(name)));
    }
    return super.writeEndObject();
  }
}
