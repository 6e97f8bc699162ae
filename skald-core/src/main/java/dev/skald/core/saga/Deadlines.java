package dev.skald.core.saga;

import dev.skald.api.Plan;
import dev.skald.core.model.SagaModel;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a saga's deadline in step with its waits. It began as the plan's deadline plus every wait's
 * time-out, but a later build may have other time-outs, and a restore may have put it off.
 */
final class Deadlines {
  private Deadlines() {}

  /** Whether the deadline is what this plan gives for the waits that have been skipped so far. */
  static boolean followsPlan(SagaRow saga, SagaModel model) {
    long expected = model.terms().deadlineMillis();
    for (int stage = 0; stage < saga.stages; stage++) {
      expected -= skippedMillis(saga, model, stage);
    }
    return saga.terms.deadlineMillis() == expected;
  }

  /** {@code followedPlan} is what {@link #followsPlan} said before that stage. */
  static void stageBegun(SagaRow saga, SagaModel model, boolean followedPlan) {
    if (followedPlan) {
      long skipped = skippedMillis(saga, model, saga.stages - 1);
      saga.terms = skipped == 0 ? saga.terms : saga.terms.sooner(Duration.ofMillis(skipped));
    } else if (saga.awaitedStep() >= 0) {
      // What was added for its waits is not known, so nothing is taken off, and none is cut short.
      saga.postponeTo(0, timeToGoOn(saga, model));
    }
  }

  private static long skippedMillis(SagaRow saga, SagaModel model, int stage) {
    long millis = 0;
    for (int step : model.conditionalWaits(stage)) {
      if (saga.branches.stream().noneMatch(branch -> branch.step == step)) {
        millis += model.step(step).timeout().toMillis();
      }
    }
    return millis;
  }

  /** What its deadline must allow for the waits that are still to come, and after any under way. */
  static long timeToGoOn(SagaRow saga, @Nullable SagaModel model) {
    if (model == null) {
      return 0;
    }
    long millis = saga.awaitedStep() < 0 ? 0 : model.saga().deadline().toMillis();
    for (Plan.Entry<Object> step : model.saga().steps()) {
      if (step.stage() >= saga.stages && step.stage() < model.saga().firstFinalStage()) {
        millis += step.timeout().toMillis();
      }
    }
    return millis;
  }
}
