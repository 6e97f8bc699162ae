package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.testkit.SagaRun.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** A wait's time counts only while the saga is in it. */
class DeadlinesAndWaitsTest {
  private static final Duration DEADLINE = Duration.ofMinutes(1);
  private static final Duration REVIEW = Duration.ofHours(1);

  record Depot(Set<String> closed) {
    record Visit(String desk) implements ExternalStep<Depot, String> {
      @Override
      public CompletionStage<String> run(Depot depot, Attempt attempt) {
        return depot.closed.contains(desk)
            ? CompletableFuture.failedStage(new IOException("closed"))
            : CompletableFuture.completedStage("done");
      }

      @Override
      public CompletionStage<?> undo(Depot depot, String result, Attempt attempt) {
        return CompletableFuture.completedStage("undone");
      }
    }
  }

  private static final Saga<Boolean, ?> ORDER =
      Saga.of(
          "order",
          Boolean.class,
          plan -> {
            plan.deadline(DEADLINE);
            plan.step("pack", (large, done) -> new Depot.Visit("pack"));
            plan.awaitSignalOrContinue("review", (large, done) -> large, Boolean.class, REVIEW);
            return plan.step("ship", (large, done) -> new Depot.Visit("ship"));
          });

  private final Set<String> closed = ConcurrentHashMap.newKeySet();
  private final App app =
      App.named("shop")
          .service(
              Service.of("depot", Depot.class, new Depot(closed))
                  .withKeyLifetime(Duration.ofHours(3)))
          .saga(ORDER);
  private final Sim sim = Sim.of(app);

  @Test
  void aWaitThatIsStillToComeAddsNoTime() {
    closed.add("pack");

    assertUndoneOneDeadlineFromNow(sim.start(ORDER, "o", false));
  }

  @Test
  void theDeadlineBeginsAnewAtTheSignalAndTheRestOfTheWaitIsNotKept() {
    closed.add("ship");
    SagaRun<?> run = sim.start(ORDER, "o", true);
    sim.advance(REVIEW.dividedBy(2));
    assertThat(run.signal("review", true)).isTrue();

    assertUndoneOneDeadlineFromNow(run);
  }

  @Test
  void itBeginsAnewAtTheTimeOutOfAnOptionalWait() {
    closed.add("ship");
    SagaRun<?> run = sim.start(ORDER, "o", true);
    sim.advance(REVIEW);

    assertUndoneOneDeadlineFromNow(run);
  }

  @Test
  void theNewDeadlineOutlastsARestartOfEveryNode() {
    closed.add("ship");
    SagaRun<?> run = sim.start(ORDER, "o", true);
    sim.advance(REVIEW.dividedBy(2));
    run.signal("review", true);
    sim.upgrade(app);
    closed.clear();

    assertThat(run.await()).isEqualTo(Status.COMPLETED);
  }

  private void assertUndoneOneDeadlineFromNow(SagaRun<?> run) {
    sim.advance(DEADLINE.minusSeconds(2));
    assertThat(run.status()).isEqualTo(Status.RUNNING);
    sim.advance(Duration.ofSeconds(4));
    assertThat(run.status()).isIn(Status.COMPENSATING, Status.COMPENSATED);
  }
}
