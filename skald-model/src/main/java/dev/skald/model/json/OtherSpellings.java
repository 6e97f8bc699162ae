package dev.skald.model.json;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.Calendar;
import java.util.Date;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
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
import tools.jackson.databind.deser.std.StdConvertingDeserializer;
import tools.jackson.databind.ext.jdk8.OptionalIntDeserializer;
import tools.jackson.databind.ext.jdk8.OptionalLongDeserializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.ArrayType;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Accepts {@code 1250.0} for a whole number, a space for a time's {@code T}, and {@code 1h30m} for
 * a duration. Each is put in its usual spelling, so it is checked and read as that would be.
 */
final class OtherSpellings extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  /** From here on, a sender that holds numbers as doubles may have rounded them. */
  private static final BigDecimal INEXACT = BigDecimal.valueOf(1L << 53);

  private static final Set<Class<?>> WHOLE_ARRAYS =
      Set.of(long[].class, int[].class, short[].class);

  private static final Set<Class<?>> TIMES =
      Set.of(
          Instant.class,
          OffsetDateTime.class,
          ZonedDateTime.class,
          LocalDateTime.class,
          Date.class,
          Calendar.class);

  private OtherSpellings() {}

  /** Add it before the modules that check these types, so that its readers wrap theirs. */
  static JacksonModule module() {
    // Jackson does not offer its readers of these two to a modifier.
    return new SimpleModule("spellings")
        .addDeserializer(OptionalInt.class, ofWholeNumbers(new OptionalIntDeserializer()))
        .addDeserializer(OptionalLong.class, ofWholeNumbers(new OptionalLongDeserializer()))
        .setDeserializerModifier(new OtherSpellings());
  }

  @SuppressWarnings("unchecked") // It returns what its delegate does.
  static <T> ValueDeserializer<T> ofWholeNumbers(ValueDeserializer<T> standard) {
    return (ValueDeserializer<T>) new WholeNumbers(standard);
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> standard) {
    Class<?> type = bean.getBeanClass();
    if (Problems.WHOLE_NUMBERS.contains(type) || WHOLE_ARRAYS.contains(type)) {
      return new WholeNumbers(standard);
    }
    UnaryOperator<String> respell = respellerOf(type);
    return respell == null ? standard : new Texts(standard, respell);
  }

  @Override
  public ValueDeserializer<?> modifyArrayDeserializer(
      DeserializationConfig config,
      ArrayType type,
      BeanDescription.Supplier bean,
      ValueDeserializer<?> standard) {
    // One that converts reads each item with a reader that is wrapped already.
    return standard instanceof StdConvertingDeserializer
        ? standard
        : modifyDeserializer(config, bean, standard);
  }

  @Override
  public KeyDeserializer modifyKeyDeserializer(
      DeserializationConfig config, JavaType type, KeyDeserializer standard) {
    UnaryOperator<String> respell = respellerOf(type.getRawClass());
    if (respell == null) {
      return standard;
    }
    return new KeyDeserializer() {
      @Override
      public Object deserializeKey(String text, DeserializationContext context) {
        return standard.deserializeKey(respell.apply(text), context);
      }
    };
  }

  private static @Nullable UnaryOperator<String> respellerOf(Class<?> type) {
    if (type == Duration.class) {
      return OtherSpellings::isoDuration;
    }
    return TIMES.contains(type) ? Notations::isoTime : null;
  }

  private static String isoDuration(String text) {
    OptionalLong millis = text.startsWith("P") ? OptionalLong.empty() : Notations.millis(text);
    return millis.isPresent() ? Duration.ofMillis(millis.getAsLong()).toString() : text;
  }

  private static @Nullable Object read(
      ValueDeserializer<?> reader, TokenBuffer usual, DeserializationContext context) {
    try (JsonParser tokens = usual.asParserOnFirstToken(context)) {
      return reader.deserialize(tokens, context);
    }
  }

  private static final class WholeNumbers extends DelegatingDeserializer {
    WholeNumbers(ValueDeserializer<?> standard) {
      super(standard);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
      return new WholeNumbers(standard);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
      boolean isArray = parser.hasToken(JsonToken.START_ARRAY);
      if (!isArray && !parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
        return _delegatee.deserialize(parser, context);
      }
      TokenBuffer usual = context.bufferForInputBuffering(parser);
      if (isArray) {
        usual.writeStartArray();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          copy(parser, usual);
        }
        usual.writeEndArray();
      } else {
        copy(parser, usual);
      }
      return read(_delegatee, usual, context);
    }

    private static void copy(JsonParser parser, TokenBuffer usual) {
      BigDecimal number = parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT) ? decimal(parser) : null;
      if (number != null && number.scale() <= 0 && number.abs().compareTo(INEXACT) < 0) {
        usual.writeNumber(number.longValueExact());
      } else {
        usual.copyCurrentStructure(parser);
      }
    }

    private static BigDecimal decimal(JsonParser parser) {
      try {
        return parser.getDecimalValue().stripTrailingZeros();
      } catch (NumberFormatException | ArithmeticException hugeExponent) {
        throw Problems.field(parser, "is out of range");
      }
    }
  }

  private static final class Texts extends DelegatingDeserializer {
    private final UnaryOperator<String> respell;

    Texts(ValueDeserializer<?> standard, UnaryOperator<String> respell) {
      super(standard);
      this.respell = respell;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
      return new Texts(standard, respell);
    }

    /** A field with a pattern has said how it is spelt. */
    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property) {
      Texts texts = (Texts) super.createContextual(context, property);
      return findFormatOverrides(context, property, handledType()).hasPattern()
          ? texts._delegatee
          : texts;
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
      String text = parser.hasToken(JsonToken.VALUE_STRING) ? parser.getString() : "";
      String respelt = respell.apply(text);
      if (respelt.equals(text)) {
        return _delegatee.deserialize(parser, context);
      }
      TokenBuffer usual = context.bufferForInputBuffering(parser);
      usual.writeString(respelt);
      return read(_delegatee, usual, context);
    }
  }
}
