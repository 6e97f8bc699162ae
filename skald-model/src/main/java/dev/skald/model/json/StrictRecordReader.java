package dev.skald.model.json;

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
import tools.jackson.core.sym.PropertyNameMatcher;
import tools.jackson.core.util.Named;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.std.StdDeserializer;
import tools.jackson.databind.util.NameTransformer;

/**
 * Reads a client's record through its canonical constructor. Every field must be known, and only an
 * optional one may be missing or null.
 */
final class StrictRecordReader extends StdDeserializer<Object> {
  private record Field(String name, boolean optional, ValueDeserializer<Object> reader) {}

  private final JavaType type;
  private final ValueDeserializer<?> standard;
  private final Constructor<?> constructor;
  private Field[] fields = {};

  @SuppressWarnings("NullAway.Init") // Jackson calls resolve() before any read.
  private PropertyNameMatcher names;

  StrictRecordReader(JavaType type, ValueDeserializer<?> standard) {
    super(type);
    this.type = type;
    this.standard = standard;
    constructor = canonicalConstructor(type.getRawClass());
    constructor.setAccessible(true);
  }

  static Constructor<?> canonicalConstructor(Class<?> record) {
    Class<?>[] parameters =
        Arrays.stream(record.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    try {
      return record.getDeclaredConstructor(parameters);
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException(record + " has no canonical constructor", e);
    }
  }

  @Override
  public void resolve(DeserializationContext context) {
    List<Field> found = new ArrayList<>();
    for (RecordField field : RecordField.of(type)) {
      found.add(
          new Field(
              field.name(), field.optional(), context.findRootValueDeserializer(field.type())));
    }
    fields = found.toArray(Field[]::new);
    names =
        context
            .tokenStreamFactory()
            .constructNameMatcher(
                found.stream().map(field -> Named.fromString(field.name)).toList(), false);
  }

  /** Only Jackson's own reader can take the fields from among those of the record's holder. */
  @Override
  @SuppressWarnings("unchecked") // Both read the same record.
  public synchronized ValueDeserializer<Object> unwrappingDeserializer(
      DeserializationContext context, NameTransformer names) {
    standard.resolve(context);
    return (ValueDeserializer<Object>)
        standard.createContextual(context, null).unwrappingDeserializer(context, names);
  }

  @Override
  public boolean isCachable() {
    return true;
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) {
    // After a type's tag, the parser is already inside the object.
    int index =
        switch (parser.currentToken()) {
          case START_OBJECT -> parser.nextNameMatch(names);
          case PROPERTY_NAME -> parser.currentNameMatch(names);
          case END_OBJECT -> PropertyNameMatcher.MATCH_END_OBJECT;
          default -> throw Problems.field(parser, "must be an object");
        };
    @Nullable Object[] values = new Object[fields.length];
    boolean[] given = new boolean[fields.length];
    List<String> others = List.of();
    for (; index != PropertyNameMatcher.MATCH_END_OBJECT; index = parser.nextNameMatch(names)) {
      if (index < 0) {
        if (context.isEnabled(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)) {
          throw unknown(parser.currentName(), parser);
        }
        others = others.isEmpty() ? new ArrayList<>() : others;
        others.add(parser.currentName());
        parser.nextToken();
        parser.skipChildren();
        continue;
      }
      given[index] = true;
      try {
        values[index] = read(fields[index], parser, context);
      } catch (JacksonException e) {
        throw e.prependPath(type, fields[index].name);
      }
    }
    for (int i = 0; i < values.length; i++) {
      if (!given[i]) {
        Misspellings.refuse(type, fields[i].name, others, parser);
      }
      if (values[i] == null) {
        if (!fields[i].optional) {
          throw Problems.field(parser, "is required").prependPath(type, fields[i].name);
        }
        values[i] = fields[i].reader.getNullValue(context);
      }
    }
    return construct(values, parser);
  }

  private JacksonException unknown(String name, JsonParser parser) {
    List<String> known = Arrays.stream(fields).map(Field::name).toList();
    return Problems.field(parser, "is unknown; the fields are " + known).prependPath(type, name);
  }

  private static @Nullable Object read(
      Field field, JsonParser parser, DeserializationContext context) {
    Object value =
        parser.nextToken() == JsonToken.VALUE_NULL
            ? null
            : field.reader.deserialize(parser, context);
    if (value == null && !field.optional) {
      throw Problems.field(parser, "must not be null");
    }
    return value;
  }

  private Object construct(@Nullable Object[] values, JsonParser parser) {
    try {
      return constructor.newInstance(values);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof VirtualMachineError fatal) {
        throw fatal;
      }
      throw Problems.refused(parser, e.getCause());
    } catch (ReflectiveOperationException e) {
      throw Problems.refused(parser, e);
    }
  }
}
