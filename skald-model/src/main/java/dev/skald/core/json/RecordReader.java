package dev.skald.core.json;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.sym.PropertyNameMatcher;
import tools.jackson.core.util.Named;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.std.StdDeserializer;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Reads a record through its canonical constructor. Jackson's own reader can't tell required
 * components from {@link Nullable} ones, or fill in a missing one from an initial state.
 */
final class RecordReader extends StdDeserializer<Object> {
  /** Marks a field that was given as null, as opposed to one that was left out. */
  private static final Object GIVEN_NULL = new Object();

  private record Field(
      String name, RecordField declared, boolean optional, ValueDeserializer<Object> reader) {}

  private final JavaType type;
  private final boolean strict;
  private final Constructor<?> constructor;
  private Field[] fields = {};

  @SuppressWarnings("NullAway.Init") // Jackson calls resolve() before any read.
  private PropertyNameMatcher names;

  RecordReader(JavaType type, boolean strict) {
    super(type);
    this.type = type;
    this.strict = strict;
    Class<?>[] parameters =
        Arrays.stream(type.getRawClass().getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    try {
      constructor = type.getRawClass().getDeclaredConstructor(parameters);
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException(type + " has no canonical constructor", e);
    }
    constructor.setAccessible(true);
  }

  /** A record that uses Jackson's annotations for more than names is left to Jackson. */
  static boolean canRead(Class<?> type) {
    return type.isRecord() && !Annotations.customize(type);
  }

  @Override
  public void resolve(DeserializationContext context) {
    List<Field> found = new ArrayList<>();
    for (RecordField field : RecordField.of(type)) {
      found.add(
          new Field(
              field.name(),
              field,
              field.optional(),
              context.findRootValueDeserializer(field.type())));
    }
    fields = found.toArray(Field[]::new);
    names =
        context
            .tokenStreamFactory()
            .constructNameMatcher(
                found.stream().map(field -> Named.fromString(field.name)).toList(), false);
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
    SkippedFields skipped = strict ? null : SkippedFields.of(context);
    Map<String, TokenBuffer> unknown = skipped == null ? Map.of() : new LinkedHashMap<>();
    for (; index != PropertyNameMatcher.MATCH_END_OBJECT; index = parser.nextNameMatch(names)) {
      if (index < 0) {
        String name = parser.currentName();
        if (skipped == null || index != PropertyNameMatcher.MATCH_UNKNOWN_NAME) {
          List<String> known = Arrays.stream(fields).map(Field::name).toList();
          throw Problems.field(parser, "is unknown; the fields are " + known)
              .prependPath(type, name);
        }
        parser.nextToken();
        unknown.put(name, SkippedFields.copy(parser, context));
        continue;
      }
      try {
        values[index] = read(fields[index], parser, context);
      } catch (JacksonException e) {
        throw e.prependPath(type, fields[index].name);
      }
    }
    for (int i = 0; i < values.length; i++) {
      if (values[i] == null && !unknown.isEmpty()) {
        throw SkippedFields.renamed(
            parser, type, fields[i].name, unknown.keySet().iterator().next());
      } else if (values[i] == null) {
        values[i] = missing(fields[i], parser, context);
      } else if (values[i] == GIVEN_NULL) {
        values[i] = null;
      }
    }
    Object record = construct(values, parser);
    if (skipped != null) {
      skipped.made(record, null);
      unknown.forEach((name, value) -> skipped.add(record, name, value));
    }
    return record;
  }

  private Object read(Field field, JsonParser parser, DeserializationContext context) {
    Object value =
        parser.nextToken() == JsonToken.VALUE_NULL
            ? null
            : field.reader.deserialize(parser, context);
    if (value == null) {
      if (strict && !field.optional) {
        throw Problems.field(parser, "must not be null");
      }
      value = field.reader.getNullValue(context);
      return value == null ? GIVEN_NULL : value;
    }
    return value;
  }

  private @Nullable Object missing(Field field, JsonParser parser, DeserializationContext context) {
    if (!strict) {
      return MissingFields.valueFor(type, field.declared, context);
    }
    if (!field.optional) {
      throw Problems.field(parser, "is required").prependPath(type, field.name);
    }
    return field.reader.getNullValue(context);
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
