package dev.skald.core.saga;

import dev.skald.api.Plan;
import dev.skald.core.model.SagaModel;
import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Output;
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
    return saga.terms.deadlineMillis() == expected
        && (saga.timeOuts == 0 || saga.timeOuts == timeOutsOf(model));
  }

  /** A hash of the plan's time-outs, since others may have the same sum. It is 0 if it has none. */
  static long timeOutsOf(SagaModel model) {
    Output timeOuts = null;
    for (Plan.Entry<Object> step : model.saga().steps()) {
      if (step.kind().waits() && step.stage() < model.saga().firstFinalStage()) {
        timeOuts = (timeOuts == null ? new Output(32) : timeOuts).i64(step.timeout().toMillis());
      }
    }
    return timeOuts == null ? 0 : Bytes.hash(timeOuts.array(), 0, timeOuts.size()) | 1;
  }

  /** {@code followedPlan} is what {@link #followsPlan} said before that stage. */
  static void stageBegun(SagaRow saga, SagaModel model, boolean followedPlan, long now) {
    if (!followedPlan) {
      // This stage may use time that was added for another, even if its own plan comes back.
      saga.timeOuts = 0;
    }
    boolean waits = saga.awaitedStep() >= 0;
    // Without the hash only the sum is known to agree, so it must be left all that it now needs.
    boolean exact = saga.timeOuts != 0;
    long skipped = followedPlan ? skippedMillis(saga, model, saga.stages - 1) : 0;
    if (skipped > 0) {
      saga.terms = saga.terms.sooner(Duration.ofMillis(skipped));
    }
    if (!exact && (waits || skipped > 0)) {
      saga.postponeTo(now, model.saga().deadline().toMillis() + laterWaits(saga, model));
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
    long afterWait = saga.awaitedStep() < 0 ? 0 : model.saga().deadline().toMillis();
    return afterWait + laterWaits(saga, model);
  }

  private static long laterWaits(SagaRow saga, SagaModel model) {
    long millis = 0;
    for (Plan.Entry<Object> step : model.saga().steps()) {
      if (step.stage() >= saga.stages && step.stage() < model.saga().firstFinalStage()) {
        millis += step.timeout().toMillis();
      }
    }
    return millis;
  }
}
