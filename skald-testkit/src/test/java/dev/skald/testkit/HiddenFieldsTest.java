package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.App;
import dev.skald.api.Callback;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Outcome;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import dev.skald.model.json.Json;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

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

  record Safe(int opened, @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) String code) {
    @Exposed
    record Open() implements Command<Safe, Card> {
      @Override
      public Reply<Safe, Card> apply(Safe safe, Turn<Safe> turn) {
        return turn.reply(new Safe(safe.opened + 1, safe.code), new Card("x", 1234));
      }
    }
  }

  @Test
  void theTestKitRefusesSuchATypeBeforeItSendsAndGivesItsJson() throws Refusal {
    Sim sim = Sim.of(App.named("bank").object("safe", new Safe(0, "sesame")));

    assertThatThrownBy(() -> sim.call(new Safe.Open(), "s")).hasMessageContaining("Card.pin");
    assertThatThrownBy(() -> sim.state(Safe.class, "s")).hasMessageContaining("Safe.code");
    assertThat(sim.callJson(new Safe.Open(), "s")).hasToString("{\"picture\":\"x\"}");
    assertThat(sim.stateJson(Safe.class, "s")).hasToString("{\"opened\":1}");
  }

  record Till() {
    record Receipt(long cents, @JsonIgnore String memo) {}

    @Exposed
    record Pay() implements Command<Till, Receipt> {
      @Override
      public Reply<Till, Receipt> apply(Till till, Turn<Till> turn) {
        return turn.reply(till, new Receipt(5, ""));
      }
    }
  }

  @Test
  void anIgnoredComponentStopsTheStartIfAStateOrACommandsResultHasIt() {
    assertThatThrownBy(() -> Sim.of(App.named("bank").object("till", new Till())))
        .hasMessageContainingAll("Receipt.memo", "@JsonIgnore");
    assertThatThrownBy(() -> Sim.of(App.named("bank").object("last", new Till.Receipt(0, ""))))
        .hasMessageContainingAll("Receipt.memo", "@JsonIgnore");
  }

  private static List<String> fieldsShown(int size) throws Refusal {
    Sim sim = Sim.of(App.named("bank").object("holder", new Holder(0)).saga(ISSUE));
    sim.send(new Holder.Apply(), "ada");
    sim.advance(Duration.ofSeconds(1));
    SagaRun<Card> run = sim.saga(ISSUE, "ada");
    run.signal("size", size);
    sim.advance(Duration.ofSeconds(1));
    assertThat(sim.state(Holder.class, "ada").pin).isEqualTo(1234);
    return List.copyOf(run.resultJson().propertyNames());
  }
}
