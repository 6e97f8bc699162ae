package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Index;
import dev.skald.api.Saga;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An index of sagas, after a build that filed one of them wrongly. */
class EndedSagaTermsTest {
  record Euros(long amount) {}

  record Cents(long amount) {}

  @Test
  void aMendedMigrationRefilesAnEndedSagaWhosePlanIsGone() {
    Saga<Euros, Boolean> first = sale(1, Euros.class);
    Sim sim = Sim.of(shop(first));
    SagaRun<Boolean> run = sim.start(first, "s", new Euros(25));
    sim.upgrade(inCents(1, 10));
    run.signal("go", true);
    assertThat(run.await()).isEqualTo(SagaRun.Status.COMPLETED);

    sim.upgrade(inCents(2, 100));

    Index<Void> index = byAmount(sale(2, Cents.class));
    assertThat(sim.find(index, 2500)).containsExactly("s");
    assertThat(sim.find(index, 250)).isEmpty();
  }

  @Test
  void oneThatWasInNoIndexEntersItThoughItsPlanGoesAsItsMigrationComes() {
    Saga<Cents, Boolean> first = sale(1, Cents.class);
    Saga<Cents, Boolean> second = sale(2, Cents.class);
    Index<Void> large = Index.of(second, "large").whereAbove("input.amount", 100);
    Sim sim = Sim.of(App.named("shop").saga(first).index(large));
    SagaRun<Boolean> run = sim.start(first, "s", new Cents(25));
    run.signal("go", true);
    run.await();

    sim.upgrade(inCents(2, 100).index(large));

    assertThat(sim.find(large)).containsExactly("s");
  }

  @Test
  void oneThatEndedBeforeItsIndexCameIsRefiledOnceItsJournalHasLostItsStart() {
    Saga<Euros, Boolean> first = sale(1, Euros.class);
    Sim sim = Sim.of(App.named("shop").saga(first));
    SagaRun<Boolean> run = sim.start(first, "s", new Euros(25));
    sim.advance(Duration.ofHours(20));
    run.signal("go", true);
    run.await();
    sim.upgrade(inCents(1, 10));
    Index<Void> index = byAmount(sale(1, Cents.class));
    assertThat(sim.find(index, 250)).containsExactly("s");
    sim.advance(Duration.ofHours(20));

    sim.upgrade(inCents(1, 100));

    assertThat(sim.find(index, 2500)).containsExactly("s");
  }

  private static <I> Saga<I, Boolean> sale(int version, Class<I> input) {
    return Saga.of(
        "sale", version, input, plan -> plan.awaitSignal("go", Boolean.class, Duration.ofDays(1)));
  }

  private static Index<Void> byAmount(Saga<?, ?> sale) {
    return Index.of(sale, "byAmount").by("input.amount");
  }

  private static App shop(Saga<?, ?> sale) {
    return App.named("shop").saga(sale).index(byAmount(sale));
  }

  private static App inCents(int version, int factor) {
    return shop(sale(version, Cents.class))
        .migration(Cents.class, Euros.class, old -> new Cents(factor * old.amount));
  }
}
