package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JacksonAnnotation;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.sym.PropertyNameMatcher;
import tools.jackson.core.util.Named;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.std.StdDeserializer;

/**
 * Reads a record through its canonical constructor. Jackson's own reader can't tell required
 * components from {@link Nullable} ones, or fill in a missing one from an initial state.
 */
final class RecordReader extends StdDeserializer<Object> {
  /** The attribute that holds the value from which missing fields are taken. */
  static final Object INITIAL = new Object();

  /** Marks a field that was given as null, as opposed to one that was left out. */
  private static final Object GIVEN_NULL = new Object();

  private record Field(
      String name, JavaType type, boolean optional, ValueDeserializer<Object> reader) {}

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
    return type.isRecord()
        && Stream.<AnnotatedElement[]>of(
                new Class<?>[] {type}, type.getDeclaredMethods(), type.getDeclaredConstructors())
            .flatMap(Arrays::stream)
            .flatMap(element -> Arrays.stream(element.getDeclaredAnnotations()))
            .map(Annotation::annotationType)
            .filter(kind -> kind != JsonProperty.class && kind != JsonTypeName.class)
            .noneMatch(kind -> kind.isAnnotationPresent(JacksonAnnotation.class));
  }

  @Override
  public void resolve(DeserializationContext context) {
    List<Field> found = new ArrayList<>();
    for (RecordField field : RecordField.of(type)) {
      found.add(
          new Field(
              field.name(),
              field.type(),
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
    for (; index >= 0; index = parser.nextNameMatch(names)) {
      try {
        values[index] = read(fields[index], parser, context);
      } catch (JacksonException e) {
        throw e.prependPath(type, fields[index].name);
      }
    }
    if (index != PropertyNameMatcher.MATCH_END_OBJECT) {
      List<String> known = Arrays.stream(fields).map(Field::name).toList();
      throw Problems.field(parser, "is unknown; the fields are " + known)
          .prependPath(type, parser.currentName());
    }
    for (int i = 0; i < values.length; i++) {
      if (values[i] == null) {
        values[i] = missing(fields[i], parser, context);
      } else if (values[i] == GIVEN_NULL) {
        values[i] = null;
      }
    }
    return construct(values, parser);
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
    if (strict) {
      check(value, parser);
    }
    return value;
  }

  /** Refuses what Jackson lets through, but would not survive being stored or used as a key. */
  private static void check(Object value, JsonParser parser) {
    if (value instanceof String text) {
      for (int i = 0; i < text.length(); i++) {
        if (Character.isSurrogate(text.charAt(i))
            && Character.isBmpCodePoint(text.codePointAt(i++))) {
          throw Problems.field(parser, "is not valid Unicode");
        }
      }
    } else if ((value instanceof Double wide && !Double.isFinite(wide))
        || (value instanceof Float narrow && !Float.isFinite(narrow))) {
      throw Problems.field(parser, "is out of range");
    }
  }

  private @Nullable Object missing(Field field, JsonParser parser, DeserializationContext context) {
    if (strict && !field.optional) {
      throw Problems.field(parser, "is required").prependPath(type, field.name);
    }
    Object initial = locate(context.getAttribute(INITIAL), parser.streamReadContext());
    if (type.getRawClass().isInstance(initial)) {
      return component(initial, field.name);
    }
    if (field.optional) {
      return field.reader.getNullValue(context);
    }
    boolean hasEmptyValue =
        field.type.isPrimitive()
            || field.type.isContainerType()
            || field.type.hasRawClass(String.class);
    return hasEmptyValue ? field.reader.getEmptyValue(context) : null;
  }

  /** The part of {@code initial} that lies where the parser is. A list has no such parts. */
  private static @Nullable Object locate(@Nullable Object initial, TokenStreamContext place) {
    if (initial == null || place.inRoot()) {
      return initial;
    }
    return place.inObject()
        ? component(locate(initial, place.getParent()), place.currentName())
        : null;
  }

  private static @Nullable Object component(@Nullable Object record, String name) {
    if (!(record instanceof Record)) {
      return null;
    }
    for (RecordComponent component : record.getClass().getRecordComponents()) {
      if (RecordField.nameOf(component).equals(name)) {
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        try {
          return accessor.invoke(record);
        } catch (ReflectiveOperationException e) {
          throw new BadJsonException("The initial value of \"" + name + "\" can't be read");
        }
      }
    }
    return null;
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
