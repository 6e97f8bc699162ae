package dev.skald.core.leader;

import dev.skald.core.backup.ForReading;
import dev.skald.core.backup.Restores;
import dev.skald.core.call.Call;
import dev.skald.core.context.Context;
import dev.skald.core.directory.Sinks;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.Reconciliation;
import dev.skald.core.usercode.StalledWork;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a restored shard through its recovery. A release lets the work go on that it no longer
 * holds. No row says how far that has got, so every later leader looks through the stalled list
 * once.
 */
final class CallRelease {
  private static final int ROWS_PER_TICK = 256;

  private final Context context;
  private final Consumer<StalledWork.Item> retry;
  private final Consumer<StalledWork.Item> dismiss;
  private @Nullable TableWalk walk;

  CallRelease(
      Context context, Consumer<StalledWork.Item> retry, Consumer<StalledWork.Item> dismiss) {
    this.context = context;
    this.retry = retry;
    this.dismiss = dismiss;
    if (context.restores.wasReleased()) {
      walk = newWalk();
    }
  }

  Response release(Request.ReleaseCalls request) throws Failure {
    if (ForReading.isIn(context.rows)) {
      throw new Failure(
          ResultCode.CONFLICT,
          "this cluster was restored with --for-reading, so its calls would repeat another's. To replace that one, stop it for good and restore again");
    }
    String change = context.restores.change();
    if (request.sameCourse() && !request.despiteChanges() && !change.isEmpty()) {
      throw new Failure(
          ResultCode.CONFLICT,
          "calls in doubt could be made twice, since "
              + change
              + ". If every build since the backup or the loss names its steps and calls alike, and no service has"
              + " moved to a host that lacks its keys, add --despite-changes. Otherwise leave out"
              + " --same-course");
    }
    JsonObject answer = new JsonObject().number("released", context.restores.holdsCalls() ? 1 : 0);
    context.restores.release(context.now());
    if (request.sameCourse()) {
      context.restores.assumeSameCourse(context.now());
    }
    walk = newWalk();
    describe(answer::number);
    answer.number("changed", context.restores.change().isEmpty() ? 0 : 1);
    return Response.ok(answer.number("end", context.shard.end()).toBytes());
  }

  Response endRecovery(Request.EndRecovery request) throws Failure {
    Restores restores = context.restores;
    if (restores.holdsCalls()) {
      throw new Failure(ResultCode.CONFLICT, "calls are still held: run skald release-calls first");
    }
    boolean ends = request.all() ? restores.any() : restores.recovering();
    JsonObject answer = new JsonObject().number("ended", ends ? 1 : 0);
    Sinks.beforeRecoveryEnds(context);
    restores.end(request.epoch(), context.now());
    if (request.all()) {
      restores.forget(context.now());
    }
    return Response.ok(
        answer.number("epoch", restores.epoch()).number("end", context.shard.end()).toBytes());
  }

  /**
   * Gives the numbers that tell an operator how far the recovery has got. All are 0 without one.
   */
  void describe(BiConsumer<String, Long> number) {
    Restores restores = context.restores;
    number.accept("recovering", restores.recovering() ? 1L : 0L);
    number.accept("workInDoubt", restores.any() ? 1L : 0L);
    number.accept("callsHeld", restores.holdsCalls() ? 1L : 0L);
    number.accept("workHeld", restores.holdsAny() ? 1L : 0L);
    number.accept("recoveryNamesLost", restores.keepsNames(restores.epoch()) ? 0L : 1L);
    number.accept("recoveryDeadlineMillis", restores.recovering() ? deadline() : 0);
  }

  /** When new calls to some service stop, since it may have forgotten the lost ones' keys. */
  private long deadline() {
    long since = context.restores.doubtedSince(context.restores.epoch());
    return context.catalog.services().stream()
        .mapToLong(service -> since + service.oldestKeyMillis())
        .min()
        .orElse(0);
  }

  void tick() {
    if (walk != null && walk.advance()) {
      walk = null;
    }
  }

  private TableWalk newWalk() {
    return new TableWalk(context, Table.STALLED, ROWS_PER_TICK, this::releaseIfFree);
  }

  /** Whether a call waits only for the release. One in doubt still waits once that is forgotten. */
  private boolean isFree(Call call) {
    Restores restores = context.restores;
    return call.onlyReads()
        || call.epoch() >= restores.latest()
        || (restores.any() && !restores.holdsDecision(call.epoch(), Long.MIN_VALUE));
  }

  private void releaseIfFree(Key key) {
    StalledWork.Item item = context.rows.get(key, StalledWork.Item::read);
    if (item == null) {
      return;
    }
    boolean sameCourse = context.restores.takesSameCourse();
    if (item.kind() == StalledWork.Kind.CALL) {
      if (Call.awaitsRelease(item) && (sameCourse || isFree(Call.listedAs(context, item)))) {
        retry.accept(item);
      }
    } else if (sameCourse && Reconciliation.DECISION.matches(item)) {
      dismiss.accept(item);
    }
  }
}
