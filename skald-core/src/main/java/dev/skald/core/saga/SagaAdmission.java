package dev.skald.core.saga;

import dev.skald.core.call.CallIntake;
import dev.skald.core.channel.Outbox;
import dev.skald.core.context.Failure;
import dev.skald.core.model.SagaModel;
import dev.skald.core.request.ResultCode;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a client's start if any stage of its plan needs an object, a shard or a service that is
 * too far behind. Such a saga would only hold what its earlier steps took, and add to the backlog.
 * The plan is consulted only while something is behind.
 */
final class SagaAdmission {
  /** Where one step of a plan has lately gone, for when its input alone does not say. */
  private static final class Habit {
    @Nullable Branch last;
    boolean repeated;
  }

  private final Planner planner;
  private final Outbox outbox;
  private final CallIntake calls;
  private final IdentityHashMap<SagaModel, Habit[]> habits = new IdentityHashMap<>();

  SagaAdmission(Planner planner, Outbox outbox, CallIntake calls) {
    this.planner = planner;
    this.outbox = outbox;
    this.calls = calls;
  }

  void check(SagaRow saga, SagaModel model, Object input) throws Failure {
    if (outbox.full()) {
      throw new Failure(ResultCode.BUSY, "the shard has too many messages still to deliver");
    }
    long deadline = model.terms().deadlineMillis();
    if (!outbox.anyBehind() && calls.allAdmit(saga.address.hash(), deadline)) {
      return;
    }
    for (Branch need : planner.forecast(saga, model, input, step -> usual(model, step))) {
      String type = need.target.type();
      if (need.kind == Branch.Kind.CALL && !calls.admits(type, saga.address.hash(), deadline)) {
        throw new Failure(
            ResultCode.BUSY,
            "calls to " + type + " are too far behind for it to meet its deadline");
      }
      if (need.kind == Branch.Kind.OBJECT
          && (outbox.congested(need.target) || outbox.silent(need.target))) {
        throw new Failure(ResultCode.BUSY, "it needs " + need.target + ", which is too far behind");
      }
    }
  }

  /** Learns from a piece of work that a saga has begun. */
  void launched(SagaModel model, Branch branch) {
    Habit habit = habitOf(model, branch.step);
    habit.repeated = habit.last != null && habit.last.target.equals(branch.target);
    habit.last = branch;
  }

  private @Nullable Branch usual(SagaModel model, int step) {
    Habit habit = habitOf(model, step);
    return habit.repeated ? habit.last : null;
  }

  private Habit habitOf(SagaModel model, int step) {
    Habit[] steps = habits.computeIfAbsent(model, plan -> new Habit[plan.saga().steps().size()]);
    if (steps[step] == null) {
      steps[step] = new Habit();
    }
    return steps[step];
  }
}
