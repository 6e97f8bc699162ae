package dev.skald.core.leader;

import dev.skald.core.call.Call;
import dev.skald.core.call.Calls;
import dev.skald.core.object.ObjectEngine;
import dev.skald.core.saga.SagaEngine;
import dev.skald.model.catalog.Address;
import java.util.List;

/** Tells the saga or the object that asked for an outside call what has become of it. */
final class CallOwners implements Calls.Listener {

  private final ObjectEngine objects;
  private final SagaEngine sagas;

  CallOwners(ObjectEngine objects, SagaEngine sagas) {

    this.objects = objects;
    this.sagas = sagas;
  }

  @Override
  public void warm(List<Call> calls) {
    sagas.warmOwners(calls);
  }

  @Override
  public void applied(String service, Call call, byte[] result) {
    if (isOfSaga(call)) {
      sagas.callApplied(call, result);
    } else if (call.replyTo() != null) {
      objects.deliver(call.replyTo().done(new Address("service", service), result));
    }
  }

  @Override
  public void refused(String service, Call call, String reason) {
    if (isOfSaga(call)) {
      sagas.callRefused(call, reason);
    } else if (call.replyTo() != null) {
      objects.deliver(call.replyTo().refused(new Address("service", service), reason));
    }
  }

  @Override
  public void gaveUp(String service, Call call, String reason) {
    if (call.replyTo() != null) {
      objects.deliver(call.replyTo().unknown(new Address("service", service), reason));
    }
  }

  @Override
  public void unsent(Call step, long ticket) {
    sagas.callUnsent(step, ticket);
  }

  @Override
  public long deadline(Call step) {
    return sagas.deadline(step);
  }

  @Override
  public boolean isBeingUndone(Call step) {
    return sagas.isBeingUndone(step);
  }

  @Override
  public boolean isAbandoned(Call call) {
    return sagas.hasAbandoned(call);
  }

  private static boolean isOfSaga(Call call) {
    return call.purpose() != Call.Purpose.ACTION;
  }

  @Override
  public void resolved(Call call, String finding) {
    if (isOfSaga(call)) {
      sagas.callResolved(call, finding);
    }
  }

  @Override
  public void needsAnotherBuild(Call step, long nextAttempt) {
    sagas.callDeferred(step, nextAttempt);
  }

  @Override
  public void stalled(Call call, String reason) {
    if (isOfSaga(call)) {
      sagas.callStalled(call, reason);
    }
  }
}
