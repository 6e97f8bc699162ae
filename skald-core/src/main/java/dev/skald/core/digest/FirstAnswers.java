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
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.Json;
import dev.skald.model.value.Stored;
import dev.skald.model.value.UnreadableException;
import java.util.List;

/**
 * Gives the result of a repeated call, or of an ended saga, as it was first given. If a migration
 * of its type has come since, a saga's result is migrated if it is one record, and any other fails
 * with 410.
 */
public record FirstAnswers(TurnContext context) {
  /**
   * What to answer to a repeat of the call that got {@code first}.
   *
   * @param build the hash of the migrations that its build had, or 0 if none are known
   */
  public Response ofCall(Handler handler, Response first, long build) throws Failure {
    if (first.code() != ResultCode.OK
        || context
            .catalog
            .keptResults()
            .isCurrent(handler.resultCodec().type(), first.typeHash(), build)) {
      return first;
    }
    throw new Failure(
        ResultCode.GONE,
        "the call was applied, but its result's type may have been migrated since. It was "
            + new String(first.body(), UTF_8));
  }

  /** The result that a saga has stored under that version of its plan. */
  public Response ofSaga(Address saga, int version, byte[] stored, List<String> classes, long hash)
      throws Failure {
    KeptResults kept = context.catalog.keptResults();
    SagaModel plan = context.catalog.saga(saga.type(), version);
    Class<?> declared = plan == null ? Object.class : plan.saga().resultType();
    boolean quotable = !mayShowHiddenFields(stored, classes);
    if (quotable && kept.isCurrent(declared, classes, hash, stored)) {
      return new Response(ResultCode.OK, Stored.json(stored), hash);
    }
    UserCode.Code<Response> migration =
        () -> {
          try {
            Object result = kept.read(declared, classes, hash, stored);
            byte[] json = Json.writeAnswer(result);
            Failure.checkSize("the migrated result", json, Request.MAX_BODY);
            return new Response(
                ResultCode.OK, json, context.catalog.answerTypes().hashOfValue(result));
          } catch (UnreadableException | BadJsonException | Failure cannot) {
            throw gone(String.valueOf(cannot.getMessage()), stored, quotable);
          }
        };
    try {
      return context.user.runFirmly(saga, UserCode.inputOf("migrate", stored), migration);
    } catch (Failure failure) {
      throw RequestBody.ofPossibleRepeat(failure);
    }
  }

  /**
   * Format 4 left out the clients' form if that was the same, but also if it was too large. What is
   * left may have the fields that answers hide, so only its class may show it.
   */
  private static boolean mayShowHiddenFields(byte[] stored, List<String> classes) {
    return classes.isEmpty()
        && Stored.isVersioned(stored)
        && Stored.mayHaveFields(stored)
        && !Stored.hasShownForm(stored);
  }

  private static Failure gone(String why, byte[] stored, boolean quotable) {
    return new Failure(
        ResultCode.GONE,
        "the saga completed, but its result can't be given in this build's form: "
            + why
            + (quotable ? ". It was " + new String(Stored.json(stored), UTF_8) : ""));
  }
}
