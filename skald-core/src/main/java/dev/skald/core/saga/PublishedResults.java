package dev.skald.core.saga;

import dev.skald.api.Plan;
import dev.skald.api.Result;
import dev.skald.core.context.TurnContext;
import dev.skald.core.request.JsonObject;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.UserCode;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.json.AnswerTypes;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Shows clients the results that a running saga's plan publishes. Each is worked out when it is
 * first read, so a saga pays nothing until it is asked. It is then stored, since its function need
 * not give the same again.
 */
final class PublishedResults {
  /** Follows the other kinds of {@link SagaStore#partKey}. */
  private static final int KIND = 8;

  private record Shown(byte[] json, long typeHash) {}

  /** A result, and the last build to find that it has that type. */
  private record Kept(long build, Shown shown) {}

  /** The results that have been read, by name. Since format 7. */
  private record KeptRow(SortedMap<String, Kept> results) implements Row {
    static KeptRow read(Input in) {
      SortedMap<String, Kept> results = new TreeMap<>();
      for (int left = in.count(); left > 0; left--) {
        results.put(in.string(), new Kept(in.i64(), new Shown(in.bytes(), in.i64())));
      }
      return new KeptRow(results);
    }

    @Override
    public void writeTo(Output out) {
      out.varint(results.size());
      results.forEach(
          (name, kept) ->
              out.string(name).i64(kept.build).bytes(kept.shown.json).i64(kept.shown.typeHash));
    }
  }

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
        Shown shown = keptOrNew(saga, plan, published);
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

  /** Call it when a saga has ended. */
  static void forget(Rows rows, RunningSaga saga) {
    // Under the leader that began it, only this build can have published anything.
    boolean hasNone = saga.isNew && saga.plan != null && saga.plan.saga().published().isEmpty();
    if (!hasNone && rows.get(keyOf(saga), KeptRow::read) != null) {
      rows.delete(keyOf(saga));
    }
  }

  private static Key keyOf(RunningSaga saga) {
    return Key.of(SagaStore.partKey(saga, KIND));
  }

  /**
   * A stored result stands, unless a deploy has given it another type, which clients now expect.
   */
  private Shown keptOrNew(RunningSaga saga, SagaModel plan, Plan.Published published) {
    KeptRow row = context.rows.get(keyOf(saga), KeptRow::read);
    Kept kept = row == null ? null : row.results.get(published.name());
    long build = context.catalog.code() ^ context.catalog.digest();
    if (kept != null && kept.build == build) {
      return kept.shown;
    }
    Shown fresh = valueOf(saga, plan, published);
    if (fresh == null) {
      return kept == null ? NOTHING : kept.shown;
    }
    Shown shown = kept != null && kept.shown.typeHash == fresh.typeHash ? kept.shown : fresh;
    if (context.rows.writes(Format.V7)) {
      SortedMap<String, Kept> results = row == null ? new TreeMap<>() : new TreeMap<>(row.results);
      results.put(published.name(), new Kept(build, shown));
      context.rows.put(keyOf(saga), new KeptRow(results));
    }
    return shown;
  }

  /** Null if it fails. That is only logged, since the status must still be read. */
  private @Nullable Shown valueOf(RunningSaga saga, SagaModel plan, Plan.Published published) {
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
      return null;
    }
  }
}
