package dev.skald.model.value;

import dev.skald.model.value.StoredType.Scalar.Kind;
import java.lang.invoke.MethodType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.Currency;
import java.util.Date;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The single values that can be stored, and how each is spelt. The spellings must never change. */
final class Scalars {
  /** A value's text, without any quotes. It also serves as a map's key. */
  record Spelling(Kind kind, Function<Object, String> print, Function<String, ?> parse) {}

  private static final Map<Class<?>, Spelling> ALL = new HashMap<>();

  static {
    add(Boolean.class, Kind.BOOLEAN, Scalars::parseBoolean);
    add(Byte.class, Kind.WHOLE, Byte::valueOf);
    add(Short.class, Kind.WHOLE, Short::valueOf);
    add(Integer.class, Kind.WHOLE, Integer::valueOf);
    add(Long.class, Kind.WHOLE, Long::valueOf);
    add(BigInteger.class, Kind.WHOLE, BigInteger::new);
    add(Float.class, Kind.NUMBER, Float::valueOf);
    add(Double.class, Kind.NUMBER, Double::valueOf);
    add(BigDecimal.class, Kind.NUMBER, BigDecimal::new);
    add(String.class, Kind.TEXT, text -> text);
    add(Character.class, Kind.TEXT, Scalars::parseChar);
    add(UUID.class, Kind.TEXT, UUID::fromString);
    add(URI.class, Kind.TEXT, URI::create);
    add(Currency.class, Kind.TEXT, Currency::getInstance);
    add(Instant.class, Kind.TEXT, Instant::parse);
    add(Duration.class, Kind.TEXT, Duration::parse);
    add(Period.class, Kind.TEXT, Period::parse);
    add(LocalDate.class, Kind.TEXT, LocalDate::parse);
    add(LocalTime.class, Kind.TEXT, LocalTime::parse);
    add(LocalDateTime.class, Kind.TEXT, LocalDateTime::parse);
    add(OffsetTime.class, Kind.TEXT, OffsetTime::parse);
    add(OffsetDateTime.class, Kind.TEXT, OffsetDateTime::parse);
    add(ZonedDateTime.class, Kind.TEXT, ZonedDateTime::parse);
    add(MonthDay.class, Kind.TEXT, MonthDay::parse);
    add(Year.class, Kind.WHOLE, text -> Year.of(Integer.parseInt(text)));
    add(ZoneId.class, Kind.TEXT, ZoneId::of);
    add(ZoneOffset.class, Kind.TEXT, ZoneOffset::of);
    // Its toString leaves out the sign that its parser needs after the year 9999.
    DateTimeFormatter month = DateTimeFormatter.ofPattern("uuuu-MM", Locale.ROOT);
    add(YearMonth.class, Kind.TEXT, month::format, YearMonth::parse);
    add(Date.class, Kind.TEXT, Scalars::printDate, text -> Date.from(Instant.parse(text)));
    add(Locale.class, Kind.TEXT, Scalars::printLocale, Locale::forLanguageTag);
    add(byte[].class, Kind.TEXT, Base64.getEncoder()::encodeToString, Base64.getDecoder()::decode);
  }

  private Scalars() {}

  private static <T> void add(Class<T> type, Kind kind, Function<String, T> parse) {
    ALL.put(type, new Spelling(kind, Object::toString, parse));
  }

  private static <T> void add(
      Class<T> type, Kind kind, Function<T, String> print, Function<String, T> parse) {
    ALL.put(type, new Spelling(kind, value -> print.apply(type.cast(value)), parse));
  }

  static @Nullable Spelling spellingOf(Class<?> type) {
    return ALL.get(boxed(type));
  }

  /** Null unless it is a scalar. */
  static @Nullable Kind kindOf(Class<?> type) {
    Spelling spelling = spellingOf(type);
    return spelling != null ? spelling.kind() : boxed(type) == Void.class ? Kind.VOID : null;
  }

  static Class<?> boxed(Class<?> type) {
    return type.isPrimitive() ? MethodType.methodType(type).wrap().returnType() : type;
  }

  private static Boolean parseBoolean(String text) {
    return switch (text) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException("not a boolean");
    };
  }

  private static Character parseChar(String text) {
    if (text.length() != 1) {
      throw new IllegalArgumentException("not one character");
    }
    return text.charAt(0);
  }

  @SuppressWarnings("JavaUtilDate") // Applications have them.
  private static String printDate(Date date) {
    if (date.getClass() != Date.class) {
      throw new Fault(
          "can't be stored: a " + date.getClass().getName() + " would come back as a Date");
    }
    return date.toInstant().toString();
  }

  private static String printLocale(Locale locale) {
    String tag = locale.toLanguageTag();
    if (!Locale.forLanguageTag(tag).equals(locale)) {
      throw new Fault("can't be stored: it has no language tag");
    }
    return tag;
  }
}
