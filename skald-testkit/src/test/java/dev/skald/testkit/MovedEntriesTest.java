package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonCreator;
import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Keyed;
import dev.skald.api.Query;
import dev.skald.api.Refusal;
import dev.skald.api.Turn;
import dev.skald.api.View;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of a field that an entry's own reader passes over, if the turn moves its record. */
class MovedEntriesTest {
  /** One collection, as a newer build and an older one see it. */
  private static final Keyed<Full> NEWER = new Keyed<>("addresses", Full.class);

  private static final Keyed<Street> OLDER = new Keyed<>("addresses", Street.class);

  record Full(String street, String flat) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Full of(Map<String, String> fields) {
      return new Full(fields.getOrDefault("street", ""), fields.getOrDefault("flat", ""));
    }
  }

  record Street(String street) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Street of(Map<String, String> fields) {
      return new Street(fields.getOrDefault("street", ""));
    }
  }

  enum Then {
    NOTHING,
    PUT_OLD,
    KEEP_OLD_IN_STATE,
    REWRITE_AND_PUT_OLD,
    PUT_OLD_AND_REWRITE
  }

  record Customer(List<Street> former) {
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
    record Move(Then then, boolean readsTwice) implements Event<Customer> {
      @Override
      public Customer apply(Customer customer, Turn<Customer> turn) {
        Street billing = turn.get(OLDER, "billing").orElseThrow();
        Street old = turn.get(OLDER, "current").orElseThrow();
        if (readsTwice) {
          assertThat(turn.page(OLDER, "", 10)).hasSize(2);
        }
        turn.put(OLDER, "billing", new Street(billing.street() + "side"));
        turn.put(OLDER, "current", new Street("new"));
        switch (then) {
          case NOTHING, KEEP_OLD_IN_STATE -> {}
          case PUT_OLD -> turn.put(OLDER, "previous", old);
          case REWRITE_AND_PUT_OLD -> {
            rewrite(turn);
            turn.put(OLDER, "previous", old);
          }
          case PUT_OLD_AND_REWRITE -> {
            turn.put(OLDER, "previous", old);
            rewrite(turn);
          }
        }
        return then == Then.KEEP_OLD_IN_STATE ? new Customer(List.of(old)) : customer;
      }

      private static void rewrite(Turn<Customer> turn) {
        turn.put(OLDER, "current", turn.get(OLDER, "current").orElseThrow());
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

  private static List<Full> after(Then then, boolean readsTwice) throws Refusal {
    Sim sim = Sim.of(App.named("shop").object("customer", new Customer(List.of())));
    sim.send(new Customer.Join(), "a");
    sim.send(new Customer.Move(then, readsTwice), "a");
    return sim.call(new Customer.Show(), "a");
  }

  private static final Full BILLING = new Full("bankside", "1");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangedRecordKeepsIt(boolean readsTwice) throws Refusal {
    assertThat(after(Then.NOTHING, readsTwice)).containsExactly(BILLING, new Full("new", "7B"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSuccessorDoesNotGetItThoughItIsWrittenFirst(boolean readsTwice) throws Refusal {
    for (Then then : List.of(Then.PUT_OLD, Then.REWRITE_AND_PUT_OLD, Then.PUT_OLD_AND_REWRITE)) {
      assertThat(after(then, readsTwice))
          .as(then.name())
          .containsExactly(BILLING, new Full("new", ""), new Full("old", "7B"));
    }
    assertThat(after(Then.KEEP_OLD_IN_STATE, readsTwice))
        .containsExactly(BILLING, new Full("new", ""));
  }
}
