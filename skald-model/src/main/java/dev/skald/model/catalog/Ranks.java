package dev.skald.model.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.json.Notations;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;
import java.util.Date;
import java.util.HexFormat;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Spells numbers and times as ranks: ASCII text that sorts as they do, and of which none begins
 * another. An entry's place is its rank and then its owner's key. Ranks are stored.
 */
public final class Ranks {
  /** It sorts after all that can follow a rank in a reversed place. */
  public static final String PAST = "\u007f";

  /** As many as a number in JSON may have. */
  private static final MathContext DIGITS = new MathContext(1000, RoundingMode.CEILING);

  private static final char END = '!';
  private static final char MIRRORED_END = '~';
  private static final Set<String> NON_FINITE = Set.of("-Infinity", "Infinity", "NaN");
  private static final Set<Class<?>> LOCAL = Set.of(LocalDate.class, LocalDateTime.class);
  private static final Set<Class<?>> ZONED =
      Set.of(Instant.class, OffsetDateTime.class, ZonedDateTime.class, Date.class);

  /** What an entry's place says. The rank is empty in an index that has no order. */
  public record Place(String rank, String key) {
    public String forward() {
      return rank + key;
    }

    /** Storage reads only forwards, so an ordered index has a second entry at this place. */
    public String reversed() {
      return mirror(rank + HexFormat.of().formatHex(key.getBytes(UTF_8)) + END);
    }

    public static Place ofForward(String place) {
      int end = 0;
      while (place.charAt(end) != END && place.charAt(end) != MIRRORED_END) {
        end++;
      }
      return new Place(place.substring(0, end + 1), place.substring(end + 1));
    }

    public static Place ofReversed(String place) {
      Place spelt = ofForward(mirror(place));
      byte[] key = HexFormat.of().parseHex(spelt.key, 0, spelt.key.length() - 1);
      return new Place(spelt.rank, new String(key, UTF_8));
    }
  }

  private Ranks() {}

  static boolean canRank(Class<?> type) {
    return Number.class.isAssignableFrom(type) || LOCAL.contains(type) || ZONED.contains(type);
  }

  /** The rank of a number, or of a time or its stored text. Null if it is neither. */
  static @Nullable String of(Object value) {
    String text = value.toString();
    if (NON_FINITE.contains(text)) {
      return spellNonFinite(Double.parseDouble(text));
    }
    try {
      return switch (value) {
        case Number unused -> spell(new BigDecimal(text));
        case Date date -> spell(date.toInstant());
        default -> spell(instantOf(parseTime(text)));
      };
    } catch (NumberFormatException | DateTimeException neither) {
      return null;
    }
  }

  /** The rank of a look-up's bound. Throws IllegalArgumentException if it does not suit. */
  static String ofBound(String name, String text, Class<?> type) {
    boolean zoned = ZONED.contains(type);
    try {
      if (!zoned && !LOCAL.contains(type)) {
        return NON_FINITE.contains(text)
            ? spellNonFinite(Double.parseDouble(text))
            : spell(new BigDecimal(text));
      } else if (zoned && Notations.isEpochMillis(text)) {
        return spell(Instant.ofEpochMilli(Long.parseLong(text)));
      }
      TemporalAccessor time = parseTime(Notations.isoTime(text));
      boolean plainDate = text.indexOf(':') < 0;
      if (plainDate || zoned != (time instanceof LocalDateTime)) {
        return spell(instantOf(time));
      }
    } catch (NumberFormatException | ArithmeticException | DateTimeException malformed) {
      // It gets the same answer as a time of the wrong kind.
    }
    String expected =
        zoned
            ? "a time such as 2030-01-30T09:00:00Z, a date such as 2030-01-30, or epoch milliseconds"
            : LOCAL.contains(type)
                ? "a date or a time with no zone, such as 2030-01-30"
                : "a number";
    throw new IllegalArgumentException(name + " must be " + expected);
  }

  private static TemporalAccessor parseTime(String text) {
    if (text.indexOf('T') < 0) {
      return LocalDate.parse(text).atStartOfDay();
    } else if (text.endsWith("Z") && text.indexOf(':') != text.lastIndexOf(':')) {
      return Instant.parse(text); // It has years that the other classes lack.
    }
    return DateTimeFormatter.ISO_DATE_TIME.parseBest(
        text, OffsetDateTime::from, LocalDateTime::from);
  }

  private static Instant instantOf(TemporalAccessor time) {
    return time instanceof LocalDateTime local
        ? local.toInstant(ZoneOffset.UTC)
        : Instant.from(time);
  }

  private static String spell(Instant time) {
    return spell(
        BigDecimal.valueOf(time.getEpochSecond()).add(BigDecimal.valueOf(time.getNano(), 9)));
  }

  /** In the order of {@link Double#compare}, which puts NaN last. */
  private static String spellNonFinite(double number) {
    return (Double.isNaN(number) ? "4" : number > 0 ? "3" : "/") + END;
  }

  /** Its sign, its exponent in nine hexadecimal digits, and its digits. */
  private static String spell(BigDecimal exact) {
    BigDecimal number = exact.round(DIGITS).stripTrailingZeros();
    if (number.signum() == 0) {
      return "1" + END;
    }
    long exponent = (long) number.precision() - number.scale();
    String size = Long.toHexString(exponent + (1L << 35)) + number.unscaledValue().abs() + END;
    return number.signum() > 0 ? "2" + size : "0" + mirror(size);
  }

  /** Text that sorts the other way round. */
  public static String mirror(String ascii) {
    char[] chars = ascii.toCharArray();
    for (int i = 0; i < chars.length; i++) {
      chars[i] = (char) (END + MIRRORED_END - chars[i]);
    }
    return new String(chars);
  }
}
