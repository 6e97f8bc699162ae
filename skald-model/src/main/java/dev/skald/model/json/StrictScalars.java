package dev.skald.model.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.Year;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.Calendar;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TimeZone;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.util.JsonParserDelegate;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.jackson.JsonNodeDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.ext.jdk8.OptionalDoubleDeserializer;
import tools.jackson.databind.jsontype.TypeDeserializer;
import tools.jackson.databind.module.SimpleDeserializers;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.type.ArrayType;

/**
 * Refuses the single values of a client's JSON that Jackson would guess at, or that could not be
 * used safely. It wraps Jackson's reader of each such type, so it holds in lists and maps too.
 */
final class StrictScalars extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  /** Adding 1 to 1e-30000000 would take 30 million digits. */
  private static final int MAX_SCALE = 1000;

  private static final Pattern NUMERAL = Pattern.compile("\\s*[-+]?[0-9.]*\\s*");
  private static final Map<Class<?>, DateTimeFormatter> LOCAL_FORMS =
      Map.of(
          LocalDate.class, DateTimeFormatter.ISO_LOCAL_DATE,
          LocalTime.class, DateTimeFormatter.ISO_LOCAL_TIME,
          LocalDateTime.class, DateTimeFormatter.ISO_LOCAL_DATE_TIME);

  /** A day that exists, perhaps with a time in whole milliseconds, and perhaps with an offset. */
  private static final DateTimeFormatter OLD_DATE =
      DateTimeFormatter.ofPattern(
              "uuuu-MM-dd['T'HH:mm[:ss[.[SSS][SS][S]]][XXX][XX][X]]", Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private static final List<Class<?>> CHECKED =
      List.of(
          String.class,
          CharSequence.class,
          StringBuilder.class,
          Object.class,
          Number.class,
          BigDecimal.class);

  private static final List<Class<?>> FLOATING_TYPES =
      List.of(double.class, Double.class, float.class, Float.class, double[].class, float[].class);

  /** What a value's token must be, before Jackson reads it. */
  private enum Form {
    ANY,
    /** Jackson would take -0 for the whole number 0. */
    FLOATING,
    /** Jackson would take a number for a character's code, and blank text for null. */
    TEXT,
    /** Jackson would take a number, even a quoted one, for seconds or for days. */
    TIME,
    /** Jackson would take 128 to 255 for negative numbers. */
    BYTE,
    /** Jackson would take any name that it does not know for GMT. */
    ZONE
  }

  /** The keys so far of the map that the parser is in. */
  private record Keys(Set<Object> met) {
    /** False if the map has had this key in another spelling, whose value would be dropped. */
    static boolean isNew(Object key, JsonParser parser) {
      Keys keys = parser.currentValue() instanceof Keys known ? known : new Keys(new HashSet<>());
      parser.assignCurrentValue(keys);
      return keys.met.add(key instanceof BigDecimal number ? number.stripTrailingZeros() : key);
    }
  }

  private StrictScalars() {}

  static JacksonModule module() {
    // Jackson does not offer its readers of trees and of OptionalDouble to a modifier.
    SimpleDeserializers unoffered = new SimpleDeserializers();
    for (Class<?> type : List.of(JsonNode.class, ObjectNode.class, ArrayNode.class)) {
      unoffered.addDeserializers(
          Map.of(type, new Checked(JsonNodeDeserializer.getDeserializer(type), Form.ANY)));
    }
    unoffered.addDeserializers(
        Map.of(OptionalDouble.class, new Checked(new OptionalDoubleDeserializer(), Form.FLOATING)));
    return new SimpleModule("scalars")
        .setDeserializers(unoffered)
        .setDeserializerModifier(new StrictScalars());
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> standard) {
    Class<?> type = bean.getBeanClass();
    Form form = formOf(type);
    return form != Form.ANY || CHECKED.contains(type) ? new Checked(standard, form) : standard;
  }

  @Override
  public ValueDeserializer<?> modifyArrayDeserializer(
      DeserializationConfig config,
      ArrayType type,
      BeanDescription.Supplier bean,
      ValueDeserializer<?> standard) {
    return modifyDeserializer(config, bean, standard);
  }

  @Override
  public KeyDeserializer modifyKeyDeserializer(
      DeserializationConfig config, JavaType type, KeyDeserializer standard) {
    return checkingKeys(type, standard);
  }

  /** Refuses a key that would not be written as it came, or that its map has had already. */
  static KeyDeserializer checkingKeys(JavaType type, KeyDeserializer standard) {
    boolean time = formOf(type.getRawClass()) == Form.TIME;
    return new KeyDeserializer() {
      @Override
      public Object deserializeKey(String text, DeserializationContext context) {
        Object key = standard.deserializeKey(text, context);
        // "01" would come back as "1".
        boolean whole = key instanceof Long || key instanceof Integer || key instanceof Short;
        if (key == null
            || problemWith(key) != null
            || ((whole || key instanceof Byte) && !key.toString().equals(text))
            || (time && !isTime(text, type.getRawClass()))) {
          throw Problems.field(context.getParser(), "has a key that is not valid");
        }
        if (!(key instanceof String) && !Keys.isNew(key, context.getParser())) {
          throw Problems.field(context.getParser(), "has the same key twice, spelt differently");
        }
        return key;
      }
    };
  }

  private static Form formOf(Class<?> type) {
    if (type == byte.class || type == Byte.class) {
      return Form.BYTE;
    }
    if (FLOATING_TYPES.contains(type)) {
      return Form.FLOATING;
    }
    if (type == TimeZone.class) {
      return Form.ZONE;
    }
    if (List.of(char.class, Character.class, char[].class, byte[].class, UUID.class, URI.class)
        .contains(type)) {
      return Form.TEXT;
    }
    boolean time =
        List.of(TemporalAccessor.class, TemporalAmount.class, Date.class, Calendar.class).stream()
            .anyMatch(kind -> kind.isAssignableFrom(type));
    return time && Annotations.isJdk(type) && type != Year.class && type != Month.class
        ? Form.TIME
        : Form.ANY;
  }

  static boolean isTimeType(Class<?> type) {
    return formOf(type) == Form.TIME;
  }

  private static boolean isZone(String name) {
    return name.equals("GMT") || !TimeZone.getTimeZone(name).getID().equals("GMT");
  }

  /**
   * Jackson would also cut a whole timestamp down to a local date or time, whatever its zone, and
   * take 30 February for a {@link Date} in March.
   */
  private static boolean isTime(String text, Class<?> type) {
    DateTimeFormatter form =
        type == Date.class || Calendar.class.isAssignableFrom(type)
            ? OLD_DATE
            : LOCAL_FORMS.get(type);
    try {
      return form != null ? form.parse(text) != null : !NUMERAL.matcher(text).matches();
    } catch (DateTimeParseException other) {
      return false;
    }
  }

  /** What is wrong with a value that has been read, or null. */
  private static @Nullable String problemWith(@Nullable Object value) {
    if (value instanceof String text) {
      return isUnicode(text) ? null : "is not valid Unicode";
    }
    return switch (value) {
      case null -> null;
      case Double number -> Double.isFinite(number) ? null : "is out of range";
      case Float number -> Float.isFinite(number) ? null : "is out of range";
      case BigDecimal number ->
          Math.abs((long) number.scale()) <= MAX_SCALE ? null : "is out of range";
      case OptionalDouble number -> problemWith(number.orElse(0));
      case CharSequence letters -> problemWith(letters.toString());
      case Character letter -> problemWith(letter.toString());
      case char[] letters -> problemWith(new String(letters));
      case double[] numbers -> firstProblem(numbers.length, i -> numbers[i]);
      case float[] numbers -> firstProblem(numbers.length, i -> numbers[i]);
      case Map<?, ?> map -> problemWith(map.entrySet());
      case Map.Entry<?, ?> entry ->
          firstProblem(2, i -> i == 0 ? entry.getKey() : entry.getValue());
      case JsonNode tree when tree.isObject() -> problemWith(tree.properties());
      case JsonNode tree when tree.isString() -> problemWith(tree.stringValue());
      case JsonNode tree when tree.isNumber() -> problemWith(tree.numberValue());
      case Iterable<?> items -> {
        for (Object item : items) {
          String problem = problemWith(item);
          if (problem != null) {
            yield problem;
          }
        }
        yield null;
      }
      default -> null;
    };
  }

  private static @Nullable String firstProblem(int count, IntFunction<@Nullable Object> item) {
    String problem = null;
    for (int i = 0; i < count && problem == null; i++) {
      problem = problemWith(item.apply(i));
    }
    return problem;
  }

  static boolean isUnicode(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i)) && !isInPair(text, i)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isInPair(String text, int at) {
    return Character.isSupplementaryCodePoint(text.codePointAt(at))
        || Character.isSupplementaryCodePoint(text.codePointBefore(at + 1));
  }

  private static final class SignedZeros extends JsonParserDelegate {
    SignedZeros(JsonParser parser) {
      super(parser);
    }

    @Override
    public double getDoubleValue() {
      double value = super.getDoubleValue();
      return value == 0 && getString().startsWith("-") ? -0.0 : value;
    }

    @Override
    public float getFloatValue() {
      float value = super.getFloatValue();
      return value == 0 ? (float) getDoubleValue() : value;
    }
  }

  private static final class Checked extends DelegatingDeserializer {
    private final Form form;

    Checked(ValueDeserializer<?> standard, Form form) {
      super(standard);
      this.form = form;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
      return new Checked(standard, form);
    }

    /** A field with a {@code @JsonFormat} has said what its numbers mean. */
    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property) {
      Checked plain = (Checked) super.createContextual(context, property);
      JsonFormat.Value format = findFormatOverrides(context, property, handledType());
      boolean stated =
          format.hasPattern()
              || (format.hasShape() && format.getShape() != JsonFormat.Shape.STRING);
      return stated && form == Form.TIME ? new Checked(plain._delegatee, Form.ANY) : plain;
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      if (handledType() == String.class && parser.hasToken(JsonToken.VALUE_STRING)) {
        return checked(parser.getString(), parser); // The commonest case by far.
      }
      if (form != Form.ANY && form != Form.FLOATING) {
        checkToken(parser, context);
      }
      try {
        JsonParser tokens = form == Form.FLOATING ? new SignedZeros(parser) : parser;
        Object value = _delegatee.deserialize(tokens, context);
        // Only the -0 that SignedZeroBuffers has kept comes as so small a BigInteger.
        return checked(BigInteger.ZERO.equals(value) ? Integer.valueOf(0) : value, parser);
      } catch (NumberFormatException hugeExponent) {
        throw Problems.field(parser, "is out of range");
      }
    }

    @Override
    public Object deserializeWithType(
        JsonParser parser, DeserializationContext context, TypeDeserializer types) {
      return checked(super.deserializeWithType(parser, context, types), parser);
    }

    private void checkToken(JsonParser parser, DeserializationContext context) {
      if (form == Form.BYTE) {
        if (parser.hasToken(JsonToken.VALUE_NUMBER_INT)
            && parser.getIntValue() != (byte) parser.getIntValue()) {
          throw Problems.field(parser, "is out of range");
        }
      } else if (!parser.hasToken(JsonToken.VALUE_STRING)
          || (form == Form.ZONE && !isZone(parser.getString()))
          || (form == Form.TIME && !isTime(parser.getString(), handledType()))) {
        context.reportInputMismatch(handledType(), "It has the wrong form");
      }
    }

    private Object checked(@Nullable Object value, JsonParser parser) {
      String problem = problemWith(value);
      if (value == null || problem != null) {
        throw Problems.field(parser, problem == null ? "must not be blank" : problem);
      }
      return value;
    }
  }
}
