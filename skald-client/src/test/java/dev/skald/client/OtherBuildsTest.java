package dev.skald.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.skald.api.Added;
import dev.skald.model.json.AnswerTypes;
import dev.skald.model.json.Json;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A client reads what a build with other types has written, or throws. */
class OtherBuildsTest {
  private static final AnswerTypes TYPES = AnswerTypes.UNMIGRATED;
  private static final LocalDate DAY = LocalDate.of(2030, 1, 2);

  record Receipt(long cents, @Added("\"EUR\"") String currency) {}

  /** A saga's result, as a node that has its class shows it to a client that has {@code type}. */
  static <T> T read(Object result, Class<T> type) {
    String status =
        "{\"status\":\"completed\",\"result\":%s,\"typeHash\":\"%s\"}"
            .formatted(
                new String(Json.writeAnswer(result), UTF_8),
                AnswerTypes.text(TYPES.hashOfValue(result)));
    return SagaStatus.read(Json.tree(status.getBytes(UTF_8)), false, TYPES).result(type);
  }

  private static void isRefused(Object result, Class<?> type, String... words) {
    assertThatIllegalStateException()
        .isThrownBy(() -> read(result, type))
        .withMessageContainingAll(words);
  }

  @Test
  void anAddedFieldIsPassedOverOrGivenItsValue() {
    record Newer(long cents, String currency, List<Integer> note) {}
    record Older(long cents) {}

    assertThat(read(new Newer(5, "USD", List.of(1)), Receipt.class))
        .isEqualTo(new Receipt(5, "USD"));
    assertThat(read(new Older(5), Receipt.class)).isEqualTo(new Receipt(5, "EUR"));
  }

  @Test
  void aResultThatTheNodeCouldNotGiveIsNotNull() {
    byte[] row = Json.write(Map.of("status", "completed", "error", "it has a migration"));
    SagaStatus status = SagaStatus.read(Json.tree(row), false, TYPES);

    assertThatIllegalStateException()
        .isThrownBy(() -> status.result(Receipt.class))
        .withMessageContaining("it has a migration");
  }

  @Test
  void aRenamedOrRemovedFieldIsNotReadAsZero() {
    record Renamed(long euros, String currency) {}
    record Removed(String currency) {}

    isRefused(new Renamed(5, "EUR"), Receipt.class, "cents");
    isRefused(new Removed("EUR"), Receipt.class, "cents");
  }

  @Test
  void norIsAnOptionalOneReadAsAbsent() {
    record Limit(@Nullable Long euros) {}
    @JsonIgnoreProperties(ignoreUnknown = true)
    record Renamed(Optional<Long> cents) {}
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    record Sparse(long cents) {}

    isRefused(List.of(new Limit(5L)), Renamed[].class, "cents", "euros");
    isRefused(new Limit(5L), Sparse.class, "cents", "euros");
    assertThat(read(Map.of(), Renamed.class)).isEqualTo(new Renamed(Optional.empty()));
  }

  @Test
  void norIsAValueOfAnotherTypeGuessedAt() {
    record Loose(@Nullable Long at) {}
    record Timed(Instant at) {}
    record Counted(long at) {}

    isRefused(new Loose(5L), Timed.class, "at");
    isRefused(new Loose(null), Counted.class, "at");
  }

  enum Level {
    LOW,
    HIGH
  }

  record Narrow(
      @Nullable Level level,
      @Nullable Byte small,
      @Nullable Float single,
      @Nullable Double rate,
      @Nullable UUID id,
      @Nullable String text,
      @Nullable Boolean flag,
      @Nullable Set<String> tags,
      @Nullable Map<Integer, String> names) {}

  @Test
  void norIsAWiderOneRoundedOrConverted() {
    List<Map<String, Object>> answers =
        List.of(
            Map.of("level", "1"),
            Map.of("level", 1),
            Map.of("small", 200),
            Map.of("single", 1e300),
            Map.of("rate", 9007199254740993L),
            Map.of("id", ""),
            Map.of("text", 5),
            Map.of("flag", 2),
            Map.of("tags", List.of("a", "a")),
            Map.of("names", Map.of("01", "a")));

    answers.forEach(answer -> isRefused(answer, Narrow.class, answer.keySet().iterator().next()));
    Narrow whole =
        new Narrow(
            Level.HIGH,
            (byte) -1,
            0.1f,
            Double.NaN,
            new UUID(1, 2),
            "",
            true,
            Set.of("a", "b"),
            Map.of(1, "a"));
    assertThat(read(whole, Narrow.class)).isEqualTo(whole);
    assertThat(read(Map.of("rate", 5), Narrow.class).rate()).isEqualTo(5.0);
  }

  @Test
  void norAreThoseInPrimitiveForms() {
    record Packed(float @Nullable [] singles, byte @Nullable [] bytes, OptionalDouble rate) {}
    Packed whole =
        new Packed(
            new float[] {0.1f, -0f, Float.POSITIVE_INFINITY},
            new byte[] {-1},
            OptionalDouble.of(2));

    assertThat(read(whole, Packed.class)).usingRecursiveComparison().isEqualTo(whole);
    isRefused(Map.of("singles", List.of(1e300)), Packed.class, "singles");
    isRefused(Map.of("bytes", List.of(200)), Packed.class, "bytes");
    isRefused(Map.of("rate", 9007199254740993L), Packed.class, "rate");
  }

  record Due(@JsonFormat(pattern = "dd.MM.uuuu") LocalDate day) {}

  @Test
  void aCustomizedClassMustBeDeclaredAlike() {
    record Copy(@JsonFormat(pattern = "dd.MM.uuuu") LocalDate day) {}
    record Swapped(@JsonFormat(pattern = "MM.dd.uuuu") LocalDate day) {}
    record Euros(@JsonValue long euros) {}
    record Cents(@JsonValue long cents) {}

    assertThat(read(new Due(DAY), Copy.class)).isEqualTo(new Copy(DAY));
    isRefused(new Due(DAY), Swapped.class, "customized");
    isRefused(new Euros(5), Cents.class, "customized");
    assertThat(read(new Due(DAY), Object.class)).isEqualTo(Map.of("day", "02.01.2030"));
  }

  public static final class Bean {
    public long euros;
  }

  public static final class RenamedBean {
    public long cents;
  }

  @Test
  void soMustAnOrdinaryClass() {
    isRefused(new Bean(), RenamedBean.class, "customized");
  }

  @Test
  void butThePlainRecordsAroundOneMayGainFields() {
    record Bill(List<Due> dues) {}
    record Noted(List<Due> dues, String note) {}
    List<Due> dues = List.of(new Due(DAY));

    assertThat(read(new Noted(dues, "x"), Bill.class)).isEqualTo(new Bill(dues));
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Terms {}

  record Later(Due due, List<Terms> then) implements Terms {}

  record Now() implements Terms {}

  @Test
  void aResultMayBeReadByItsInterface() {
    Terms later = new Later(new Due(DAY), List.of(new Now()));

    assertThat(read(later, Terms.class)).isEqualTo(later);
    assertThat(read(new Now(), Terms.class)).isEqualTo(new Now());
    assertThat(read(List.of(later, new Now()), Terms[].class)).containsExactly(later, new Now());
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Mixed {}

  record Some(int count) implements Mixed {}

  enum None implements Mixed {
    NONE
  }

  @Test
  void anEnumMayBeOneOfAnInterfacesMembers() {
    record Held(List<Mixed> held, None alone) {}
    Held held = new Held(List.of(new Some(1), None.NONE), None.NONE);

    assertThat(read(held, Held.class)).isEqualTo(held);
    assertThat(read(None.NONE, Mixed.class)).isEqualTo(None.NONE);
  }

  @Test
  void theHashOfATypeNeverChanges() {
    assertThat(TYPES.hashOf(Receipt.class)).isZero();
    assertThat(AnswerTypes.text(TYPES.hashOf(Terms.class))).isEqualTo("61540e9dec5567f8");
  }
}
