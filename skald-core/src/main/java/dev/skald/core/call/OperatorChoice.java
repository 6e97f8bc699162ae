package dev.skald.core.call;

import dev.skald.api.KeyPolicy;
import dev.skald.core.context.Context;
import dev.skald.core.identity.CallKey;
import dev.skald.core.openapi.OpenApi;
import dev.skald.core.request.JsonObject;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.ActionModel;
import dev.skald.model.catalog.ServiceModel;
import dev.skald.model.json.Json;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;

/** What an operator can record of a stalled call, and when. */
enum OperatorChoice {
  APPLIED("applied", "applied"),
  NOT_APPLIED("notApplied", "not applied"),
  UNDONE("undone", "not applied, and what came before its hand-over has been undone"),
  REPEAT("repeat", "not applied, and is made again under the same key"),
  NEW_KEY("newKey", "not applied, and is made again under a new key");

  private final String label;
  private final String finding;

  OperatorChoice(String label, String finding) {
    this.label = label;
    this.finding = finding;
  }

  boolean makesAnotherCall() {
    return this == REPEAT || this == NEW_KEY;
  }

  /** For the journal of the call's saga. */
  String findingOn(Call call) {
    return (call.purpose() == Call.Purpose.UNDO ? "its undo was " : "its call was ") + finding;
  }

  /** Why this can't work for that call, or null. */
  @Nullable String whyNot(Context context, String service, Call call, Calls.Listener listener) {
    if ((this == NOT_APPLIED || this == UNDONE) && !call.mayBeRefused()) {
      return "that call must be applied in the end, so it can't be treated as refused. If it can't be made again, do it by hand and resolve it as applied";
    }
    if (this == NOT_APPLIED && call.stats().progress().earlierMayStand()) {
      return "an action of that call may have been applied before it handed over. Undo that by hand, if it needs it, and say so with --not-applied --undone. Or finish the call by hand, and resolve it as applied";
    }
    if (!makesAnotherCall()) {
      return null;
    }
    if (call.id().status() == CallKey.Status.NAME_TAKEN) {
      return "a call with its name was already made, under another key, and a name is used once. Resolve it as not applied";
    }
    if (call.purpose() == Call.Purpose.STEP && listener.isBeingUndone(call)) {
      return "its saga is being undone, so the call is not made again. Say only whether it was applied";
    }
    if (call.mayBeRefused() && call.stats().progress().earlierMayBeUndone()) {
      return "that would repeat only its last action, though you may have undone the earlier ones. Finish the call by hand and resolve it as applied, or undo it and say so with --not-applied --undone";
    }
    // Even the same key is new to a service that has forgotten it, or to another of its hosts.
    ServiceModel model = context.env.catalog().service(service);
    KeyPolicy keys = model == null ? KeyPolicy.DEFAULT : model.service().keys();
    AttemptStats stats = call.stats();
    boolean unsafe =
        this == NEW_KEY
            ? stats.inDoubt() && !keys.failuresAreFinal()
            : failedInDoubt(call) && keys.lateEffects();
    return unsafe
        ? "the service %s may yet apply a request that has failed, so the call is not made afresh. Retry it as it is, or find out from the service what became of it"
            .formatted(service)
        : null;
  }

  /** Whether an attempt has failed that the service may have received. */
  static boolean failedInDoubt(Call call) {
    return call.stats().inDoubt() && call.stats().failures() > 0;
  }

  /** Whether anything uses the call's result. */
  static boolean needsResult(Call call) {
    return call.purpose() == Call.Purpose.ACTION
        ? call.replyTo() != null
        : call.purpose() != Call.Purpose.UNDO;
  }

  /** The choices that can work for a call, why the others can't, and what result it needs. */
  static JsonObject describe(Context context, String service, Call call, Calls.Listener listener) {
    JsonObject json =
        new JsonObject()
            .text("action", service + "/" + call.action())
            .number("handOvers", call.stats().progress().handOvers());
    String noResult = null;
    if (needsResult(call)) {
      try {
        describeResult(
            new ActionCode(service, context.catalog.service(service), call).model(), json);
      } catch (Failure missing) {
        noResult = missing.reason();
      }
    }
    List<String> choices = new ArrayList<>();
    List<JsonObject> barred = new ArrayList<>();
    for (OperatorChoice choice : values()) {
      if (choice == UNDONE && !call.stats().progress().earlierMayStand()) {
        continue;
      }
      String why = choice == APPLIED ? noResult : choice.whyNot(context, service, call, listener);
      if (why == null) {
        choices.add(choice.label);
      } else {
        barred.add(new JsonObject().text("choice", choice.label).text("reason", why));
      }
    }
    return json.json("choices", Json.write(choices)).array("barred", barred);
  }

  private static void describeResult(ActionModel action, JsonObject json) {
    JavaType type = action.resultCodec().type();
    JsonNode example = OpenApi.exampleOf(type);
    if (!example.isNull()) {
      JsonObject result =
          new JsonObject()
              .text("type", type.getRawClass().getSimpleName())
              .text("returnedBy", action.type().getName().replace('$', '.'))
              .json("example", Json.write(example));
      json.json("result", result.toBytes());
    }
  }
}
