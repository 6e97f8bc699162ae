package dev.skald.core.json;

import java.lang.annotation.Annotation;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.JacksonSerializable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.util.ClassUtil;
import tools.jackson.databind.util.Converter;

/** Asks a field's own {@code @JsonSerialize} how it stores a constant, for {@link OwnFallbacks}. */
record FieldSpelling(@Nullable BeanProperty field) {
  static final FieldSpelling NONE = new FieldSpelling(null);

  /** The properties of what a builder builds. There are none for another class. */
  private static final ClassValue<List<BeanPropertyDefinition>> BUILT =
      new ClassValue<>() {
        @Override
        protected List<BeanPropertyDefinition> computeValue(Class<?> builder) {
          return Stream.of(builder.getDeclaredMethods())
              .filter(method -> method.getParameterCount() == 0)
              .map(Method::getReturnType)
              .filter(type -> isBuiltBy(type, builder))
              .flatMap(type -> Annotations.describe(type).findProperties().stream())
              .toList();
        }
      };

  /** Whether the field may store {@code constant}, as its value or as an item, with that text. */
  boolean mayWrite(@Nullable Object constant, String text) {
    JsonSerialize own = annotation(JsonSerialize.class);
    if (field == null || own == null) {
      return false;
    }
    // Jackson gives no content type to an Iterable, a map's entry or a wrapper.
    boolean holdsItems =
        field.getType().getContentType() != null
            || (constant != null && !field.getType().getRawClass().isInstance(constant));
    if (holdsItems && writesWhole(own)) {
      return true;
    }
    if (constant == null) {
      return own.nullsUsing() != ValueSerializer.None.class
          && mayWrite(null, text, Converter.None.class, own.nullsUsing(), false);
    }
    return holdsItems
        ? mayWrite(constant, text, own.contentConverter(), own.contentUsing(), false)
        : mayWrite(constant, text, own.converter(), own.using(), false);
  }

  boolean mayWriteKey(@Nullable Object constant, String text) {
    JsonSerialize own = annotation(JsonSerialize.class);
    return own != null
        && (writesWhole(own)
            || (isNested() && writesItems(own))
            || (constant != null
                && mayWrite(constant, text, Converter.None.class, own.keyUsing(), true)));
  }

  /** Whether its items may be containers too. */
  private boolean isNested() {
    JavaType items = field == null ? null : field.getType().getContentType();
    return items == null || items.getContentType() != null;
  }

  /** An annotation that the field is written by. A builder's field is written by what it builds. */
  <A extends Annotation> @Nullable A annotation(Class<A> kind) {
    A own = field == null ? null : field.getAnnotation(kind);
    if (own != null || field == null || field.getMember() == null) {
      return own;
    }
    String name = field.getName();
    return BUILT.get(field.getMember().getDeclaringClass()).stream()
        .filter(property -> property.getName().equals(name) && property.getAccessor() != null)
        .map(property -> property.getAccessor().getAnnotation(kind))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private static boolean isBuiltBy(Class<?> type, Class<?> builder) {
    JsonDeserialize reading =
        Annotations.isJdk(type) ? null : Annotations.ofClass(type, JsonDeserialize.class);
    return reading != null && builder.isAssignableFrom(reading.builder());
  }

  /** Code that writes a whole container can't be asked about one item. */
  private static boolean writesWhole(JsonSerialize own) {
    return own.using() != ValueSerializer.None.class || own.converter() != Converter.None.class;
  }

  private static boolean writesItems(JsonSerialize own) {
    return own.contentUsing() != ValueSerializer.None.class
        || own.contentConverter() != Converter.None.class;
  }

  /** Code that fails here, or gives another text each time, may write anything. */
  private boolean mayWrite(
      @Nullable Object constant, String text, Class<?> converter, Class<?> writer, boolean key) {
    Sample sample = new Sample(field, constant, converter, writer, key);
    try {
      String json = Mappers.STORE.writeValueAsString(sample);
      return has(json, text) || !json.equals(Mappers.STORE.writeValueAsString(sample));
    } catch (RuntimeException cannotTell) {
      return true;
    }
  }

  private static boolean has(String json, String text) {
    try (JsonParser tokens = Mappers.STORE.createParser(json)) {
      for (JsonToken token = tokens.nextToken(); token != null; token = tokens.nextToken()) {
        if (text.equals(tokens.getString())) {
          return true;
        }
      }
      return false;
    }
  }

  /** One constant, as that code writes it. */
  private record Sample(
      @Nullable BeanProperty field,
      @Nullable Object constant,
      Class<?> converter,
      Class<?> writer,
      boolean key)
      implements JacksonSerializable {
    @Override
    @SuppressWarnings("unchecked") // Code for another type throws.
    public void serialize(JsonGenerator out, SerializationContext context) {
      Object value =
          converter == Converter.None.class
              ? constant
              : ((Converter<Object, ?>) ClassUtil.createInstance(converter, true))
                  .convert(context, constant);
      if (writer == ValueSerializer.None.class) {
        context.writeValue(out, value);
        return;
      }
      ValueSerializer<?> own = (ValueSerializer<?>) ClassUtil.createInstance(writer, true);
      own.resolve(context);
      if (key) {
        out.writeStartObject();
      }
      context.handlePrimaryContextualization(own, field).serialize(value, out, context);
      if (key) {
        out.writeNull().writeEndObject();
      }
    }

    @Override
    public void serializeWithType(
        JsonGenerator out, SerializationContext context, TypeSerializer tags) {
      serialize(out, context);
    }
  }
}
