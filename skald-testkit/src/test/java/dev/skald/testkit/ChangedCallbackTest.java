package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Callback;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Outcome;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** An old plan's result reaches a callback that has come to take another class. */
@SuppressWarnings("SameNameButDifferent") // Builds of one application share their names.
class ChangedCallbackTest {
  record Receipt(String id) {}

  record FullReceipt(String id, Optional<String> url) {}

  record Euros(long amount) {}

  record Cents(long amount) {}

  private static <R> Saga<String, R> giving(String name, R result) {
    return Saga.of(
        name,
        String.class,
        plan -> plan.awaitSignal("go", String.class, Duration.ofDays(1)).map(go -> result));
  }

  private static final Saga<String, Receipt> ONE = giving("one", new Receipt("a"));
  private static final Saga<String, List<Receipt>> MANY = giving("many", List.of(new Receipt("b")));
  private static final Saga<String, Euros> PRICE = giving("price", new Euros(3));

  record Before(String heard) {
    @Exposed
    record Buy() implements Event<Before> {
      @Override
      public Before apply(Before state, Turn<Before> turn) {
        turn.start(ONE, "s", "", new One());
        turn.start(MANY, "s", "", new Many());
        turn.start(PRICE, "s", "", new Priced());
        return state;
      }
    }

    record One() implements Deaf<Receipt> {}

    record Many() implements Deaf<List<Receipt>> {}

    record Priced() implements Deaf<Euros> {}
  }

  interface Deaf<R> extends Callback<Before, R> {
    @Override
    default Before apply(Before state, Outcome<R> outcome, Turn<Before> turn) {
      return state;
    }
  }

  record After(String heard) {
    @Exposed
    record Go() implements Event<After> {
      @Override
      public After apply(After state, Turn<After> turn) {
        List.of(ONE, MANY, PRICE).forEach(saga -> turn.signal(saga, "s", "go", "now"));
        return state;
      }
    }

    record One() implements Hearing<FullReceipt> {}

    record Many() implements Hearing<List<FullReceipt>> {}

    record Priced() implements Hearing<Cents> {}
  }

  interface Hearing<R> extends Callback<After, R> {
    @Override
    default After apply(After state, Outcome<R> outcome, Turn<After> turn) {
      return new After(state.heard() + outcome);
    }
  }

  private static App shop(Object customer) {
    return App.named("shop").object("customer", customer).saga(ONE).saga(MANY).saga(PRICE);
  }

  @Test
  void theResultIsReadAsIfTheOldBuildHadStoredIt() {
    Sim.explore(
        1,
        () -> shop(new Before("")),
        sim -> {
          sim.send(new Before.Buy(), "ann");
          sim.advance(Duration.ofSeconds(10));
          sim.deploy(
                  shop(new After(""))
                      .migration(Cents.class, Euros.class, old -> new Cents(old.amount() * 100)))
              .finish();
          sim.send(new After.Go(), "ann");
          sim.advance(Duration.ofMinutes(1));

          assertThat(sim.state(After.class, "ann").heard())
              .contains("=FullReceipt[id=a,", "[FullReceipt[id=b,", "Cents[amount=300]");
        });
  }
}
