package dev.skald.model.legacyjson;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import java.lang.reflect.InvocationTargetException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Currency;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.annotation.JsonNaming;
import tools.jackson.databind.json.JsonMapper;

/**
 * The values whose bytes the files in {@code resources/values} hold, as each release's own codec
 * wrote them. Never change a sample or a file.
 */
@SuppressWarnings("ArrayRecordComponent")
final class Samples {
  private Samples() {}

  record Scalars(
      long big,
      int small,
      short smaller,
      byte least,
      char letter,
      boolean flag,
      double share,
      float rate,
      BigDecimal exact,
      BigInteger huge,
      String text,
      byte[] photo,
      UUID id,
      URI link,
      Currency currency,
      Locale locale) {}

  record Times(
      Instant at,
      Duration span,
      Period period,
      LocalDate day,
      LocalTime time,
      LocalDateTime local,
      OffsetDateTime offset,
      ZonedDateTime zoned,
      ZoneId zone,
      Year year,
      YearMonth month,
      MonthDay birthday) {}

  enum Tier {
    BASIC,
    GOLD
  }

  record Line(String sku, long quantity) {}

  record Box<T>(T content) {}

  record Containers(
      List<Line> lines,
      Set<String> tags,
      SortedMap<Long, String> levels,
      Map<Tier, List<Integer>> byTier,
      Optional<Line> present,
      Optional<Line> absent,
      OptionalLong limit,
      @Nullable String note,
      long[] counts,
      Box<Line> box) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  @JsonSubTypes({@JsonSubTypes.Type(Paid.class), @JsonSubTypes.Type(Free.class)})
  sealed interface Payment {}

  record Paid(String chargeId) implements Payment {}

  record Free() implements Payment {}

  @JsonTypeInfo(
      use = JsonTypeInfo.Id.NAME,
      include = JsonTypeInfo.As.EXISTING_PROPERTY,
      property = "kind",
      visible = true)
  @JsonSubTypes(@JsonSubTypes.Type(value = Late.class, name = "late"))
  interface TaggedLate {}

  record Late(Object before, String kind) implements TaggedLate {}

  record Choices(List<Payment> payments, TaggedLate late) {}

  /** Only format 3 stored that these sort, and which classes the numbers have. */
  record Marked(
      Set<String> sorted, Map<Long, Long> levels, Map<String, Object> any, TaggedLate late) {}

  record Sku(@JsonValue String code) {
    @JsonCreator
    Sku {}
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Point(int x, int y) {}

  enum Size {
    SMALL;

    @JsonValue
    String code() {
      return "s";
    }
  }

  /** When the releases wrote it, it also had a component with {@code @JsonIgnore}. */
  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  @JsonIgnoreProperties(ignoreUnknown = true)
  record Customized(
      @JsonFormat(pattern = "dd.MM.yyyy") LocalDate openedOn,
      @JsonProperty("n") int count,
      Map<Sku, Sku> replacements,
      Point point,
      Size size) {
    @JsonProperty
    long checkedAt() {
      return System.nanoTime();
    }
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Sparse(
      @Nullable String nickName,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long limit,
      List<Sparse> others) {}

  static final class Money {
    public long cents;
  }

  record Ordinary(Money balance) {}

  static Map<String, Record> all() {
    Line line = new Line("tea", 2);
    ZonedDateTime nine = ZonedDateTime.of(2030, 1, 31, 9, 0, 0, 0, ZoneId.of("Asia/Tokyo"));
    Money money = new Money();
    money.cents = 250;
    Map<String, Record> all = new LinkedHashMap<>();
    for (Record sample :
        List.of(
            new Scalars(
                Long.MIN_VALUE,
                -1,
                (short) 2,
                (byte) 3,
                '"',
                true,
                1e-7,
                0.1f,
                new BigDecimal("1.50"),
                BigInteger.TEN.pow(30),
                "é😀\n\\",
                new byte[] {1, -1},
                new UUID(1, 2),
                URI.create("https://example.com/a?b"),
                Currency.getInstance("EUR"),
                Locale.UK),
            new Times(
                nine.toInstant().plusNanos(1),
                Duration.ofMillis(1500),
                Period.ofDays(3),
                nine.toLocalDate(),
                nine.toLocalTime(),
                nine.toLocalDateTime(),
                nine.toOffsetDateTime(),
                nine,
                nine.getZone(),
                Year.of(2030),
                YearMonth.of(2030, 1),
                MonthDay.of(1, 31)),
            new Containers(
                List.of(line, line),
                new LinkedHashSet<>(List.of("z", "a")),
                new TreeMap<>(Map.of(10L, "a", 9L, "b")),
                Map.of(Tier.GOLD, List.of(1)),
                Optional.of(line),
                Optional.empty(),
                OptionalLong.of(7),
                null,
                new long[] {1, 2},
                new Box<>(line)),
            new Choices(List.of(new Paid("ch_1"), new Free()), new Late("x", "late")),
            new Marked(
                new TreeSet<>(Set.of("a", "b")),
                new TreeMap<>(Map.of(50L, 1L)),
                Map.of("a", List.of(5L, 0.5, (short) 1)),
                new Late(3L, "late")),
            new Customized(
                nine.toLocalDate(),
                1,
                Map.of(new Sku("a"), new Sku("b")),
                new Point(1, 2),
                Size.SMALL),
            new Sparse(null, 0, List.of(new Sparse(null, 5, List.of()))),
            new Ordinary(money))) {
      all.put(sample.getClass().getSimpleName(), sample);
    }
    return all;
  }

  /** Writes the file that it is given, when run with a release's jars before this class. */
  public static void main(String[] file) throws ReflectiveOperationException {
    Class<?> codecs = Class.forName("dev.skald.core.json.Codec");
    Map<String, String> written = new LinkedHashMap<>();
    for (Map.Entry<String, Record> sample : all().entrySet()) {
      Record value = sample.getValue();
      for (String role : List.of("STATE", "ENTRY", "MESSAGE")) {
        try {
          Object codec =
              switch (role) {
                case "STATE" -> codecs.getMethod("withDefaults", Object.class).invoke(null, value);
                case "ENTRY" ->
                    codecs.getMethod("withoutDefaults", Class.class).invoke(null, value.getClass());
                default -> codecs.getMethod("of", Class.class).invoke(null, value.getClass());
              };
          byte[] bytes = (byte[]) codecs.getMethod("toStore", Object.class).invoke(codec, value);
          written.put(sample.getKey() + " " + role, new String(bytes, StandardCharsets.UTF_8));
        } catch (InvocationTargetException | NoSuchMethodException refused) {
          System.err.println(
              sample.getKey() + " " + role + ": " + refused + " " + refused.getCause());
        }
      }
    }
    JsonMapper.shared()
        .writer(SerializationFeature.INDENT_OUTPUT)
        .writeValue(Path.of(file[0]), written);
  }
}
