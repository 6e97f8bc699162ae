package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Keyed;
import dev.skald.api.Query;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.api.View;
import dev.skald.testkit.SagaRun.Status;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Wherever a record is stored, its migration runs once, or its build or its work is held up. */
@SuppressWarnings("SameNameButDifferent") // Builds of one application share their names.
class MigratedValuesTest {
  record Euros(long amount) {}

  record Cents(long amount) {}

  record Old(long total) {
    record Quote() implements Command<Old, Euros> {
      @Override
      public Reply<Old, Euros> apply(Old state, Turn<Old> turn) {
        return turn.reply(state, new Euros(25));
      }
    }

    @Exposed
    record Save() implements Event<Old> {
      @Override
      public Old apply(Old state, Turn<Old> turn) {
        turn.put(new Keyed<>("saved", Euros.class), "k", new Euros(25));
        return state;
      }
    }
  }

  record New(long total) {
    record Quote() implements Command<New, Cents> {
      @Override
      public Reply<New, Cents> apply(New state, Turn<New> turn) {
        return turn.reply(state, new Cents(2500));
      }
    }

    @Exposed
    record Save() implements Query<New, Cents> {
      @Override
      public Cents read(New state, View view) {
        return view.get(new Keyed<>("saved", Cents.class), "k").orElseThrow();
      }
    }

    @Exposed
    record Prices() implements Command<New, List<Cents>> {
      @Override
      public Reply<New, List<Cents>> apply(New state, Turn<New> turn) {
        return turn.reply(state, List.of(new Cents(1)));
      }
    }

    record Sell() implements Step<New> {
      @Override
      public New apply(New state, Turn<New> turn) {
        turn.put(new Keyed<>("lines", Line.class), "k", new Line(new Cents(1)));
        return state;
      }

      @Override
      public New undo(New state, Turn<New> turn) {
        return state;
      }
    }
  }

  record Line(Cents price) {}

  private static final Saga<String, Euros> OLD_PAYOUT =
      Saga.of(
          "payout",
          String.class,
          plan -> {
            plan.pointOfNoReturn();
            var fee = plan.finish("quote", (key, done) -> new Old.Quote().to(key));
            plan.awaitSignalOrContinue("go", Boolean.class, Duration.ofDays(1));
            return fee;
          });

  private static final Saga<String, Cents> NEW_PAYOUT =
      Saga.of(
          "payout",
          String.class,
          plan -> {
            plan.pointOfNoReturn();
            var fee = plan.finish("quote", (key, done) -> new New.Quote().to(key));
            plan.awaitSignalOrContinue("go", Boolean.class, Duration.ofDays(1));
            return fee;
          });

  private static App oldApp() {
    return App.named("shop").object("till", new Old(0)).saga(OLD_PAYOUT);
  }

  private static App newApp() {
    return App.named("shop").object("till", new New(0)).saga(NEW_PAYOUT);
  }

  private static App inCents(App app) {
    return app.migration(Cents.class, Euros.class, old -> new Cents(100 * old.amount));
  }

  @Test
  void aCommandsResultThatASagaHoldsIsMigratedOnce() throws Refusal {
    Sim sim = Sim.of(oldApp());
    sim.start(OLD_PAYOUT, "across", "a");
    sim.advance(Duration.ofSeconds(5));
    sim.upgrade(inCents(newApp()));
    sim.start(NEW_PAYOUT, "after", "a");

    for (String id : List.of("across", "after")) {
      SagaRun<Cents> run = sim.saga(NEW_PAYOUT, id);
      run.signal("go", true);
      run.await();
      assertThat(run.result(Cents.class)).isEqualTo(new Cents(2500));
    }
    assertThat(sim.call(new New.Prices(), "a")).containsExactly(new Cents(1));
  }

  @Test
  void aMigrationIsNotGivenAGuessForAnEntrysAddedField() throws Refusal {
    record Rated(long amount, long rate) {}
    Sim sim = Sim.of(oldApp());
    sim.send(new Old.Save(), "a");
    sim.upgrade(
        newApp().migration(Cents.class, Rated.class, old -> new Cents(old.rate * old.amount)));

    assertThatThrownBy(() -> sim.call(new New.Save(), "a"))
        .hasMessageContainingAll("rate", "@Added");
  }

  @Test
  void aMigrationIsForgottenOnlyOnceAForcedBuildRunsEverywhere() {
    Sim sim = Sim.of(inCents(newApp()));

    sim.forceDeploy(newApp());
    assertThatThrownBy(() -> sim.upgrade(newApp())).hasMessageContaining("lacks migration 1");

    sim.forceDeploy(newApp()).finish();
    sim.upgrade(newApp());
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes(@JsonSubTypes.Type(Voucher.class))
  interface Credit {}

  record Voucher(long amount) implements Credit {}

  static final class Entity {
    public List<Cents> prices = List.of();
  }

  record Shelf() {
    static final Keyed<Line> LINES = new Keyed<>("lines", Line.class);
  }

  @Test
  void aMigratedRecordIsFoundAtStartUpBehindSubtypesClassesAndCollections() {
    record Wallet(List<Credit> credits) {}
    record Holder(Entity entity) {}
    record Prices(List<Cents> all) {}

    for (Object state : List.of(new Wallet(List.of()), new Holder(new Entity()), new Shelf())) {
      App app =
          inCents(App.named("shop").object("it", state))
              .storeAs(Entity.class, Prices.class, it -> new Prices(it.prices), it -> new Entity())
              .migration(Voucher.class, Euros.class, old -> new Voucher(100 * old.amount));
      assertThatThrownBy(() -> Sim.of(app)).hasMessageContaining("Migrate the whole value");
    }
  }

  @Test
  void aStepWaitsIfItsCollectionIsFirstSeenToHoldAMigratedRecordInATurn() {
    Saga<String, Void> sale =
        Saga.of(
            "sale",
            String.class,
            plan ->
                plan.deadline(Duration.ofDays(1))
                    .step("sell", (key, done) -> new New.Sell().to(key)));
    Sim sim = Sim.of(inCents(newApp()).saga(sale));
    SagaRun<Void> run = sim.start(sale, "s", "a");
    sim.advance(Duration.ofMinutes(1));

    assertThat(run.status()).isEqualTo(Status.RUNNING);
    assertThat(sim.stalled()).anyMatch(line -> line.contains("Migrate the whole value"));
  }
}
