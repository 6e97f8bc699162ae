package dev.skald.core.saga;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.context.TurnContext;
import dev.skald.core.digest.FirstAnswers;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.json.AnswerTypes;
import dev.skald.model.json.Json;
import dev.skald.model.value.Stored;
import dev.skald.model.wire.Bytes;

/** Shows sagas to clients as JSON: one saga's status, or its row in a list. */
record SagaViews(
    TurnContext context, Planner planner, SagaMachine machine, PublishedResults published) {
  private static final String AMBIGUOUS =
      "the saga completed, but format 2 did not store whether \"@version\" is part of its result";

  private static final Response NO_RESULT = Response.ok(Bytes.EMPTY);
  private static final Response COMPLETED =
      Response.ok(new JsonObject().text("status", SagaRow.Status.COMPLETED.label).toBytes());

  /** {@code saga} must be {@linkplain SagaRow#current current}, here and in the other methods. */
  Response status(SagaRow saga, ResultCode ifRunning) {
    return switch (saga) {
      case RunningSaga running ->
          new Response(ifRunning, describe(running, new JsonObject()).toBytes());
      case EndedSaga ended -> outcome(ended);
    };
  }

  private Response outcome(EndedSaga saga) {
    if (saga.status == SagaRow.Status.COMPLETED
        && saga.result.isEmpty()
        && !saga.purged
        && !saga.lacksResult()) {
      return COMPLETED;
    } else if (saga.result.ambiguous()) {
      return Response.problem(
          ResultCode.GONE, AMBIGUOUS + ": " + new String(Stored.json(saga.result.stored()), UTF_8));
    }
    try {
      return Response.ok(describe(saga, resultOf(saga), new JsonObject()).toBytes());
    } catch (Failure unmigrated) {
      return unmigrated.toResponse();
    }
  }

  private Response resultOf(EndedSaga saga) throws Failure {
    if (saga.lacksResult()) {
      throw new Failure(
          ResultCode.GONE,
          "the saga completed, but only its steps' results were kept, in its journal: "
              + saga.reason);
    }
    SagaResult result = saga.result;
    if (result.ambiguous()) {
      throw new Failure(ResultCode.GONE, AMBIGUOUS);
    }
    return result.isEmpty()
        ? NO_RESULT
        : new FirstAnswers(context)
            .ofSaga(
                saga.address, saga.version, result.stored(), result.classes(), result.typeHash());
  }

  private JsonObject describe(EndedSaga saga, Response result, JsonObject json) {
    json.text("status", saga.status.label);
    if (saga.result.ambiguous()) {
      return json.text("reason", AMBIGUOUS);
    }
    json.json("result", result.body()).text("typeHash", AnswerTypes.text(result.typeHash()));
    if (saga.purged) {
      json.json("purged", Json.write(true));
    }
    return json.text("step", saga.failedStep).text("reason", saga.reason);
  }

  private JsonObject describe(RunningSaga saga, JsonObject json) {
    return published.describe(saga, addProgress(saga, json));
  }

  private JsonObject addProgress(RunningSaga saga, JsonObject json) {
    json.text("status", saga.status.label).text("step", stepOf(saga));
    machine.family.describe(saga, json);
    Tries.describe(saga, json);
    StalledWork.Item hold = machine.inDoubt.holdOn(saga);
    return markDecided(saga, json)
        .text("reason", saga.reason)
        .text("stalled", stalled(saga))
        .text("heldBy", hold == null ? "" : hold.name());
  }

  String stepOf(SagaRow saga) {
    return saga instanceof RunningSaga running && saga.reason.isEmpty()
        ? machine.currentStep(running)
        : saga.failedStep;
  }

  /** A saga that waits for a signal has not yet tried to use its plan, but will need it. */
  String stalled(RunningSaga saga) {
    String waiting = machine.inDoubt.whyWaiting(saga);
    String stored = waiting.isEmpty() ? saga.stalled(true) : waiting;
    boolean needsPlan = saga.status != SagaRow.Status.COMPENSATING;
    return stored.isEmpty() && needsPlan && planner.planOf(saga) == null
        ? Planner.lacking(saga)
        : stored;
  }

  /** Adds only its status and its place in a tree. */
  JsonObject addBriefStatus(SagaRow saga, JsonObject json) {
    if (saga instanceof RunningSaga running) {
      machine.family.describe(running, json);
    }
    return markDecided(saga, json.text("status", saga.status.label));
  }

  /** A saga past its point of no return is still "running", but can't be cancelled. */
  private static JsonObject markDecided(SagaRow saga, JsonObject json) {
    return saga.status == SagaRow.Status.FINISHING ? json.json("decided", Json.write(true)) : json;
  }

  /** Its row in the list of running sagas, whose readers may have no right to its results. */
  JsonObject summary(RunningSaga saga) {
    return addProgress(
        saga,
        nameOf(saga).number("version", saga.terms.version()).number("startedAt", saga.startedAt));
  }

  /** Its row in a search or an index. */
  JsonObject rowOf(SagaRow saga) {
    return switch (saga) {
      case RunningSaga running -> describe(running, timesOf(saga));
      case EndedSaga ended -> {
        try {
          yield describe(ended, resultOf(ended), timesOf(saga));
        } catch (Failure unmigrated) {
          yield describe(ended, NO_RESULT, timesOf(saga)).text("error", unmigrated.reason());
        }
      }
    };
  }

  /** A follower gets each row once, so it waits out a failure that may pass. */
  JsonObject rowInFeed(SagaRow saga) throws Failure {
    try {
      return saga instanceof EndedSaga ended
          ? describe(ended, resultOf(ended), timesOf(saga))
          : rowOf(saga);
    } catch (Failure unmigrated) {
      if (unmigrated.code().isTransient()) {
        throw unmigrated;
      }
      return rowOf(saga);
    }
  }

  private static JsonObject nameOf(SagaRow saga) {
    return new JsonObject().text("type", saga.address.type()).text("id", saga.address.key());
  }

  private static JsonObject timesOf(SagaRow saga) {
    JsonObject json = nameOf(saga);
    if (saga.startedAt != 0) {
      json.number("startedAt", saga.startedAt);
    }
    if (saga.startedAt != 0 && saga.ended()) {
      json.number("endedAt", saga.phaseAt);
    }
    return json;
  }
}
