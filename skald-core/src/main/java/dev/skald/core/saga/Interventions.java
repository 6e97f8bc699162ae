package dev.skald.core.saga;

import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Outbox;
import dev.skald.core.channel.RefusedMessages;
import dev.skald.core.channel.ReplyTo;
import dev.skald.core.context.Failure;
import dev.skald.core.context.TurnContext;
import dev.skald.core.journal.Entry;
import dev.skald.core.json.Json;
import dev.skald.core.json.Migrations;
import dev.skald.core.model.Address;
import dev.skald.core.model.SagaModel;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.core.wire.Bytes;
import org.jspecify.annotations.Nullable;

/** Takes signals and cancels, from clients and from handlers, or says why it can't. */
final class Interventions {
  private static final byte[] NO_RESULT = Json.write(null);

  /** Gives a signal's value as it is to be stored, for the step that waits for it. */
  private interface Value {
    byte[] of(SagaModel plan, int step) throws Failure;
  }

  private final TurnContext context;
  private final SagaStore store;
  private final Planner planner;
  private final SagaMachine machine;
  private final Outbox outbox;
  private final RefusedMessages refused;

  Interventions(
      TurnContext context,
      SagaStore store,
      Planner planner,
      SagaMachine machine,
      Outbox outbox,
      RefusedMessages refused) {
    this.context = context;
    this.store = store;
    this.planner = planner;
    this.machine = machine;
    this.outbox = outbox;
    this.refused = refused;
  }

  SagaRow signal(Request.Signal request) throws Failure {
    SagaRow saga = openToClients(request.address());
    signal(
        saga,
        request.name(),
        Failure.fingerprint(request.body()),
        Entry.client(request.caller()),
        (plan, step) ->
            context
                .user
                .parse(saga.address, plan.signalCodec(step), request.body(), Request.MAX_BODY)
                .json());
    return saga;
  }

  SagaRow cancel(Request.Cancel request) throws Failure {
    SagaRow saga =
        request.operator() ? existing(request.address()) : openToClients(request.address());
    cancel(saga, Entry.client(request.caller()));
    return saga;
  }

  SagaRow cancel(Request.CancelAt request) throws Failure {
    SagaRow saga = existing(request.address());
    if (saga.status == SagaRow.Status.RUNNING
        && !machine.currentStep(saga).equals(request.step())) {
      throw new Failure(ResultCode.CONFLICT, "the saga is not at step " + request.step() + " now");
    }
    cancel(saga, Entry.client(request.caller()));
    return saga;
  }

  void signal(Envelope.Signal message) {
    try {
      signal(
          existing(message.saga()),
          message.name(),
          Json.fingerprint(Migrations.untagged(message.value())),
          message.from().toString(),
          (plan, step) -> valueOf(message, plan, step));
      confirm(message.saga(), message.replyTo());
    } catch (Failure no) {
      // A build that lacks the plan can't tell whether the saga would refuse.
      ReplyTo replyTo = no.code() == ResultCode.UNKNOWN ? null : message.replyTo();
      String what = "signal " + message.name() + " from " + message.from();
      refuse(message.saga(), message, replyTo, what, message.value(), no.reason());
    }
  }

  /** The sender wrote it for the version of the plan that it named, which may be another. */
  private byte[] valueOf(Envelope.Signal message, SagaModel plan, int step) throws Failure {
    SagaModel named = context.catalog.saga(message.saga().type(), message.version());
    int namedStep = named == null ? -1 : named.signalStep(message.name());
    if (named != null
        && namedStep >= 0
        && named.step(namedStep).signalType() != plan.step(step).signalType()) {
      throw new Failure(ResultCode.INVALID, "the saga's version takes another type of signal");
    }
    return message.value();
  }

  void cancel(Envelope.Cancel message) {
    try {
      cancel(existing(message.saga()), message.from().toString());
      confirm(message.saga(), message.replyTo());
    } catch (Failure no) {
      String what = "cancel from " + message.from();
      refuse(message.saga(), message, message.replyTo(), what, Bytes.EMPTY, no.reason());
    }
  }

  private void confirm(Address saga, @Nullable ReplyTo replyTo) {
    if (replyTo != null) {
      outbox.post(replyTo.done(saga, NO_RESULT));
    }
  }

  /** Tells a handler's callback, or with none an operator, that its message was refused. */
  void refuse(
      Address saga,
      Envelope message,
      @Nullable ReplyTo replyTo,
      String what,
      byte[] body,
      String why) {
    if (replyTo != null) {
      outbox.post(replyTo.refused(saga, why));
    } else {
      refused.keep(saga, message, what, body, why);
    }
  }

  /** Takes each signal once. A repeat succeeds whatever has become of the saga since. */
  private void signal(SagaRow saga, String name, long fingerprint, String sender, Value value)
      throws Failure {
    SagaRow.Signal earlier = saga.signal(name);
    if (earlier != null) {
      if (earlier.fingerprint() != fingerprint) {
        throw new Failure(ResultCode.CONFLICT, "that signal has come already, with another body");
      }
      return;
    }
    if (saga.status == SagaRow.Status.COMPENSATING || saga.status == SagaRow.Status.COMPENSATED) {
      throw new Failure(
          ResultCode.CONFLICT, "the saga is " + saga.status.label + ": " + saga.reason);
    }
    // An ended saga no longer knows its version.
    SagaModel plan =
        saga.ended() ? context.catalog.saga(saga.address.type()) : planner.planOf(saga);
    if (plan == null && !saga.ended()) {
      throw new Failure(ResultCode.UNKNOWN, Planner.lacking(saga));
    }
    int step = plan == null ? -1 : plan.signalStep(name);
    if (plan == null || step < 0) {
      throw new Failure(
          ResultCode.NOT_FOUND, saga.address.type() + " waits for no signal \"" + name + "\"");
    }
    if (saga.ended() || saga.hasPassed(step, plan.step(step).stage())) {
      throw new Failure(ResultCode.CONFLICT, "the saga has gone on without that signal");
    }
    machine.signal(saga, new SagaRow.Signal(step, name, fingerprint), value.of(plan, step), sender);
  }

  private void cancel(SagaRow saga, String sender) throws Failure {
    if (saga.status == SagaRow.Status.FINISHING || saga.status == SagaRow.Status.COMPLETED) {
      throw new Failure(ResultCode.CONFLICT, "the saga has been decided, and will not be undone");
    }
    if (saga.status == SagaRow.Status.RUNNING) {
      machine.cancel(saga, sender);
    }
  }

  /** A saga is closed to clients if its own version is internal, or the newest is. */
  private SagaRow openToClients(Address address) throws Failure {
    SagaModel newest = context.catalog.saga(address.type());
    if (newest != null && !newest.saga().exposed()) {
      throw notOpen(address);
    }
    SagaRow saga = existing(address);
    SagaModel own = saga.ended() ? null : planner.planOf(saga);
    if (own != null && !own.saga().exposed()) {
      throw notOpen(address);
    }
    if (newest == null && !saga.ended()) {
      throw new Failure(ResultCode.UNKNOWN, Planner.lacking(saga)); // It may be internal.
    }
    return saga;
  }

  static Failure notOpen(Address saga) {
    return new Failure(
        ResultCode.NOT_FOUND, "there is no saga \"" + saga.type() + "\" that is open to clients");
  }

  SagaRow existing(Address address) throws Failure {
    SagaRow saga = store.load(address);
    if (saga == null) {
      throw new Failure(ResultCode.NOT_FOUND, "there is no saga " + address);
    }
    return saga;
  }
}
