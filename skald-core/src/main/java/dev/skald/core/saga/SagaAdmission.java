package dev.skald.core.saga;

import dev.skald.core.call.CallIntake;
import dev.skald.core.channel.Lane;
import dev.skald.core.channel.Outbox;
import dev.skald.core.context.TurnContext;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.core.routing.Share;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.SagaModel;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a client's start if any stage of its plan needs an object, a shard or a service that is
 * too far behind. Such a saga would only hold what its earlier steps took, and add to the backlog.
 * The plan is consulted only while something is behind, or has just been.
 */
final class SagaAdmission {
  /** Where one step of a plan has lately gone, for when its input alone does not say. */
  private static final class Habit {
    @Nullable Branch last;
    boolean repeated;
  }

  private final TurnContext context;
  private final Forecaster forecaster;
  private final Outbox outbox;
  private final CallIntake calls;
  private final IdentityHashMap<SagaModel, Habit[]> habits = new IdentityHashMap<>();
  private final Bottlenecks bottlenecks = new Bottlenecks();

  SagaAdmission(TurnContext context, Outbox outbox, CallIntake calls) {
    this.context = context;
    forecaster = new Forecaster(context);
    this.outbox = outbox;
    this.calls = calls;
  }

  void check(Request.Start start, RunningSaga saga, SagaModel model, Object input) throws Failure {
    if (outbox.full()) {
      throw new Failure(ResultCode.BUSY, "the shard has too many messages still to deliver");
    }

    if (bottlenecks.isEmpty()
        && !outbox.anyBehind()
        && calls.allAdmit(saga.address.hash(), model.tightestMillis())) {
      return;
    }
    Share share = Share.of(List.of(start), context.catalog);
    long now = context.loop.millis();
    Set<Object> spared = new HashSet<>();
    Set<Object> withRoom = new HashSet<>();
    for (Forecaster.Need next : forecaster.forecast(saga, model, input, this::usual)) {
      Branch need = next.work();
      Address to = need.target;
      boolean call = need.kind == Branch.Kind.CALL;
      if (need.isWait()) {
        continue;
      } else if (!call && (outbox.silent(to) || outbox.overQuota(to))) {
        throw tooFarBehind(need);
      }
      Object name = call ? to.type() : outbox.shardOf(to);
      if (call
          ? calls.admits(to.type(), next.action(), saga.address.hash(), next.limitMillis())
          : !outbox.congested(to, Lane.STEPS, false)) {
        withRoom.add(name);
      } else if (spared.add(name) && !bottlenecks.spares(name, share, now)) {
        throw tooFarBehind(need);
      }
    }
    withRoom.forEach(name -> bottlenecks.used(name, share, now));
  }

  private static Failure tooFarBehind(Branch need) {
    return new Failure(
        ResultCode.BUSY,
        need.kind == Branch.Kind.CALL
            ? "calls to " + need.target.type() + " are too far behind for it to meet its deadline"
            : "it needs " + need.target + ", which is too far behind");
  }

  void tick() {
    if (!bottlenecks.isEmpty()) {
      bottlenecks.tick(context.loop.millis());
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
