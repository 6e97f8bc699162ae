package dev.skald.core.call;

import static java.util.Objects.requireNonNull;

import dev.skald.core.backup.Restores;
import dev.skald.core.context.Context;
import dev.skald.core.identity.CallKey;
import dev.skald.core.state.Key;

/**
 * Finds the reasons why a call whose turn has come may not be attempted now, and then settles it,
 * lists it or queues it again.
 */
record AttemptGate(Context context, KeyAges ages, Outcomes outcomes, LateSteps late) {
  /** Judges by what is stored of the call, before any of its code has run. */
  boolean stops(Throttle.Choice choice, Calls.Listener listener) {
    Throttle throttle = choice.throttle();
    ServiceQueue calls = throttle.calls;
    Slot slot = choice.slot();
    Call call = choice.call();
    if (call.id().status() == CallKey.Status.NAME_TAKEN) {
      calls.remove(slot);
      outcomes.refused(calls, call, false, "a call with its name was already made", listener);
      return true;
    }
    if (listener.isAbandoned(call)) {
      calls.remove(slot);
      outcomes.forget(call, Outcomes.isListed(slot.queue, call));
      return true;
    }
    Restores restores = context.restores;
    String held = restores.whyHeld(call.onlyReads() ? restores.latest() : call.epoch());
    if (held != null && !ages.mayHaveAnotherKey(call)) {
      calls.remove(slot);
      outcomes.list(calls, CallQueue.FAILING, Outcomes.FOR_GOOD, call, held, listener);
      return true;
    }
    if (throttle.permits != null && throttle.permits.lacksServer()) {
      calls.remove(slot);
      awaitServer(calls, call, listener);
      return true;
    }
    if (choice.queue().holdsOnlyUntried()
        && call.purpose() == Call.Purpose.STEP
        && call.stats().mayBeDropped()) {
      long margin = throttle.marginMillis(choice);
      if (margin > 0 && listener.deadline(call) - context.passed() < margin) {
        calls.spill(slot);
        Key row = requireNonNull(slot.row);
        calls.take(row);
        late.passOver(
            calls.lineOf(row).rows, row, Math.max(context.passed(), listener.deadline(call)));
        return true;
      }
    }
    if (outcomes.putOffIfEarly(calls, slot, call, listener)) {
      return true;
    }
    if (ages.mayBeForgotten(calls, call)) {
      calls.remove(slot);
      holdForItsKey(calls, ages.correct(call), listener);
      return true;
    }
    return false;
  }

  /** Judges by the attempt's policy and address, and discards the attempt if it may not go. */
  boolean stops(Throttle.Choice choice, InFlightCall flight, long now, Calls.Listener listener) {
    Throttle throttle = choice.throttle();
    ServiceQueue calls = throttle.calls;
    Slot slot = choice.slot();
    Call call = choice.call();
    if (Outcomes.hasNoAttemptLeft(call, flight.policy())) {
      flight.discard();
      calls.remove(slot);
      outcomes.giveUp(calls, call, listener); // Another leader began its last attempt.
      return true;
    }
    if (flight.restored && Outcomes.hasLastAttempt(call, flight.policy())) {
      // A lost cluster may have made them all.
      flight.discard();
      calls.remove(slot);
      holdForItsKey(calls, call.withUnknownKey(), listener);
      return true;
    }
    String target = flight.target();
    Addresses.Address full = target == null ? null : throttle.aim(flight, target, now);
    if (full != null) {
      flight.discard();
      outcomes.putOff(calls, slot, call, full, now, listener);
      return true;
    }
    return false;
  }

  private void awaitServer(ServiceQueue calls, Call call, Calls.Listener listener) {
    long due = context.time.after(Permits.SILENT_MILLIS);
    if (call.purpose() == Call.Purpose.STEP) {
      listener.needsAnotherBuild(call, due + Permits.SILENT_MILLIS);
    }
    String reason =
        "the node that keeps the limits of " + calls.name + " needs a build that has it";
    outcomes.list(calls, CallQueue.FAILING, due, call, reason, listener);
  }

  private void holdForItsKey(ServiceQueue calls, Call call, Calls.Listener listener) {
    String last = call.stats().lastFailure();
    String reason =
        ages.mayHaveAnotherKey(call)
            ? Restores.KEY_UNKNOWN
            : whyNotRepeated(calls)
                + ": look it up there"
                + (context.restores.doubts(call.epoch())
                    ? " by what it does, since it may have gone on under other keys after the backup"
                    : "")
                + ", and resolve it"
                + (last.isEmpty() ? "" : ". At its last attempt, " + last);
    long due = context.time.after(ages.recheckMillis(calls, call));
    outcomes.list(calls, CallQueue.FAILING, due, call, reason, listener);
  }

  private static String whyNotRepeated(ServiceQueue calls) {
    return calls.oldestKeyMillis == 0
        ? "it is not repeated, since "
            + calls.name
            + " is not declared to remember keys. If it does, deploy a build that has"
            + " Service.withKeyLifetime. Otherwise"
        : "it is no longer repeated, since " + calls.name + " may soon forget its key";
  }
}
