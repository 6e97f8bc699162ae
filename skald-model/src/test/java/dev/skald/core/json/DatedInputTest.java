package dev.skald.core.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DatedInputTest {
  private static final Instant NOW = Instant.parse("2030-01-31T09:00:01.234Z");
  private static final Instant LATER = NOW.plusMillis(98_765);

  record Order(String item, Instant at, @Nullable Instant wanted) {}

  record AsNumber(@JsonFormat(shape = JsonFormat.Shape.NUMBER) Instant at) {}

  record AsPattern(
      @JsonFormat(pattern = "dd.MM.yyyy HH:mm:ss.SSSXXX", timezone = "UTC") Instant at) {}

  record InList(List<Instant> at) {}

  record InSet(Set<Instant> at) {}

  record InMap(Map<String, List<Instant>> at) {}

  record AsKey(Map<Instant, String> at) {}

  record InOptional(@JsonInclude(JsonInclude.Include.NON_EMPTY) Optional<Instant> at) {}

  record Wrapper(@JsonValue Instant at) {}

  record Unwrapped(@JsonUnwrapped AsNumber inner) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes(@JsonSubTypes.Type(Card.class))
  interface Payment {}

  record Card(Instant at) implements Payment {}

  record Tagged(Payment payment) {}

  record Ignored(String item, @JsonIgnore Instant at) {}

  static Stream<Function<Instant, Object>> inputs() {
    return Stream.of(
        time -> time,
        time -> new Order("tea", time, time),
        AsNumber::new,
        AsPattern::new,
        time -> new InList(List.of(Instant.EPOCH, time)),
        time -> new InSet(Set.of(Instant.EPOCH, time)),
        time -> new InMap(Map.of("a", List.of(time))),
        time -> new AsKey(Map.of(time, "a")),
        time -> new InOptional(Optional.of(time)),
        Wrapper::new,
        time -> new Unwrapped(new AsNumber(time)),
        time -> new Tagged(new Card(time)));
  }

  @ParameterizedTest
  @MethodSource("inputs")
  void onlyTheTurnsOwnInstanceIsLeftOut(Function<Instant, Object> input) {
    assertThat(digest(input.apply(NOW), NOW))
        .isNotZero()
        .isEqualTo(digest(input.apply(LATER), LATER));
    assertThat(digest(input.apply(Instant.ofEpochMilli(NOW.toEpochMilli())), NOW)).isZero();
  }

  @Test
  void allElseCounts() {
    assertThat(
            Stream.of(
                    new Order("tea", NOW, null),
                    new Order("jam", NOW, null),
                    new Order("tea", NOW, NOW),
                    new Order("tea", NOW, LATER),
                    new Order("tea", NOW, Instant.ofEpochMilli(NOW.toEpochMilli())))
                .map(order -> digest(order, NOW)))
        .doesNotHaveDuplicates();
  }

  @Test
  void aTimeThatIsNotStoredDoesNotCount() {
    assertThat(digest(new Ignored("tea", NOW), NOW)).isZero();
  }

  @Test
  void theDayOfATurnAtMidnightIsNotTakenForItsTime() {
    Instant midnight = NOW.truncatedTo(ChronoUnit.DAYS);

    assertThat(digest(midnight.truncatedTo(ChronoUnit.DAYS), midnight)).isZero();
  }

  private static long digest(Object input, Instant now) {
    byte[] json = DatedInput.withoutTime(Codec.of(input.getClass()), input, now);
    return json == null ? 0 : BodyDigest.loose("dated", json);
  }
}
