package dev.skald.core.leader;

import dev.skald.core.backup.Nonces;
import dev.skald.core.call.Call;
import dev.skald.core.call.Calls;
import dev.skald.core.channel.Envelope;
import dev.skald.core.context.TurnContext;
import dev.skald.core.model.Address;
import dev.skald.core.object.ObjectEngine;
import dev.skald.core.saga.SagaEngine;

/** Tells the saga or the object that asked for an outside call what has become of it. */
final class CallOwners implements Calls.Listener {
  private final TurnContext context;
  private final ObjectEngine objects;
  private final SagaEngine sagas;

  CallOwners(TurnContext context, ObjectEngine objects, SagaEngine sagas) {
    this.context = context;
    this.objects = objects;
    this.sagas = sagas;
  }

  @Override
  public void applied(String service, Call call, byte[] result) {
    if (call.purpose() != Call.Purpose.ACTION) {
      sagas.callApplied(call, result);
    } else if (call.replyTo() != null) {
      deliver(
          call,
          call.replyTo()
              .done(new Address("service", service), result)
              .causedBy(call.key().nonce()));
    }
  }

  @Override
  public void refused(String service, Call call, String reason) {
    if (call.purpose() != Call.Purpose.ACTION) {
      sagas.callRefused(call, reason);
    } else if (call.replyTo() != null) {
      deliver(
          call,
          call.replyTo()
              .refused(new Address("service", service), reason)
              .causedBy(call.key().nonce()));
    }
  }

  @Override
  public void gaveUp(String service, Call call, String reason) {
    if (call.replyTo() != null) {
      // An operator may have it tried again, so it can give up more than once.
      String occasion = "gave up " + call.history().newKeys() + " " + call.history().attempts();
      deliver(
          call,
          call.replyTo()
              .unknown(new Address("service", service), reason)
              .causedBy(Nonces.forCallback(call.key().nonce(), occasion)));
    }
  }

  /** The cluster that was backed up may have run the callback of any call that the backup has. */
  private void deliver(Call call, Envelope.Event callback) {
    objects.deliver(callback.unsure(context.unsureAt(callback.unsureAt(), call.askedAt())));
  }

  @Override
  public void unsent(Call step, long ticket) {
    sagas.callUnsent(step, ticket);
  }

  @Override
  public long deadline(Call step) {
    return sagas.deadline(step.owner());
  }

  @Override
  public long startOfSaga(Call call) {
    return sagas.startOf(call.owner());
  }

  @Override
  public void stalled(Call call, String reason) {
    if (call.purpose() != Call.Purpose.ACTION) {
      sagas.callStalled(call, reason);
    }
  }
}
