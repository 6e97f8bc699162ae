package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonKey;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.skald.api.App;
import dev.skald.api.Callback;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Outcome;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import dev.skald.model.json.AnswerJson;
import dev.skald.model.json.Json;
import dev.skald.testsupport.OpenBug;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Fields that annotations keep out of answers. */
class HiddenFieldsTest {
  record Card(String picture, @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) int pin) {}

  private static final Saga<Integer, Card> ISSUE =
      Saga.of(
          "issue",
          Integer.class,
          plan ->
              plan.awaitSignal("size", Integer.class, Duration.ofMinutes(1))
                  .map(size -> new Card("x".repeat(size), 1234)));

  /** The same saga, for a client that reads its result as plain JSON. */
  private static final Saga<Integer, JsonNode> AS_JSON =
      Saga.of(
          "issue",
          Integer.class,
          plan -> plan.awaitSignal("size", JsonNode.class, Duration.ofMinutes(1)));

  record Holder(int pin) {
    @Exposed
    record Apply() implements Event<Holder> {
      @Override
      public Holder apply(Holder holder, Turn<Holder> turn) {
        turn.start(ISSUE, turn.key(), 0, new Issued());
        return holder;
      }
    }

    record Issued() implements Callback<Holder, Card> {
      @Override
      public Holder apply(Holder holder, Outcome<Card> outcome, Turn<Holder> turn) {
        return outcome instanceof Outcome.Done<Card>(Card card) ? new Holder(card.pin) : holder;
      }
    }
  }

  @Test
  void oneStaysHiddenInALargeResultThatACallbackAlsoGets() throws Refusal {
    assertThat(fieldsShown(10)).containsExactly("picture");
    assertThat(fieldsShown(600_000)).containsExactly("picture");
    assertThat(fieldsShown(Json.MAX_BYTES - 100)).containsExactly("picture");
  }

  @Test
  void aClientMakesUpNoValueForOne() {
    @JsonIgnoreProperties("pin")
    record Listed(String picture, int pin) {}
    record Boxed(@JsonProperty(access = JsonProperty.Access.WRITE_ONLY) Integer pin) {}
    record Unstored(String picture, @JsonIgnore int hits) {}

    assertThatThrownBy(() -> answered(new Card("x", 1234))).hasMessageContaining("pin");
    assertThatThrownBy(() -> answered(new Listed("x", 1234))).hasMessageContaining("pin");
    assertThat(answered(new Boxed(1234))).isEqualTo(new Boxed(null));
    assertThat(answered(new Unstored("x", 0))).isEqualTo(new Unstored("x", 0));
  }

  @Test
  void itReadsOneThatIsOnlyShownAndTakesNoHiddenOneForOmitted() {
    @JsonIgnoreProperties(value = "debt", allowGetters = true)
    record Loan(Long debt) {}
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    record Sparse(@JsonProperty(access = JsonProperty.Access.WRITE_ONLY) long debt) {}

    assertThat(answered(new Loan(500L))).isEqualTo(new Loan(500L));
    assertThatThrownBy(() -> answered(new Sparse(500))).hasMessageContaining("debt");
  }

  @Test
  void aKeysMaskIsNotTakenForItsString() {
    record Iban(String text) {
      @Override
      public String toString() {
        return "**" + text.substring(2);
      }
    }
    record Payees(Map<Iban, Long> paid) {}
    Payees payees = new Payees(Map.of(new Iban("NO93"), 5L));

    record Pan(String digits) {
      @JsonKey
      @SuppressWarnings("UnusedMethod") // Jackson calls it.
      String shown() {
        return digits.replaceAll("\\d(?=\\d{4})", "X");
      }
    }
    record Cards(Map<Pan, Long> spent) {}

    for (int read = 0; read < 300; read++) {
      assertThatThrownBy(() -> answered(payees))
          .isInstanceOf(IllegalStateException.class)
          .hasMessageContainingAll("paid", "masked key");
    }
    assertThatThrownBy(() -> answered(new Cards(Map.of(new Pan("42424242"), 5L))))
        .hasMessageContainingAll("spent", "masked key");
  }

  @Test
  void norIsAKeyThatIsCutShort() {
    record Pan(String digits) {
      @Override
      public String toString() {
        return digits.substring(0, 4);
      }
    }
    record Cards(Map<Pan, Long> spent) {}
    Cards cards = new Cards(Map.of(new Pan("42424242"), 5L));

    OpenBug.expect(
        "A text that is cut short is its own text",
        () -> assertThatThrownBy(() -> answered(cards)).hasMessageContaining("masked key"),
        () -> assertThat(answered(cards)).isEqualTo(new Cards(Map.of(new Pan("4242"), 5L))));
  }

  @Test
  void aNullUnwrappedRecordThatMayOmitEveryFieldIsNull() {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Note(@Nullable String text) {}
    record Order(int id, @JsonUnwrapped Note note) {}
    Order order = new Order(1, null);

    OpenBug.expect(
        "It has the same JSON as a record of nulls",
        () -> assertThat(answered(order)).isEqualTo(order),
        () -> assertThat(answered(order)).isEqualTo(new Order(1, new Note(null))));
  }

  @Test
  void theSearchForAMaskDoesNotGrowWithTheMap() {
    record Order(String id) {
      static final AtomicInteger MADE = new AtomicInteger();

      Order {
        MADE.incrementAndGet();
        if (!id.startsWith("order-")) {
          throw new IllegalArgumentException(id);
        }
      }

      @Override
      public String toString() {
        return id;
      }
    }
    record Book(Map<Order, Integer> open) {}
    Map<Order, Integer> open = new HashMap<>();
    for (int n = 0; n < 1000; n++) {
      open.put(new Order("order-%030d".formatted(n)), n);
    }

    assertThat(answered(new Book(open))).isEqualTo(new Book(open));
    assertThat(Order.MADE).hasValueLessThan(10 * open.size());
  }

  @Test
  void aKeysOwnTextIsReadIfItHidesNothing() {
    record Code(String text) {
      Code {
        if (!text.matches("[A-Za-z*]*")) {
          throw new IllegalArgumentException(text);
        }
      }

      @Override
      public String toString() {
        return text;
      }
    }
    record Tag(String text) {
      @JsonKey
      @SuppressWarnings("UnusedMethod") // Jackson calls it.
      String shown() {
        return text.strip().toLowerCase(Locale.ROOT);
      }
    }
    record Sums(Map<Code, Long> byCode, Map<Tag, Long> byTag) {}
    Sums sums =
        new Sums(Map.of(new Code("**NOK"), 1L, new Code(""), 2L), Map.of(new Tag("a 01"), 3L));

    assertThat(answered(sums)).isEqualTo(sums);
  }

  @Test
  void aHiddenReferenceIsNotTakenForNull() {
    record Login(String name, @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) String word) {}
    Login login = new Login("ada", "sesame");

    OpenBug.expect(
        "The Java client gives null for a reference that answers hide",
        () -> assertThatThrownBy(() -> answered(login)).hasMessageContaining("word"),
        () -> assertThat(answered(login)).isEqualTo(new Login("ada", null)));
  }

  private static Object answered(Object value) {
    return AnswerJson.value(Json.tree(Json.writeAnswer(value)), value.getClass());
  }

  private static List<String> fieldsShown(int size) throws Refusal {
    Sim sim = Sim.of(App.named("bank").object("holder", new Holder(0)).saga(ISSUE));
    sim.send(new Holder.Apply(), "ada");
    sim.advance(Duration.ofSeconds(1));
    SagaRun<Card> run = sim.saga(ISSUE, "ada");
    run.signal("size", size);
    sim.advance(Duration.ofSeconds(1));
    assertThat(sim.state(Holder.class, "ada").pin).isEqualTo(1234);
    return List.copyOf(sim.saga(AS_JSON, "ada").result(JsonNode.class).propertyNames());
  }
}
