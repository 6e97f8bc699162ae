package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Saga;
import dev.skald.testkit.SagaRun.Status;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A build that shares the same total out anew among a plan's waits. */
class ShiftedTimesTest {
  private static final Duration SHORT = Duration.ofSeconds(5);
  private static final Duration LONG = Duration.ofHours(1);

  private static Saga<Boolean, ?> order(Duration pay, Duration review) {
    return Saga.of(
        "order",
        Boolean.class,
        plan -> {
          plan.deadline(SHORT);
          plan.awaitSignal("paid", Boolean.class, pay);
          plan.awaitSignalOrContinue("review", (large, done) -> large, Boolean.class, review);
          return plan.awaitSignal("packed", Boolean.class, SHORT);
        });
  }

  private final Saga<Boolean, ?> before = order(LONG, SHORT);
  private final Sim sim = Sim.of(App.named("shop").saga(before));

  private SagaRun<?> payAfterUpgrade(boolean large) {
    SagaRun<?> run = sim.start(before, "o", large);
    sim.upgrade(App.named("shop").saga(order(SHORT, LONG)));
    sim.advance(Duration.ofMinutes(30));
    assertThat(run.signal("paid", true)).isTrue();
    return run;
  }

  @Test
  void skippingAWaitTakesOffNoTimeThatWasAddedForAnother() {
    SagaRun<?> run = payAfterUpgrade(false);
    sim.advance(Duration.ofSeconds(2));
    run.signal("packed", true);

    assertThat(run.await()).isEqualTo(Status.COMPLETED);
  }

  private static Saga<Boolean, ?> confirmedOrder(Duration pay, Duration review) {
    return Saga.of(
        "order",
        Boolean.class,
        plan -> {
          plan.deadline(SHORT);
          plan.awaitSignal("confirmed", Boolean.class, SHORT);
          plan.awaitSignal("paid", Boolean.class, pay);
          plan.awaitSignalOrContinue("review", (large, done) -> large, Boolean.class, review);
          return plan.awaitSignal("packed", Boolean.class, SHORT);
        });
  }

  @Test
  void aRollbackTakesOffNoTimeThatTheOtherBuildsWaitHasUsed() {
    Saga<Boolean, ?> first = confirmedOrder(SHORT, LONG);
    Sim shop = Sim.of(App.named("shop").saga(first));
    SagaRun<?> run = shop.start(first, "o", false);
    shop.upgrade(App.named("shop").saga(confirmedOrder(Duration.ofMinutes(20), SHORT)));
    run.signal("confirmed", true);
    shop.advance(Duration.ofMinutes(1));
    shop.upgrade(App.named("shop").saga(first));
    assertThat(run.signal("paid", true)).isTrue();
    shop.advance(Duration.ofSeconds(2));
    run.signal("packed", true);

    assertThat(run.await()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aWaitThatHasGainedTimeIsNotCutShort() {
    SagaRun<?> run = payAfterUpgrade(true);
    sim.advance(LONG.plusSeconds(2));
    run.signal("packed", true);

    assertThat(run.await()).isEqualTo(Status.COMPLETED);
  }
}
