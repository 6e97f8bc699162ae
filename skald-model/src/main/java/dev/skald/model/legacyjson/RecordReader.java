package dev.skald.model.legacyjson;

import dev.skald.api.Unknown;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.std.StdDeserializer;

/** Reads a record that has no form of its own, through its canonical constructor. */
final class RecordReader extends StdDeserializer<Object> {
  private final JavaType type;
  private final List<RecordField> fields;
  private final List<@Nullable String> names;

  RecordReader(JavaType type) {
    super(type);
    this.type = type;
    fields = RecordField.of(type);
    names =
        fields.stream()
            .<@Nullable String>map(field -> isUnknown(field) ? null : field.name())
            .toList();
  }

  private static boolean isUnknown(RecordField field) {
    return field.type().hasRawClass(Unknown.class);
  }

  @Override
  public boolean isCachable() {
    return true;
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) {
    // After a type's tag, the parser is already inside the object.
    String name =
        switch (parser.currentToken()) {
          case START_OBJECT -> parser.nextName();
          case PROPERTY_NAME -> parser.currentName();
          case END_OBJECT -> null;
          default -> context.reportInputMismatch(type, "it must be an object");
        };
    @Nullable Object[] values = new Object[fields.size()];
    boolean[] stored = new boolean[values.length];
    List<String> unknown = new ArrayList<>();
    for (; name != null; name = parser.nextName()) {
      int index = names.indexOf(name);
      parser.nextToken();
      if (index < 0) {
        unknown.add(name);
        parser.skipChildren();
      } else {
        values[index] = read(fields.get(index), parser, context);
        stored[index] = true;
      }
    }
    Reading reading = Reading.of(context);
    for (int i = 0; i < values.length; i++) {
      if (!stored[i] && names.get(i) != null && !unknown.isEmpty()) {
        throw OldJsonException.renamed(fields.get(i).name(), unknown.getFirst());
      } else if (!stored[i]) {
        values[i] = MissingFields.valueFor(type, fields.get(i), context);
      }
    }
    Object record = construct(values, context);
    unknown.forEach(each -> reading.skipped(record, each));
    return record;
  }

  private @Nullable Object read(
      RecordField field, JsonParser parser, DeserializationContext context) {
    try {
      ValueDeserializer<Object> reader = context.findRootValueDeserializer(field.type());
      Object value =
          parser.hasToken(JsonToken.VALUE_NULL) ? null : reader.deserialize(parser, context);
      return value == null ? reader.getNullValue(context) : value;
    } catch (JacksonException e) {
      throw e.prependPath(type, field.name());
    }
  }

  private Object construct(@Nullable Object[] values, DeserializationContext context) {
    Class<?> raw = type.getRawClass();
    try {
      Constructor<?> constructor =
          raw.getDeclaredConstructor(
              Arrays.stream(raw.getRecordComponents())
                  .map(RecordComponent::getType)
                  .toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor.newInstance(values);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof VirtualMachineError fatal) {
        throw fatal;
      }
      throw context.instantiationException(raw, e.getCause());
    } catch (ReflectiveOperationException e) {
      throw context.instantiationException(raw, e);
    }
  }
}
