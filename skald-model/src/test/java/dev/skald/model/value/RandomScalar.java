package dev.skald.model.value;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;

/** A scalar type for {@link EvolutionPropertyTest}, with values from the whole of its range. */
@SuppressWarnings("JavaUtilDate")
record RandomScalar(String source, Function<Random, Object> next) {
  private static final String CHARS = "ab \"\\/\n\t\0\u0010\u001f\u007fé€\ud83d\ude00{}[]:,";
  private static final List<String> ZONES = List.of("Z", "+05:30", "UTC", "Europe/Lisbon");

  static final List<RandomScalar> ALL =
      List.of(
          new RandomScalar("long", RandomScalar::whole),
          new RandomScalar("Long", RandomScalar::whole),
          new RandomScalar("int", random -> (int) whole(random)),
          new RandomScalar("Integer", random -> (int) whole(random)),
          new RandomScalar("short", random -> (short) whole(random)),
          new RandomScalar("byte", random -> (byte) whole(random)),
          new RandomScalar("boolean", Random::nextBoolean),
          new RandomScalar("char", random -> CHARS.charAt(random.nextInt(CHARS.length()))),
          new RandomScalar("double", random -> Double.longBitsToDouble(whole(random))),
          new RandomScalar("Float", random -> Float.intBitsToFloat((int) whole(random))),
          new RandomScalar("String", RandomScalar::text),
          new RandomScalar("String", RandomScalar::text),
          new RandomScalar("BigDecimal", RandomScalar::decimal),
          new RandomScalar("BigInteger", random -> BigInteger.valueOf(whole(random)).pow(3)),
          new RandomScalar("UUID", random -> new UUID(whole(random), whole(random))),
          new RandomScalar("Instant", random -> time(random).toInstant(ZoneOffset.UTC)),
          new RandomScalar("Duration", random -> Duration.ofSeconds(whole(random), nanos(random))),
          new RandomScalar("Period", random -> Period.of((int) whole(random), -1, 0)),
          new RandomScalar("LocalDate", random -> time(random).toLocalDate()),
          new RandomScalar("LocalTime", random -> time(random).toLocalTime()),
          new RandomScalar("LocalDateTime", RandomScalar::time),
          new RandomScalar("OffsetDateTime", random -> time(random).atOffset(ZoneOffset.MAX)),
          new RandomScalar("ZonedDateTime", random -> time(random).atZone(zone(random))),
          new RandomScalar("ZoneId", RandomScalar::zone),
          new RandomScalar("Date", random -> Date.from(Instant.ofEpochMilli(whole(random)))),
          new RandomScalar("Year", random -> Year.from(time(random))),
          new RandomScalar("YearMonth", random -> YearMonth.from(time(random))),
          new RandomScalar("MonthDay", random -> MonthDay.from(time(random))),
          new RandomScalar("Object", RandomScalar::any));

  boolean isPrimitive() {
    return Character.isLowerCase(source.charAt(0));
  }

  private static long whole(Random random) {
    return random.nextInt(10) == 0
        ? Long.MIN_VALUE - random.nextInt(2)
        : random.nextLong() >> random.nextInt(Long.SIZE);
  }

  private static int nanos(Random random) {
    return random.nextBoolean() ? 0 : random.nextInt(1_000_000_000);
  }

  private static BigDecimal decimal(Random random) {
    return BigDecimal.valueOf(whole(random), random.nextInt(-20, 20));
  }

  private static String text(Random random) {
    StringBuilder text = new StringBuilder();
    random.ints(random.nextInt(12), 0, CHARS.length()).forEach(i -> text.append(CHARS.charAt(i)));
    return text.toString();
  }

  private static LocalDateTime time(Random random) {
    return LocalDate.ofEpochDay(whole(random) % 300_000_000_000L)
        .atTime(LocalTime.ofSecondOfDay(random.nextInt(86_400)).withNano(nanos(random)));
  }

  private static ZoneId zone(Random random) {
    return ZoneId.of(ZONES.get(random.nextInt(ZONES.size())));
  }

  private static Object any(Random random) {
    return switch (random.nextInt(7)) {
      case 0 -> whole(random);
      case 1 -> (int) whole(random);
      case 2 -> decimal(random);
      case 3 -> Double.longBitsToDouble(whole(random));
      case 4 -> List.of(any(random), random.nextBoolean());
      case 5 -> Map.of(text(random), any(random));
      default -> text(random);
    };
  }
}
