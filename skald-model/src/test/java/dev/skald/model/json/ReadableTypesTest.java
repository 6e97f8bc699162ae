package dev.skald.model.json;

import static com.fasterxml.jackson.annotation.JsonProperty.Access.READ_ONLY;
import static com.fasterxml.jackson.annotation.JsonProperty.Access.WRITE_ONLY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIgnoreType;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonKey;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.skald.api.Unknown;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;
import tools.jackson.databind.annotation.JsonSerialize;

class ReadableTypesTest {
  record Terms(String owner, long debt) {}

  record Login(String name, @JsonProperty(access = WRITE_ONLY) @Nullable String word) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Visitor {
    record Guest() implements Visitor {}

    record Member(Login login) implements Visitor {}
  }

  public static final class Bean {
    public int shown;
    @JsonIgnore public @Nullable String secret;
  }

  private static void assertRefused(Class<?> type, String why) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ReadableTypes.require(type))
        .withMessageContaining(why)
        .withMessageContaining("stateJson");
  }

  private static Object answered(Object value) {
    return AnswerJson.value(Json.tree(Json.writeAnswer(value)), value.getClass());
  }

  @Test
  void aHiddenComponentIsRefusedHoweverItIsHidden() {
    record Ignored(@JsonIgnore int hits) {}
    @JsonIgnoreProperties("pin")
    record Listed(String picture, Integer pin) {}
    @JsonIncludeProperties("zip")
    record Including(String city, int zip) {}
    record Holding(Terms whole, @JsonIgnoreProperties("debt") List<Terms> terms) {}
    record Picking(@JsonIncludeProperties("debt") Optional<Terms> terms) {}
    @JsonIgnoreType
    record Secret(String text) {}
    record Vault(Secret secret) {}
    record Filtered(@JsonInclude(JsonInclude.Include.CUSTOM) String note) {}

    assertRefused(Login.class, "Login.word");
    assertRefused(Ignored.class, "Ignored.hits");
    assertRefused(Listed.class, "Listed.pin");
    assertRefused(Including.class, "Including.city");
    assertRefused(Holding.class, "Terms.debt");
    assertRefused(Picking.class, "Terms.owner");
    assertRefused(Vault.class, "Vault.secret");
    assertRefused(Filtered.class, "Filtered.note");
    assertRefused(Bean.class, "Bean.secret");
  }

  interface Public {
    @JsonProperty
    String name();
  }

  @Test
  void soIsOneThatASupertypeHides() {
    record Member(String name, Optional<String> phone) implements Public {}
    @JsonSerialize(as = Public.class)
    record Guest(String name, Optional<String> phone) implements Public {}
    record Club(@JsonSerialize(as = Public.class) Member chair) {}
    record Roll(@JsonSerialize(contentAs = Public.class) List<Member> all) {}
    @JsonSerialize(as = Public.class)
    record Alias(String name) implements Public {}

    assertThat(Json.writeAnswer(new Club(new Member("a", Optional.of("1")))))
        .asString(UTF_8)
        .doesNotContain("phone");
    assertRefused(Guest.class, "Guest.phone");
    assertRefused(Club.class, "Member.phone");
    assertRefused(Roll.class, "Member.phone");
    assertThat(answered(new Alias("a"))).isEqualTo(new Alias("a"));
  }

  @Test
  void andHoweverDeepItLies() {
    record Box<T>(T item) {}
    record Boxed(Map<String, Box<Login[]>> boxes) {}
    record Keyed(Map<Login, Long> visits) {}
    record Tagged(
        @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
            @JsonSubTypes(@JsonSubTypes.Type(Login.class))
            Object any) {}

    assertRefused(Boxed.class, "Login.word");
    assertRefused(Keyed.class, "Login.word");
    assertRefused(Tagged.class, "Login.word");
    assertRefused(Visitor.class, "Login.word");
  }

  @Test
  void anUnwrappedRecordIsRefused() {
    record Order(int id, @JsonUnwrapped Terms terms) {}
    record Orders(List<Order> all) {}

    assertRefused(Orders.class, "Order.terms is @JsonUnwrapped");
  }

  @Test
  void aKeyWithATextOfItsOwnIsRefused() {
    record Cut(String digits) {
      @Override
      public String toString() {
        return digits.substring(0, 4);
      }
    }
    record Pan(String digits) {
      @JsonKey
      @SuppressWarnings("UnusedMethod") // Jackson calls it.
      String shown() {
        return "****";
      }
    }
    record ByCut(Map<Cut, Long> spent) {}
    record ByPan(List<Map<Pan, Long>> spent) {}

    assertRefused(ByCut.class, "key, Cut,");
    assertRefused(ByPan.class, "key, Pan,");
  }

  @Test
  void oneWhoseToStringLooksLikeTheCompilersIsRefusedAsItIsRead() {
    record Iban(String text) {
      @Override
      @SuppressWarnings("UnnecessaryFinal") // The compiler's own is final.
      public final String toString() {
        return "**" + text.substring(2);
      }
    }
    record Payees(Map<Iban, Long> paid) {}

    assertThatIllegalStateException()
        .isThrownBy(() -> answered(new Payees(Map.of(new Iban("NO93"), 5L))))
        .withMessageContaining("mask");
  }

  record Endless<T>(Optional<Endless<List<T>>> next) {}

  @Test
  void whatHidesNothingIsRead() {
    record Sku(@JsonValue String id) {
      @Override
      public String toString() {
        return "sku " + id;
      }
    }
    @JsonIgnoreProperties(value = "debt", allowGetters = true)
    record Loan(Long debt) {}
    @JsonIgnoreProperties(value = "retired", ignoreUnknown = true)
    @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
    record Shelf(
        Map<Sku, Long> bySku,
        @JsonProperty(value = "n", access = READ_ONLY) long itemCount,
        Loan openLoan,
        List<Shelf> inner,
        Unknown rest) {}
    Shelf shelf = new Shelf(Map.of(new Sku("a"), 1L), 2, new Loan(5L), List.of(), Unknown.NONE);

    assertThat(answered(shelf)).isEqualTo(shelf);
    assertThatCode(() -> ReadableTypes.require(Endless.class)).doesNotThrowAnyException();
  }
}
