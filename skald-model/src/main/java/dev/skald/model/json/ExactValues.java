package dev.skald.model.json;

import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.net.URI;
import java.util.ArrayList;
import java.util.Currency;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.ext.jdk8.OptionalDoubleDeserializer;
import tools.jackson.databind.module.SimpleDeserializers;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.ArrayType;
import tools.jackson.databind.type.CollectionType;

/**
 * Accepts a single value in an answer only if it would be written as it came, and a set only if it
 * keeps every item. A node's type may be wider than the client's, and Jackson would round, wrap or
 * convert its values. A class that the {@link TypeHash} covers is the same in both builds.
 */
final class ExactValues extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  private static final Set<Class<?>> SINGLE =
      Set.of(
          Boolean.class,
          Character.class,
          String.class,
          UUID.class,
          URI.class,
          Currency.class,
          Date.class);

  /** A field of this type is written without the tag that an enum's interface may ask for. */
  private record Untagged(@Nullable Object value) {}

  private ExactValues() {}

  static JacksonModule module() {
    // Jackson does not offer its reader of OptionalDouble to a modifier.
    SimpleDeserializers unoffered = new SimpleDeserializers();
    unoffered.addDeserializers(
        Map.of(OptionalDouble.class, new Checked(new OptionalDoubleDeserializer(), null)));
    return new SimpleModule("exact")
        .setDeserializers(unoffered)
        .setDeserializerModifier(new ExactValues());
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> standard) {
    Class<?> type = bean.getBeanClass();
    boolean single =
        type.isPrimitive()
            || SINGLE.contains(type)
            || type.getPackageName().equals("java.time")
            || (Annotations.isJdk(type) && type.getSuperclass() == Number.class);
    return single ? new Checked(standard, null) : standard;
  }

  /** Jackson reads a primitive array without asking for a reader of its items. */
  @Override
  public ValueDeserializer<?> modifyArrayDeserializer(
      DeserializationConfig config,
      ArrayType type,
      BeanDescription.Supplier bean,
      ValueDeserializer<?> standard) {
    Class<?> item = type.getContentType().getRawClass();
    return item == byte.class || item == float.class || item == double.class
        ? new Checked(standard, null)
        : standard;
  }

  @Override
  public ValueDeserializer<?> modifyEnumDeserializer(
      DeserializationConfig config,
      JavaType type,
      BeanDescription.Supplier bean,
      ValueDeserializer<?> standard) {
    return Annotations.isPlain(type.getRawClass()) ? new Checked(standard, null) : standard;
  }

  @Override
  public ValueDeserializer<?> modifyCollectionDeserializer(
      DeserializationConfig config,
      CollectionType type,
      BeanDescription.Supplier bean,
      ValueDeserializer<?> standard) {
    return type.isTypeOrSubTypeOf(Set.class) ? new Checked(standard, null) : standard;
  }

  @Override
  public KeyDeserializer modifyKeyDeserializer(
      DeserializationConfig config, JavaType type, KeyDeserializer standard) {
    KeyDeserializer checked = StrictScalars.checkingKeys(type, standard);
    if (!KeyForm.isOneString(type.getRawClass()) || KeyForm.declaresText(type.getRawClass())) {
      return checked;
    }
    // A final toString() looks like the compiler's, so only a key shows that it may be a mask.
    return new KeyDeserializer() {
      @Override
      public Object deserializeKey(String text, DeserializationContext context) {
        Object key = checked.deserializeKey(text, context);
        if (KeyForm.hasOwnToString(key)) {
          throw Problems.field(context.getParser(), "has a key whose text may be a mask");
        }
        return key;
      }
    };
  }

  private static final class Checked extends DelegatingDeserializer {
    /** The class whose field it reads, or null for a whole value. */
    private final @Nullable Class<?> owner;

    Checked(ValueDeserializer<?> standard, @Nullable Class<?> owner) {
      super(standard);
      this.owner = owner;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
      return new Checked(standard, owner);
    }

    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property) {
      return new Checked(
          _delegatee.createContextual(context, property),
          property == null || property.getMember() == null
              ? null
              : property.getMember().getDeclaringClass());
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
      if (isCovered(context)) {
        return _delegatee.deserialize(parser, context);
      }
      JsonToken token = parser.currentToken();
      if (token == JsonToken.START_ARRAY && handledType().isArray()) {
        return unboxed(parser, context);
      }
      TokenStreamContext items = parser.streamReadContext();
      String text = parser.getString();
      Object value = _delegatee.deserialize(parser, context);
      boolean exact =
          value instanceof Set<?> set
              ? set.size() >= items.getEntryCount()
              : isWrittenAs(value, token, text);
      if (!exact) {
        throw Problems.field(parser, "has a value that this build's type would change");
      }
      return value;
    }

    private Object unboxed(JsonParser parser, DeserializationContext context) {
      Class<?> item = handledType().componentType();
      ValueDeserializer<?> reader =
          new Checked(context.findRootValueDeserializer(context.constructType(item)), owner);
      List<Object> items = new ArrayList<>();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        items.add(reader.deserialize(parser, context));
      }
      Object array = Array.newInstance(item, items.size());
      for (int i = 0; i < items.size(); i++) {
        Array.set(array, i, items.get(i));
      }
      return array;
    }

    /** An application's own deserializer asks for whole values too. */
    private boolean isCovered(DeserializationContext context) {
      return context.getAttribute(AbsentFields.COVERED) instanceof Set<?> covered
          && (owner == null ? !covered.isEmpty() : covered.contains(owner));
    }

    private static boolean isWrittenAs(@Nullable Object value, JsonToken token, String text) {
      if (value instanceof String) {
        return token == JsonToken.VALUE_STRING;
      } else if (value instanceof Long || value instanceof Integer) {
        return token == JsonToken.VALUE_NUMBER_INT;
      }
      try (JsonParser own = AnswerJson.parser(Json.writeAnswer(new Untagged(value)))) {
        own.nextToken();
        own.nextName();
        JsonToken written = own.nextToken();
        if (written == token && own.getString().equals(text)) {
          return true;
        }
        return written.isNumeric()
            && token.isNumeric()
            && own.getDecimalValue().compareTo(new BigDecimal(text)) == 0;
      }
    }
  }
}
