package dev.skald.core.call;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Action;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.HttpAction;
import dev.skald.api.Service;
import dev.skald.core.call.outgoing.Accounts;
import dev.skald.core.call.outgoing.Successor;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.ActionModel;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.CodeName;
import dev.skald.model.catalog.ServiceModel;
import dev.skald.model.catalog.UnavailableCodeException;
import dev.skald.model.deploy.Agreement;
import dev.skald.model.deploy.Parts;
import dev.skald.model.json.Codec;
import dev.skald.model.value.Stored;
import dev.skald.model.wire.Bytes;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** This build's code for a stored call. Use it only where the application's code may run. */
record ActionCode(String serviceName, @Nullable ServiceModel serviceModel, Call call) {
  Service<?> service() {
    return requireNonNull(serviceModel).service();
  }

  /** That of the call's first action, whose result the call has. */
  ActionModel model() throws Failure {
    return model(call.action());
  }

  private ActionModel model(String name) throws Failure {
    ActionModel action = serviceModel == null ? null : serviceModel.action(name);
    if (action == null) {
      throw new Failure(
          ResultCode.FAILED, "this build has no action " + name + " of service " + serviceName);
    }
    return action;
  }

  private @Nullable Successor successor() {
    return call.stats().progress().successor();
  }

  /** The name of the action that now runs. */
  String name() {
    Successor successor = successor();
    return successor == null ? call.action() : successor.action();
  }

  CodeName codeName() {
    return new CodeName(serviceName, name());
  }

  /** Whether what now runs is an {@link HttpAction}'s request. */
  boolean isOneRequest() {
    ActionModel action = serviceModel == null ? null : serviceModel.action(name());
    return action != null && HttpAction.class.isAssignableFrom(action.type()) && !undoes();
  }

  byte[] body() {
    Successor successor = successor();
    return successor == null ? call.body() : successor.body();
  }

  /** The idempotency key of the action that now runs. */
  String key() {
    return call.stats().progress().actionKey(call.idempotencyKey());
  }

  /** Whether it is the action's undo that runs. An undo's successor is run like any action. */
  boolean undoes() {
    return call.purpose() == Call.Purpose.UNDO && successor() == null;
  }

  @SuppressWarnings("unchecked") // The catalog has checked the action against its service.
  Action<Object, Object> decode() throws Failure {
    ActionModel model = model(name());
    if (call.onlyReads() && !model.onlyReads()) {
      throw Failure.wrongBuild(model.name() + " was called as a read, and is none in this build");
    } else if (undoes() && model.onlyReads()) {
      throw Failure.wrongBuild(model.name() + " was applied, and has no undo in this build");
    } else if (call.id().account() != 0
        && call.id().account() != Accounts.declaredIn(service().keys())) {
      throw Failure.wrongBuild(
          "it follows an effect in another account than this build's Service.withAccount. Go back to that account, or finish it there by hand and resolve it");
    }
    return (Action<Object, Object>) model.codec().fromStore(body());
  }

  /** Runs the action or its undo. */
  CompletionStage<?> run(Action<Object, Object> action, Attempt attempt) throws Failure {
    if (!undoes()) {
      return requireNonNull(action.run(service().instance(), attempt));
    }
    ActionModel model = model();
    if (model.hasResult() && call.result().length == 0) {
      throw Failure.wrongBuild(
          "in this build, " + model.name() + " takes a result, but none was stored");
    }
    byte[] stored = call.result().length == 0 ? Stored.ofNull() : call.result();
    Object result = model.readKept(stored);
    return requireNonNull(
        ((ExternalStep<Object, Object>) action).undo(service().instance(), result, attempt));
  }

  Successor encodeSuccessor(
      Action<?, ?> next, Successor.Earlier earlier, Catalog catalog, Agreement agreement)
      throws Failure {
    ActionModel model = catalog.actionOf(next);
    if (!model.service().equals(serviceName)) {
      throw new Failure(
          ResultCode.FAILED,
          "An action of %s can't hand over to one of %s. Make that a step or a call of its own"
              .formatted(serviceName, model.service()));
    }
    // A deploy waits for the actions that it removes to end, so those must not wait for it.
    String part = Parts.action(serviceName, model.name());
    if (agreement.isLeaving(part)
        && !agreement.isLeaving(Parts.action(serviceName, name()))
        && !agreement.isLeaving(Parts.action(serviceName, call.action()))) {
      throw Failure.duringDeploy(UnavailableCodeException.reason(part));
    }
    byte[] body = Failure.checkSize("the successor", model.codec().toStore(next), Request.MAX_BODY);
    return Successor.after(successor(), model.name(), next.callName(), body, earlier);
  }

  byte[] encodeResult(@Nullable Object value) throws Failure {
    if (call.purpose() == Call.Purpose.UNDO) {
      return Bytes.EMPTY;
    }
    Codec<Object> codec = model().resultCodec();
    boolean readLater = call.purpose() != Call.Purpose.ACTION || call.replyTo() != null;
    byte[] result = readLater ? codec.toStore(value) : codec.write(value);
    return Failure.checkSize("the action's result", result, Call.MAX_RESULT);
  }
}
