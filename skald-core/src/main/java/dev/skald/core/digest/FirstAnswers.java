package dev.skald.core.digest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.context.TurnContext;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.UserCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Handler;
import dev.skald.model.catalog.KeptResults;
import dev.skald.model.catalog.LargeResults;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.json.Json;
import dev.skald.model.value.Stored;
import dev.skald.model.value.UnreadableException;
import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.JavaType;

/**
 * Gives the result of a repeated call, or of an ended saga, in this build's form. One that can't be
 * migrated fails with 410.
 */
public record FirstAnswers(TurnContext context) {
  private static final String MAY_HOLD = "a migrated record may lie inside it";

  /**
   * What to answer to a repeat of the call that got {@code first}.
   *
   * @param build the hash of the migrations that its build had, or 0 if none are known
   */
  public Response ofCall(
      Address object, Handler handler, RequestDigest call, Response first, long build)
      throws Failure {
    KeptResults kept = context.catalog.keptResults();
    JavaType type = handler.resultCodec().type();
    long hash = first.typeHash();
    boolean open = kept.isOpen(type);
    if (first.code() != ResultCode.OK || !(open || kept.hasOtherHash(type, hash))) {
      return first;
    }
    return migrate(
        object,
        "the call was applied",
        first.body(),
        () -> {
          if (call.isOfEarlierRelease()) {
            kept.requirePresentForm(type, first.body());
          } else if (kept.hasGainedMigration(type, build)
              && kept.mayBeOutdated(type, first.body(), hash)) {
            if (kept.predatesItsBuild(type, hash, build)) {
              throw new UnreadableException("its handler had a result of another type");
            }
            return new Response(
                ResultCode.OK,
                kept.ofCall(type, first.body(), hash),
                context.catalog.answerTypes().hashOf(type));
          }
          if (open && kept.fitsLaterOldType(first.body(), build)) {
            throw new UnreadableException(MAY_HOLD);
          }
          return first;
        });
  }

  /** The result that a saga has stored under that version of its plan. */
  public Response ofSaga(
      Address saga,
      RequestDigest start,
      int version,
      byte[] result,
      List<String> classes,
      long hash)
      throws Failure {
    byte[] stored =
        LargeResults.mayLackClientsForm(result, classes, hash)
            ? run(
                saga, result, () -> new LargeResults(context.catalog).withClientsForm(result, hash))
            : result;
    KeptResults kept = context.catalog.keptResults();
    SagaModel plan = context.catalog.saga(saga.type(), version);
    Class<?> declared = plan == null ? Object.class : plan.saga().resultType();
    Response first = new Response(ResultCode.OK, Stored.json(stored), hash);
    // One that began before format 4 may have ended in it, with a hash that means what it says.
    boolean hashless =
        start.isOfEarlierRelease() && hash == 0 && classes.isEmpty() && !Stored.isVersioned(stored);
    if (hashless && plan == null) {
      return ofUnknownPlan(saga, first);
    }
    boolean lacksClass = kept.lacksClass(declared, classes, stored);
    List<Class<?>> changed = kept.changedClasses(declared, classes, hash);
    boolean open = kept.isOpen(classes);
    if (changed.isEmpty() && !lacksClass && !open) {
      return first;
    }
    return migrate(
        saga,
        "the saga completed",
        first.body(),
        () -> {
          if (hashless) {
            return kept.ofHashlessSaga(declared, stored)
                .map(
                    json ->
                        new Response(
                            ResultCode.OK, json, context.catalog.answerTypes().hashOf(declared)))
                .orElse(first);
          } else if (lacksClass && kept.fitsOldType(stored, hash)) {
            throw new UnreadableException(
                "a migration may apply to it, so its plan must declare its class with returning");
          }
          boolean outdated =
              changed.stream()
                  .map(Json::type)
                  .anyMatch(type -> kept.mayBeOutdated(type, first.body(), hash));
          if (!outdated && open && kept.fitsLaterOldType(stored, KeptResults.buildOf(classes))) {
            throw new UnreadableException(MAY_HOLD);
          }
          return outdated
              ? new Response(
                  ResultCode.OK,
                  kept.ofSaga(changed, stored, hash),
                  context.catalog.answerTypes().hashOfAll(changed))
              : first;
        });
  }

  /** Formats 1 and 2 did not name a saga's version, and one that format 3 named may be gone. */
  private Response ofUnknownPlan(Address saga, Response first) throws Failure {
    return migrate(
        saga,
        "the saga completed",
        first.body(),
        () -> {
          for (SagaModel plan : context.catalog.plansOf(saga.type())) {
            context
                .catalog
                .keptResults()
                .requirePresentForm(Json.type(plan.saga().resultType()), first.body());
          }
          return first;
        });
  }

  private <T> T run(Address owner, byte[] result, UserCode.Code<T> code) throws Failure {
    try {
      return context.user.runFirmly(owner, UserCode.inputOf("migrate", result), code);
    } catch (Failure failure) {
      throw RequestBody.ofPossibleRepeat(failure);
    }
  }

  private Response migrate(
      Address owner, String outcome, byte[] first, Supplier<Response> migration) throws Failure {
    return run(
        owner,
        first,
        () -> {
          try {
            Response migrated = migration.get();
            Failure.checkSize("the migrated result", migrated.body(), Request.MAX_BODY);
            return migrated;
          } catch (UnreadableException | Failure cannot) {
            throw new Failure(
                ResultCode.GONE,
                "%s, but its result can't be migrated: %s. It was %s"
                    .formatted(outcome, cannot.getMessage(), new String(first, UTF_8)));
          }
        });
  }
}
