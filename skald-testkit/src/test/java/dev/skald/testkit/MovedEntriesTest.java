package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Keyed;
import dev.skald.api.Query;
import dev.skald.api.Refusal;
import dev.skald.api.Turn;
import dev.skald.api.Unknown;
import dev.skald.api.View;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What becomes of a newer build's field in a collection's value, as an older build changes it. */
class MovedEntriesTest {
  /** One collection, as a newer build and an older one see it. */
  private static final Keyed<Full> NEWER = new Keyed<>("addresses", Full.class);

  private static final Keyed<Street> OLDER = new Keyed<>("addresses", Street.class);
  private static final Keyed<Bare> WITHOUT_UNKNOWN = new Keyed<>("addresses", Bare.class);

  record Full(String street, @Nullable String flat) {}

  record Street(String street, Unknown rest) {}

  record Bare(String street) {}

  record Customer() {
    @Exposed
    record Join() implements Event<Customer> {
      @Override
      public Customer apply(Customer customer, Turn<Customer> turn) {
        turn.put(NEWER, "billing", new Full("bank", "1"));
        turn.put(NEWER, "current", new Full("old", "7B"));
        return customer;
      }
    }

    @Exposed
    record Move() implements Event<Customer> {
      @Override
      public Customer apply(Customer customer, Turn<Customer> turn) {
        Street billing = turn.get(OLDER, "billing").orElseThrow();
        Street old = turn.get(OLDER, "current").orElseThrow();
        turn.put(OLDER, "billing", new Street(billing.street() + "side", billing.rest()));
        turn.put(OLDER, "current", new Street("new", Unknown.NONE));
        turn.put(OLDER, "previous", old);
        return customer;
      }
    }

    @Exposed
    record MoveBlindly() implements Event<Customer> {
      @Override
      public Customer apply(Customer customer, Turn<Customer> turn) {
        turn.put(WITHOUT_UNKNOWN, "previous", turn.get(WITHOUT_UNKNOWN, "current").orElseThrow());
        turn.remove(WITHOUT_UNKNOWN, "current");
        return customer;
      }
    }

    @Exposed
    record Current() implements Query<Customer, Bare> {
      @Override
      public Bare read(Customer customer, View view) {
        return view.get(WITHOUT_UNKNOWN, "current").orElseThrow();
      }
    }

    @Exposed
    record Show() implements Query<Customer, List<Full>> {
      @Override
      public List<Full> read(Customer customer, View view) {
        return view.page(NEWER, "", 10).stream().map(Map.Entry::getValue).toList();
      }
    }
  }

  private final Sim sim = Sim.of(App.named("shop").object("customer", new Customer()));

  @Test
  void itGoesWhereTheProgramTakesItsUnknown() throws Refusal {
    sim.send(new Customer.Join(), "a");
    sim.send(new Customer.Move(), "a");

    assertThat(sim.call(new Customer.Show(), "a"))
        .containsExactly(new Full("bankside", "1"), new Full("new", null), new Full("old", "7B"));
  }

  @Test
  void withoutOneTheValueIsReadButTheTurnThatWouldWriteIsListed() throws Refusal {
    sim.send(new Customer.Join(), "a");

    assertThat(sim.call(new Customer.Current(), "a")).isEqualTo(new Bare("old"));
    assertThatThrownBy(() -> sim.send(new Customer.MoveBlindly(), "a"))
        .hasMessageContaining("Bare lacks the stored field \"flat\"");
    assertThat(sim.stalled()).singleElement().asString().contains("customer/a", "flat");
    assertThat(sim.call(new Customer.Show(), "a"))
        .containsExactly(new Full("bank", "1"), new Full("old", "7B"));
  }
}
