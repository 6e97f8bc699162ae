package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Keyed;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import dev.skald.testsupport.OpenBug;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Stored types that a build does not declare, so that start-up can't check or migrate them. */
class UndeclaredTypesTest {
  /** It can be written as an answer, but not stored. */
  static final class Ticket {
    public int number = 1;
  }

  record Till() {
    @Exposed
    record Print() implements Command<Till, Ticket> {
      @Override
      public Reply<Till, Ticket> apply(Till till, Turn<Till> turn) {
        return turn.reply(till, new Ticket());
      }
    }

    record Keep() implements Event<Till> {
      @Override
      public Till apply(Till till, Turn<Till> turn) {
        turn.put(new Keyed<>("tickets", Ticket.class), "k", new Ticket());
        return till;
      }
    }
  }

  record Euros(long amount) {}

  record Cents(long amount) {}

  @Test
  void anExposedCommandsResultThatASagaCannotStoreIsRefusedAtStartUp() {
    expectLateCheck(
        Saga.of(
            "sale",
            String.class,
            plan ->
                plan.pointOfNoReturn().finish("print", (key, done) -> new Till.Print().to(key))));
  }

  @Test
  void soIsTheValueOfACollectionThatIsNoConstant() {
    expectLateCheck(
        Saga.of(
            "sale",
            String.class,
            plan -> plan.pointOfNoReturn().finish("keep", (key, done) -> new Till.Keep().to(key))));
  }

  @Test
  void aSagasResultWhoseClassMayBeRenamedIsRefusedUntilItIsDeclared() {
    Saga<String, Euros> before = quote(new Euros(25));
    Saga<String, Cents> after = quote(new Cents(2500));
    Sim sim = Sim.of(App.named("shop").saga(before));
    assertThat(sim.start(before, "q", "").result(Euros.class)).isEqualTo(new Euros(25));

    sim.upgrade(inCents(after));

    assertThatThrownBy(() -> sim.saga(after, "q").result(Cents.class))
        .hasMessageContainingAll("the saga completed", "returning", "25");

    sim.upgrade(inCents(after.returning(Cents.class)));

    assertThat(sim.saga(after, "q").result(Cents.class)).isEqualTo(new Cents(2500));
  }

  @Test
  void aSagaMayGoOnReturningAMigrationsOldTypeOrAMapLikeIt() {
    Saga<String, Euros> euros = quote(new Euros(25));
    Saga<String, Map<String, Integer>> map = quote(Map.of("amount", 25));

    assertThat(Sim.of(inCents(euros)).start(euros, "q", "").result(Euros.class))
        .isEqualTo(new Euros(25));
    assertThat(Sim.of(inCents(map)).start(map, "q", "").await())
        .isEqualTo(SagaRun.Status.COMPLETED);
  }

  private static App inCents(Saga<String, ?> quote) {
    return App.named("shop")
        .saga(quote)
        .migration(Cents.class, Euros.class, old -> new Cents(100 * old.amount));
  }

  private static <R> Saga<String, R> quote(R price) {
    return Saga.of(
        "quote",
        String.class,
        plan ->
            plan.awaitSignalOrContinue("go", Boolean.class, Duration.ofSeconds(1))
                .map(any -> price));
  }

  private static void expectLateCheck(Saga<String, ?> sale) {
    App app = App.named("shop").object("till", new Till()).saga(sale);
    OpenBug.expect(
        "a type that can't be stored is found only at its first use",
        () -> assertThatThrownBy(() -> Sim.of(app)).hasMessageContaining("Ticket"),
        () -> {
          Sim sim = Sim.of(app);
          sim.start(sale, "s", "a");
          sim.advance(Duration.ofMinutes(1));
          assertThat(sim.stalled()).anyMatch(line -> line.contains("Ticket"));
        });
  }
}
