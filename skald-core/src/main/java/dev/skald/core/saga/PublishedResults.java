package dev.skald.core.saga;

import dev.skald.api.Plan;
import dev.skald.api.Result;
import dev.skald.core.context.TurnContext;
import dev.skald.core.request.JsonObject;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.UserCode;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.json.AnswerTypes;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Shows clients the results that a running saga's plan publishes. They are worked out from the
 * steps' stored results at each read, so a saga pays nothing for them until it is asked.
 */
final class PublishedResults {
  private record Shown(byte[] json, long typeHash) {}

  private static final Shown NOTHING = new Shown(Bytes.EMPTY, 0);
  private static final int MAX_BYTES = 64 << 10;
  private static final byte[] NULL = Json.write(null);

  private final TurnContext context;
  private final Planner planner;

  PublishedResults(TurnContext context, Planner planner) {
    this.context = context;
    this.planner = planner;
  }

  /** Whether it waits for a signal, and has something to show to whoever must send that. */
  boolean needsAttention(RunningSaga saga) {
    return publishingPlan(saga) != null && saga.awaitedStep() >= 0;
  }

  /** Adds {@code awaiting} and {@code results}, if its plan publishes anything. */
  JsonObject describe(RunningSaga saga, JsonObject status) {
    SagaModel plan = publishingPlan(saga);
    if (plan == null) {
      return status;
    }
    JsonObject results = new JsonObject();
    JsonObject hashes = new JsonObject();
    for (Plan.Published published : plan.saga().published()) {
      int step = stepOf(published.result());
      if (saga.hasPassed(step, plan.step(step).stage())) {
        Shown shown = valueOf(saga, plan, published);
        results.json(published.name(), shown.json());
        hashes.text(published.name(), AnswerTypes.text(shown.typeHash()));
      }
    }
    int awaited = saga.awaitedStep();
    return status
        .text("awaiting", awaited < 0 ? "" : plan.step(awaited).name())
        .json("results", results.toBytes())
        .json("typeHashes", hashes.size() > 1 ? hashes.toBytes() : Bytes.EMPTY);
  }

  private @Nullable SagaModel publishingPlan(RunningSaga saga) {
    SagaModel plan = saga.status != SagaRow.Status.COMPENSATING ? planner.planOf(saga) : null;
    return plan == null || plan.saga().published().isEmpty() ? null : plan;
  }

  private static int stepOf(Result<?> result) {
    return switch (result) {
      case Result.Mapped<?, ?> mapped -> stepOf(mapped.from());
      case Result.OfStep<?> step -> step.index();
    };
  }

  /** One that fails is left out, and the failure is logged, since the status must still be read. */
  private Shown valueOf(RunningSaga saga, SagaModel plan, Plan.Published published) {
    try {
      return context.user.runFirmly(
          saga.address,
          UserCode.inputOf("publish " + published.name()),
          () -> {
            Object value = planner.progress(saga, plan).get(published.result());
            byte[] json = Json.writeAnswer(value);
            if (json.length > MAX_BYTES) {
              throw new IllegalStateException(
                  "The published result " + published.name() + " has over " + MAX_BYTES + " bytes");
            }
            return Arrays.equals(json, NULL)
                ? NOTHING
                : new Shown(json, context.catalog.answerTypes().hashOfValue(value));
          });
    } catch (Failure logged) {
      return NOTHING;
    }
  }
}
