package dev.skald.core.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;
import tools.jackson.databind.type.TypeFactory;

/**
 * Crosses shapes of type and Jackson's annotations with each form in which values are stored. A
 * value is refused, or comes back equal: at once, after a migration, and to a build that has had
 * it. Every type here has an {@code equals} that sees all of it, so the codec's own comparison is
 * not the judge.
 */
class StoredValuesPropertyTest {
  private static final int SEEDS = Integer.getInteger("seeds", 150);
  private static final int WRITES = 120;
  private static final TypeFactory TYPES = Json.mapper().getTypeFactory();

  record Plain<T>(T value, long count) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record NonNull<T>(T value, String note) {}

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record NonEmpty<T>(T value, List<String> notes) {}

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record NonDefault<T>(@Nullable T value, long count) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  record Lenient<T>(@JsonAlias("old") T theValue) {}

  record Versioned<T>(@JsonProperty("@version") long version, T value) {}

  record Bare<T>(@JsonValue T value) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Pair<T>(long count, T value) {}

  record Open<T>(T value, @JsonAnyGetter @JsonAnySetter Map<String, String> more) {}

  /** It alters a few of its values each time that it is made. */
  record Taxed<T>(T value, long cents) {
    Taxed {
      cents = cents > 1000 ? cents + 1 : cents;
    }
  }

  record Minute(@JsonFormat(pattern = "yyyy-MM-dd HH:mm") LocalDateTime at) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Tagged {}

  record One(String text) implements Tagged {}

  record Other(String text) implements Tagged {}

  /** A type, and a way to make its values. */
  private record Shape(JavaType type, Function<Random, Object> values) {
    static Shape of(Class<?> type, Function<Random, Object> values) {
      return new Shape(TYPES.constructType(type), values);
    }

    Shape in(Class<?> generic, Wrapper wrap) {
      JavaType outer =
          generic == Map.class
              ? TYPES.constructMapType(Map.class, TYPES.constructType(String.class), type)
              : TYPES.constructParametricType(generic, type);
      return new Shape(outer, random -> wrap.around(values.apply(random), random));
    }
  }

  private interface Wrapper {
    Object around(Object value, Random random);
  }

  @SafeVarargs
  private static <T> T any(Random random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static String text(Random random) {
    return any(random, "", "a", "@version", "null", "\ud83d", " ", null);
  }

  private static long count(Random random) {
    return random.nextInt(50) == 0 ? Long.MAX_VALUE - 9 : random.nextInt(3);
  }

  private static Shape leaf(Random seeded) {
    return any(
        seeded,
        Shape.of(String.class, StoredValuesPropertyTest::text),
        Shape.of(Long.class, StoredValuesPropertyTest::count),
        Shape.of(Double.class, random -> any(random, -0.0, 0.1, 1e300, Double.NaN)),
        Shape.of(BigDecimal.class, random -> new BigDecimal(any(random, "1.10", "1E+3", "0"))),
        Shape.of(Object.class, random -> any(random, "a", 1, true, new One("a"), Set.of())),
        Shape.of(Tagged.class, random -> any(random, new One("a"), new Other("a"))),
        Shape.of(
            Minute.class,
            random -> new Minute(LocalDateTime.of(2030, 1, 1, 9, 0, random.nextInt(2)))));
  }

  private static Shape shape(Random seeded, int depth) {
    Shape inner = depth == 0 ? leaf(seeded) : shape(seeded, depth - 1);
    return any(
        seeded,
        inner.in(Plain.class, (value, random) -> new Plain<>(value, count(random))),
        inner.in(NonNull.class, (value, random) -> new NonNull<>(value, text(random))),
        inner.in(
            NonEmpty.class,
            (value, random) ->
                new NonEmpty<>(value, random.nextBoolean() ? List.of() : List.of("a"))),
        inner.in(NonDefault.class, (value, random) -> new NonDefault<>(value, count(random))),
        inner.in(Lenient.class, (value, random) -> new Lenient<>(value)),
        inner.in(Versioned.class, (value, random) -> new Versioned<>(count(random), value)),
        inner.in(Bare.class, (value, random) -> new Bare<>(value)),
        inner.in(Pair.class, (value, random) -> new Pair<>(count(random), value)),
        inner.in(
            Open.class,
            (value, random) -> new Open<>(value, Map.of(any(random, "k", "value"), "a"))),
        inner.in(Taxed.class, (value, random) -> new Taxed<>(value, count(random))),
        inner.in(List.class, (value, random) -> Arrays.asList(value, value)),
        inner.in(Set.class, (value, random) -> new LinkedHashSet<>(Arrays.asList(value))),
        inner.in(
            Map.class,
            (value, random) -> {
              Map<String, Object> map = new LinkedHashMap<>();
              map.put(text(random), value);
              return map;
            }));
  }

  @Test
  void aValueComesBackEqualOrIsRefused() {
    int kept = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed * 7919L);
      Shape shape = shape(random, random.nextInt(3));
      for (Codec<Object> codec : List.of(Codec.of(shape.type), Codec.ofCommandResult(shape.type))) {
        for (int write = 0; write < WRITES; write++) {
          Object value = shape.values.apply(random);
          byte[] stored = storeOrNull(codec, value);
          if (stored != null) {
            assertThat(codec.fromStore(stored)).as("seed %d", seed).isEqualTo(value);
            kept++;
          }
        }
      }
    }
    assertThat(kept).as("values that were kept").isGreaterThan(SEEDS * WRITES);
  }

  @Test
  void aMigrationRunsExactlyOnceAndBarsTheOlderBuild() {
    int kept = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed * 7919L);
      Shape shape = shape(random, random.nextInt(3));
      Codec<Object> older =
          random.nextBoolean() ? Codec.of(shape.type) : Codec.ofCommandResult(shape.type);
      AtomicInteger runs = new AtomicInteger();
      Migrations.Step<Object> step =
          new Migrations.Step<>(
              older,
              old -> {
                runs.incrementAndGet();
                return Json.tree(older.toStore(old));
              });
      Codec<Object> newer = older.withMigrations(new Migrations(List.of(step)), Set.of());
      for (int write = 0; write < 10; write++) {
        Object value = shape.values.apply(random);
        byte[] before = storeOrNull(older, value);
        byte[] after = storeOrNull(newer, value);
        if (before != null && after != null && !Json.tree(before).isNull()) {
          runs.set(0);
          assertThat(newer.fromStore(after)).as("seed %d", seed).isEqualTo(value);
          assertThat(runs).as("seed %d", seed).hasValue(0);
          newer.fromStore(before);
          assertThat(runs).as("seed %d", seed).hasValue(1);
          assertThatThrownBy(() -> older.fromStore(after), "seed %d", seed)
              .isInstanceOf(UnreadableException.class);
          kept++;
        }
      }
    }
    assertThat(kept).as("values that were kept").isGreaterThan(SEEDS * 3);
  }

  private static byte[] storeOrNull(Codec<Object> codec, Object value) {
    try {
      return codec.toStore(value);
    } catch (BadJsonException refused) {
      return null;
    }
  }
}
