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
  /** What to answer to a repeat of the call that got {@code first}. */
  public Response ofCall(Address object, Handler handler, Response first) throws Failure {
    KeptResults kept = context.catalog.keptResults();
    JavaType type = handler.resultCodec().type();
    if (first.code() != ResultCode.OK || !kept.isOutdated(type, first.typeHash())) {
      return first;
    }
    byte[] json =
        migrate(
            object,
            "the call was applied",
            first.body(),
            () -> kept.ofCall(type, first.body(), first.typeHash()));
    return new Response(ResultCode.OK, json, context.catalog.answerTypes().hashOf(type));
  }

  /** The result that a saga has stored under that version of its plan. */
  public Response ofSaga(Address saga, int version, byte[] stored, List<String> classes, long hash)
      throws Failure {
    KeptResults kept = context.catalog.keptResults();
    SagaModel plan = context.catalog.saga(saga.type(), version);
    List<Class<?>> outdated =
        kept.outdatedClasses(plan == null ? Object.class : plan.saga().resultType(), classes, hash);
    if (outdated.isEmpty()) {
      return new Response(ResultCode.OK, Stored.json(stored), hash);
    }
    byte[] json =
        migrate(
            saga,
            "the saga completed",
            Stored.json(stored),
            () -> kept.ofSaga(outdated, stored, hash));
    return new Response(ResultCode.OK, json, context.catalog.answerTypes().hashOfAll(outdated));
  }

  private byte[] migrate(Address owner, String outcome, byte[] first, Supplier<byte[]> migration)
      throws Failure {
    return context.user.runFirmly(
        owner,
        UserCode.inputOf("migrate", first),
        () -> {
          try {
            return Failure.checkSize("the migrated result", migration.get(), Request.MAX_BODY);
          } catch (UnreadableException | Failure cannot) {
            throw new Failure(
                ResultCode.GONE,
                "%s, but its result can't be migrated: %s. It was %s"
                    .formatted(outcome, cannot.getMessage(), new String(first, UTF_8)));
          }
        });
  }
}
