package dev.skald.model.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.temporal.Temporal;
import java.util.Calendar;
import java.util.Date;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;

/**
 * Takes a number for a time only where its field has declared that form. Services count in seconds
 * and in milliseconds, and nothing in the number says which.
 */
final class NumberedTimes extends DelegatingDeserializer {
  private static final Set<Class<?>> TIMES =
      Set.of(
          Instant.class,
          OffsetDateTime.class,
          ZonedDateTime.class,
          Duration.class,
          Date.class,
          Calendar.class);

  private static final Pattern NUMBER = Pattern.compile("\\s*[+-]?[0-9.]+\\s*");
  private static final Instant LATEST = Instant.parse("9999-12-31T23:59:59.999999999Z");

  private final boolean declared;

  private NumberedTimes(ValueDeserializer<?> standard, boolean declared) {
    super(standard);
    this.declared = declared;
  }

  static ValueDeserializer<?> guard(Class<?> type, ValueDeserializer<?> standard) {
    return TIMES.contains(type) ? new NumberedTimes(standard, false) : standard;
  }

  @Override
  protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
    return new NumberedTimes(standard, declared);
  }

  @Override
  public ValueDeserializer<?> createContextual(
      DeserializationContext context, @Nullable BeanProperty property) {
    NumberedTimes times = (NumberedTimes) super.createContextual(context, property);
    JsonFormat.Value format = findFormatOverrides(context, property, handledType());
    return new NumberedTimes(
        times._delegatee, format.getShape().isNumeric() || format.hasPattern());
  }

  @Override
  public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
    boolean isNumber =
        parser.currentToken().isNumeric()
            || (parser.hasToken(JsonToken.VALUE_STRING)
                && NUMBER.matcher(parser.getString()).matches());
    if (isNumber && !declared) {
      throw Problems.field(
          parser,
          "is a number, whose unit is not known. Make the field a long, or give it @JsonFormat(shape = NUMBER) for seconds");
    }
    Object value = _delegatee.deserialize(parser, context);
    if (isNumber && value instanceof Temporal time && Instant.from(time).isAfter(LATEST)) {
      throw Problems.field(parser, "is too late for a time in seconds");
    }
    return value;
  }
}
