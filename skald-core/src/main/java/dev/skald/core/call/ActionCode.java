package dev.skald.core.call;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Action;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Service;
import dev.skald.core.context.Failure;
import dev.skald.core.json.Codec;
import dev.skald.core.model.ActionModel;
import dev.skald.core.model.Catalog;
import dev.skald.core.model.ServiceModel;
import dev.skald.core.request.ResultCode;
import dev.skald.core.wire.Bytes;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** This build's code for a stored call. Use it only where the application's code may run. */
record ActionCode(Catalog catalog, String serviceName, Call call) {
  Service<?> service() {
    return requireNonNull(catalog.service(serviceName)).service();
  }

  ActionModel model() throws Failure {
    ServiceModel service = catalog.service(serviceName);
    ActionModel action = service == null ? null : service.action(call.action());
    if (action == null) {
      throw new Failure(
          ResultCode.FAILED,
          "this build has no action " + call.action() + " of service " + serviceName);
    }
    return action;
  }

  @SuppressWarnings("unchecked") // The catalog has checked the action against its service.
  Action<Object, Object> decode() throws Failure {
    return (Action<Object, Object>) model().codec().fromStore(call.body());
  }

  /** Runs the action or its undo. */
  CompletionStage<?> run(Action<Object, Object> action, Attempt attempt) throws Failure {
    if (call.purpose() != Call.Purpose.UNDO) {
      return requireNonNull(action.run(service().instance(), attempt));
    }
    Object result = model().resultCodec().fromStore(call.result());
    return requireNonNull(
        ((ExternalStep<Object, Object>) action).undo(service().instance(), result, attempt));
  }

  byte[] encodeResult(@Nullable Object value) throws Failure {
    if (call.purpose() == Call.Purpose.UNDO) {
      return Bytes.EMPTY;
    }
    Codec<Object> codec = model().resultCodec();
    boolean readLater = call.purpose() != Call.Purpose.ACTION || call.replyTo() != null;
    byte[] result = readLater ? codec.toStore(value) : codec.write(value, Call.MAX_RESULT);
    return Failure.checkSize("the action's result", result, Call.MAX_RESULT);
  }
}
