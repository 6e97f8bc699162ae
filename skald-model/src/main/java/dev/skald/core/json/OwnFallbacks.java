package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ContextualKeyDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.deser.std.StdScalarDeserializer;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.jsontype.TypeDeserializer;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Keeps the creator or deserializer of an enum, or of a class that stands for a text, from putting
 * its fallback in place of a newer build's constant, which the next write would erase. The fallback
 * is what it gives for nonsense. Another spelling of any other constant, such as its former name,
 * is still read.
 */
final class OwnFallbacks extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  /** A creator may fall back on one side of its numbers alone, and throw on the other. */
  private static final List<String> NUMBERS = List.of("32767", "-32767");

  private static final List<String> TEXTS = List.of("no such constant", "32767", "-32767");

  @Override
  public ValueDeserializer<?> modifyEnumDeserializer(
      DeserializationConfig config,
      JavaType type,
      BeanDescription.Supplier bean,
      ValueDeserializer<?> standard) {
    return Annotations.any(type.getRawClass()) ? new Reader(standard) : standard;
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> standard) {
    return standard instanceof BeanDeserializerBase
            && Annotations.any(bean.getBeanClass())
            && Annotations.describe(bean.getBeanClass()).findJsonValueAccessor() != null
        ? new TextReader(standard, FieldSpelling.NONE)
        : standard;
  }

  @Override
  public KeyDeserializer modifyKeyDeserializer(
      DeserializationConfig config, JavaType type, KeyDeserializer standard) {
    return hasConstants(type) && Annotations.any(type.getRawClass())
        ? new KeyReader(standard)
        : standard;
  }

  /** Whether it is an enum, or a class that stands for a text. */
  static boolean hasConstants(@Nullable JavaType type) {
    if (type == null || type.isEnumType()) {
      return type != null;
    }
    Class<?> raw = type.getRawClass();
    try {
      AnnotatedMember text =
          !Annotations.isJdk(raw) && Annotations.all(raw).anyMatch(JsonValue.class::isInstance)
              ? Annotations.describe(raw).findJsonValueAccessor()
              : null;
      return text != null && text.getRawType() == String.class;
    } catch (LinkageError | TypeNotPresentException lacksADependency) {
      return false;
    }
  }

  /** A class need not have an {@code equals}, so its instances are compared as they are stored. */
  private static boolean same(@Nullable Object one, @Nullable Object other) {
    return (one == null || other == null || one instanceof Enum<?>)
        ? Objects.equals(one, other)
        : Mappers.STORE.valueToTree(one).equals(Mappers.STORE.valueToTree(other));
  }

  private static boolean isSpelt(@Nullable Object constant, String stored) {
    if (constant == null || (constant instanceof Enum<?> named && named.name().equals(stored))) {
      return constant != null;
    }
    JsonNode json = Mappers.STORE.valueToTree(constant);
    // A type's tag is written around the text.
    return (json.isContainer() ? json.values() : List.of(json))
        .stream().anyMatch(text -> text.asString("").equals(stored));
  }

  @SuppressWarnings("EnumOrdinal")
  private static boolean isIndexOf(@Nullable Object constant, String stored) {
    return constant instanceof Enum<?> named && Integer.toString(named.ordinal()).equals(stored);
  }

  private static RuntimeException unknown(JsonParser parser) {
    return Problems.field(parser, "has a constant that this build lacks");
  }

  /** For one value. */
  static final class Reader extends StdScalarDeserializer<Object> {
    private final ValueDeserializer<?> own;

    /** Whether its field's format stores a constant's position. */
    private final boolean byIndex;

    private final FieldSpelling spelling;

    Reader(ValueDeserializer<?> own) {
      this(own, false, FieldSpelling.NONE);
    }

    private Reader(ValueDeserializer<?> own, boolean byIndex, FieldSpelling spelling) {
      super(Enum.class);
      this.own = own;
      this.byIndex = byIndex;
      this.spelling = spelling;
    }

    @Override
    public void resolve(DeserializationContext context) {
      own.resolve(context);
    }

    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property) {
      ValueDeserializer<?> reader = own.createContextual(context, property);
      FieldSpelling field = new FieldSpelling(property);
      JsonFormat format = field.annotation(JsonFormat.class);
      boolean index =
          format != null
              && (format.shape().isNumeric() || format.shape() == JsonFormat.Shape.ARRAY);
      return new Reader(reader, index, field);
    }

    @Override
    public @Nullable Object getNullValue(DeserializationContext context) {
      return own.getNullValue(context);
    }

    @Override
    public @Nullable Object getAbsentValue(DeserializationContext context) {
      return own.getAbsentValue(context);
    }

    @Override
    public @Nullable Object getEmptyValue(DeserializationContext context) {
      return own.getEmptyValue(context);
    }

    @Override
    public @Nullable Object deserializeWithType(
        JsonParser parser, DeserializationContext context, TypeDeserializer tags) {
      return own.deserializeWithType(parser, context, tags);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
      if (!parser.currentToken().isScalarValue()) {
        return own.deserialize(parser, context);
      }
      boolean numeric = parser.currentToken().isNumeric();
      String stored = parser.getString();
      Object constant = own.deserialize(parser, context);
      if (!isSpelt(constant, stored)
          && !(byIndex && isIndexOf(constant, stored))
          && (numeric ? NUMBERS : TEXTS)
              .stream().anyMatch(text -> gives(own, constant, text, numeric, context))
          && !spelling.mayWrite(constant, stored)) {
        throw unknown(parser);
      }
      return constant;
    }
  }

  private static boolean gives(
      ValueDeserializer<?> own,
      @Nullable Object constant,
      String text,
      boolean numeric,
      DeserializationContext context) {
    try (TokenBuffer nonsense = TokenBuffer.forGeneration()) {
      if (numeric) {
        nonsense.writeNumber(Integer.parseInt(text));
      } else {
        nonsense.writeString(text);
      }
      try (JsonParser parser = nonsense.asParserOnFirstToken(context)) {
        return same(constant, own.deserialize(parser, context));
      }
    } catch (RuntimeException hasNone) {
      return false;
    }
  }

  /** For a class with a {@code @JsonValue}. */
  private static final class TextReader extends DelegatingDeserializer {
    private final FieldSpelling spelling;

    TextReader(ValueDeserializer<?> own, FieldSpelling spelling) {
      super(own);
      this.spelling = spelling;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> own) {
      return new TextReader(own, spelling);
    }

    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property) {
      ValueDeserializer<?> reader = getDelegatee().createContextual(context, property);
      boolean formatted = property != null && property.getAnnotation(JsonFormat.class) != null;
      return formatted ? reader : new TextReader(reader, new FieldSpelling(property));
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
      String stored = parser.hasToken(JsonToken.VALUE_STRING) ? parser.getString() : null;
      Object value = super.deserialize(parser, context);
      if (stored != null
          && !isSpelt(value, stored)
          && gives(getDelegatee(), value, TEXTS.getFirst(), false, context)
          && !spelling.mayWrite(value, stored)) {
        throw unknown(parser);
      }
      return value;
    }
  }

  static final class KeyReader extends KeyDeserializer implements ContextualKeyDeserializer {
    private final KeyDeserializer own;
    private final FieldSpelling spelling;

    KeyReader(KeyDeserializer own) {
      this(own, FieldSpelling.NONE);
    }

    private KeyReader(KeyDeserializer own, FieldSpelling spelling) {
      this.own = own;
      this.spelling = spelling;
    }

    @Override
    public void resolve(DeserializationContext context) {
      own.resolve(context);
    }

    @Override
    public KeyDeserializer createContextual(
        DeserializationContext context, @Nullable BeanProperty property) {
      KeyDeserializer reader =
          own instanceof ContextualKeyDeserializer contextual
              ? contextual.createContextual(context, property)
              : own;
      return new KeyReader(reader, new FieldSpelling(property));
    }

    @Override
    public Object deserializeKey(String stored, DeserializationContext context) {
      Object constant = own.deserializeKey(stored, context);
      if (!isKey(constant, stored)
          && TEXTS.stream().anyMatch(text -> gives(constant, text, context))
          && !spelling.mayWriteKey(constant, stored)) {
        throw unknown(context.getParser());
      }
      return constant;
    }

    private static boolean isKey(@Nullable Object constant, String stored) {
      return isSpelt(constant, stored)
          || (constant != null && Mappers.STORE.valueToTree(Map.of(constant, 0)).has(stored));
    }

    private boolean gives(
        @Nullable Object constant, String nonsense, DeserializationContext context) {
      try {
        return same(constant, own.deserializeKey(nonsense, context));
      } catch (RuntimeException hasNone) {
        return false;
      }
    }
  }
}
