package dev.skald.core.call;

import dev.skald.api.Retry;
import dev.skald.core.call.AskedWaits.Queued;
import dev.skald.core.call.outgoing.Successor;
import dev.skald.core.context.Context;
import dev.skald.core.identity.CallKey;
import dev.skald.core.metrics.Counters;
import dev.skald.core.request.JsonObject;
import dev.skald.core.state.Key;
import dev.skald.core.usercode.Reconciliation;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Format;
import java.util.List;

/**
 * Decides what follows an attempt: the call is settled, queued again, or parked for an operator. It
 * keeps the list of stalled work in step. Each method takes a call that has left its queue.
 *
 * <p>A step that is queued again may be dropped at once, and its saga may then end. So {@link
 * #queue} or {@link #list} is the last thing done with a call.
 */
final class Outcomes {
  /** A call is listed as stalled from this many failures, or if it must wait this long. */
  private static final int STALLED_FAILURES = 3;

  private static final long STALLED_WAIT_MILLIS = Retry.DEFAULT.longestDelay().toMillis();

  /** A refusal that can't be accepted will probably be repeated, so such a call slows to this. */
  private static final long LONGEST_REFUSED_MILLIS = 3_600_000;

  /** The due time of a parked call that has given up. It stays until an operator resolves it. */
  static final long FOR_GOOD = Long.MAX_VALUE;

  /** The same for one that was refused, which any due time but {@link #FOR_GOOD} shows. */
  private static final long REFUSED_FOR_GOOD = FOR_GOOD - 1;

  private final Context context;
  private final KeyAges ages;
  private final CallIntake intake;
  private final AskedWaits askedWaits;

  Outcomes(Context context, KeyAges ages, CallIntake intake) {
    this.intake = intake;
    this.context = context;
    this.ages = ages;
    askedWaits = new AskedWaits(context);
  }

  /** Any next attempt waits for {@code restMillis} at least. */
  void ended(InFlightCall flight, Ending ending, long restMillis, Calls.Listener listener) {
    ServiceQueue calls = flight.calls();
    Call call = flight.call();
    AttemptStats stats = call.stats();
    boolean listed = isListed(flight.slot().queue, call);
    ending.transition().requireFrom(flight.before);
    if (listener.isAbandoned(call)) {
      forget(call, listed);
      return;
    }
    switch (ending) {
      case Ending.Applied applied -> applied(calls, call, listed, applied.result(), listener);
      case Ending.HandedOver handed -> handOver(calls, call, listed, handed.successor(), listener);
      case Ending.Refused refused when refused.conclusive() && call.mayBeRefused() ->
          refused(calls, call, listed, refused.reason(), listener);
      case Ending.Refused refused -> {
        String reason =
            refused.conclusive()
                ? "it was refused, but must be applied: " + refused.reason()
                : "it was refused, but " + refused.doubt() + ": " + refused.reason();
        // After a restore, a call can be old at its first attempt.
        long longest = Math.min(250L << Math.min(stats.attempts(), 20), LONGEST_REFUSED_MILLIS);
        long wait = Math.min(ages.least(call) / 4, longest);
        Call tried = call.with(stats.failed(reason).with(stats.progress().refused()));
        failed(
            flight,
            refused.conclusive() ? outOfDoubt(tried, refused.keyChecked()) : tried,
            Math.max(wait, restMillis),
            0,
            true,
            false,
            listener);
      }
      case Ending.Failed failed when failed.cause() == Ending.Cause.KEY_UNKNOWN -> {
        // An attempt that was stopped before any effect must not bar an operator's repeat.
        boolean began = stats.progress().hasEffect();
        Call held =
            call.with(began ? stats.failed(failed.reason()) : stats.notBegun()).withUnknownKey();
        long due = context.time.after(ages.recheckMillis(calls, held));
        list(calls, CallQueue.FAILING, due, held, failed.reason(), listener);
      }
      case Ending.Failed failed -> {
        stats = stats.failed(failed.reason());
        if (failed.neverSent()) {
          stats = stats.neverApplied(flight.earlierRequests);
          ages.end(call);
        }
        boolean stalled =
            listed
                || stats.failures() >= STALLED_FAILURES
                || failed.waitMillis() > STALLED_WAIT_MILLIS
                || failed.cause() == Ending.Cause.APPLICATION
                || failed.cause() == Ending.Cause.BUILD
                || flight.window.closed();
        long rest = Math.max(restMillis, flight.restMillis);
        failed(
            flight,
            call.with(stats),
            rest,
            failed.waitMillis(),
            stalled,
            failed.cause() == Ending.Cause.BUILD,
            listener);
      }
    }
  }

  /** No attempt was applied, though the service may count the key's life from the first. */
  private Call outOfDoubt(Call refused, boolean keyChecked) {
    Call call = ages.correct(refused);
    ages.end(call);
    AttemptStats stats = call.stats();
    boolean plainly = !keyChecked && context.rows.writes(Format.V7);
    return call.with(stats.refused()).with(call.id().refused(stats.firstAt(), plainly));
  }

  /** Queues the successor as a new call. Its first attempt can be marked in the same batch. */
  private void handOver(
      ServiceQueue calls, Call call, boolean listed, Successor next, Calls.Listener listener) {
    forget(call, listed);
    if (listed) {
      listener.stalled(call, "");
    }
    Call bound = call.stats().progress().hasEffect() ? calls.boundToAccount(call) : call;
    intake.add(calls.name, bound.handedTo(next, context.restores), context.now());
  }

  /** Format 1 kept the calls that were listed among the other retries. */
  static boolean isListed(CallQueue queue, Call call) {
    return queue == CallQueue.FAILING
        || queue == CallQueue.PARKED
        || call.stats().failures() >= STALLED_FAILURES;
  }

  /** {@code askedWait} is the service's or the action's, which no slow clock may shorten. */
  private void failed(
      InFlightCall flight,
      Call failed,
      long leastWait,
      long askedWait,
      boolean stalled,
      boolean needsAnotherBuild,
      Calls.Listener listener) {
    context.counters.add(Counters.Count.FAILED_ATTEMPTS, 1);
    ServiceQueue calls = flight.calls();
    Call call = ages.correct(failed);
    if (hasNoAttemptLeft(call, flight.policy())) {
      giveUp(calls, call, listener);
      return;
    }
    long wait = Math.max(leastWait, backOff(call, flight.policy(), listener));
    long due = context.time.after(wait);
    Queued next = askedWait > 0 ? askedWaits.begin(call, askedWait, due) : new Queued(call, due);
    if (needsAnotherBuild && call.purpose() == Call.Purpose.STEP) {
      listener.needsAnotherBuild(call, next.due());
    }
    awaitRetry(calls, next, stalled, listener);
  }

  /**
   * The longest back-offs have seconds of jitter. As far as that goes, a step keeps half of its
   * time for the attempt, which may have to wait behind a backlog.
   */
  private long backOff(Call call, Retry policy, Calls.Listener listener) {
    long drawn = context.time.backOff(call.stats().failures(), policy);
    long least = policy.longestDelay().toMillis() / 2;
    if (drawn <= least || call.purpose() != Call.Purpose.STEP) {
      return drawn;
    }
    long left = listener.deadline(call) - context.passed();
    return left > least ? Math.clamp(left / 2, least, drawn) : drawn;
  }

  /** Queues a call again if a clock's leap has made it due within a wait that was asked for. */
  boolean putOffIfEarly(ServiceQueue calls, Slot slot, Call call, Calls.Listener listener) {
    long left = askedWaits.left(call, slot.due);
    if (left == 0) {
      return false;
    }
    calls.remove(slot);
    boolean listed = isListed(slot.queue, call);
    awaitRetry(calls, askedWaits.begin(call, left, 0), listed, listener);
    return true;
  }

  /** Queues a call again, with no attempt, since its address has no room. */
  void putOff(
      ServiceQueue calls,
      Slot slot,
      Call call,
      Addresses.Address full,
      long now,
      Calls.Listener listener) {
    long wait = full.waitMillis(now);
    long due = context.time.after(context.loop.random().nextLong(wait / 2, wait));
    calls.remove(slot);
    if (slot.queue.holdsOnlyUntried()) {
      calls.add(full.troubled(now) ? CallQueue.heldBack(call) : slot.queue, due, call);
      offerDrop(call, due, listener);
    } else {
      awaitRetry(calls, new Queued(call, due), isListed(slot.queue, call), listener);
    }
  }

  private void awaitRetry(
      ServiceQueue calls, Queued next, boolean stalled, Calls.Listener listener) {
    Call call = next.call();
    long due = next.due();
    if (stalled) {
      list(calls, CallQueue.FAILING, due, call, call.stats().lastFailure(), listener);
    } else {
      queue(calls, due, call, listener);
    }
  }

  static boolean hasNoAttemptLeft(Call call, Retry policy) {
    AttemptStats stats = call.stats();
    return hasLastAttempt(call, policy)
        && stats.attempts() >= Math.max(policy.maxAttempts(), stats.attemptsGranted());
  }

  static boolean hasLastAttempt(Call call, Retry policy) {
    return policy.maxAttempts() > 0
        && call.purpose() != Call.Purpose.STEP
        && call.purpose() != Call.Purpose.UNDO;
  }

  void giveUp(ServiceQueue calls, Call call, Calls.Listener listener) {
    AttemptStats stats = call.stats();
    String reason =
        "it gave up after %d attempt%s, and %s%s"
            .formatted(
                stats.attempts(),
                stats.attempts() == 1 ? "" : "s",
                stats.inDoubt()
                    ? "its outcome is unknown"
                    : call.onlyReads() ? "has no answer" : "was never sent",
                stats.lastFailure().isEmpty() ? "" : ": " + stats.lastFailure());
    list(calls, CallQueue.PARKED, FOR_GOOD, call, reason, listener);
    if (stats.attemptsGranted() == 0) { // Otherwise it has given up before, and said so.
      listener.gaveUp(calls.name, call, reason);
    }
  }

  void applied(
      ServiceQueue calls, Call call, boolean listed, byte[] result, Calls.Listener listener) {
    forget(call, listed);
    listIfInDoubt(calls.name, call, true);
    listener.applied(calls.name, calls.boundToAccount(call), result);
  }

  /**
   * A lost cluster may have given a handler's call a new key, or made it under another name for a
   * schedule that had been moved, or have cancelled that schedule. Nothing here can show which.
   */
  private void listIfInDoubt(String service, Call call, boolean stands) {
    if (call.purpose() != Call.Purpose.ACTION
        || !context.restores.doubts(call.epoch())
        || call.onlyReads()
        || call.id().status() == CallKey.Status.NAME_TAKEN) {
      return;
    }
    String key = call.id().text();
    JsonObject made =
        new JsonObject()
            .text("service", service)
            .text("action", call.action())
            .text("key", key)
            .json("stands", Json.write(stands));
    Reconciliation.ofCall(key)
        .list(
            context.stalledWork,
            call.owner(),
            call.action()
                + " may have taken another course before the restore, as when a schedule was moved"
                + " or cancelled: look at its service for calls that do the same under any key, put"
                + " right what differs, and dismiss this",
            new JsonObject().array("calls", List.of(made)).toBytes());
  }

  /** A refusal that no callback or saga would hear of is listed until it is resolved. */
  void refused(
      ServiceQueue calls, Call call, boolean listed, String reason, Calls.Listener listener) {
    if (call.purpose() == Call.Purpose.ACTION && call.replyTo() == null) {
      ages.end(call);
      Call refused = call.with(call.stats().failed(reason).refused());
      String why = "it was refused, and has no callback to hear of it: " + reason;
      list(calls, CallQueue.PARKED, REFUSED_FOR_GOOD, refused, why, listener);
    } else {
      forget(call, listed);
      listIfInDoubt(calls.name, call, false);
      listener.refused(calls.name, call, reason);
    }
  }

  void forget(Call call, boolean listed) {
    ages.end(call);
    if (listed) {
      context.stalledWork.clear(call.owner(), StalledWork.Kind.CALL, call.idempotencyKey());
    }
  }

  /** Queues a call that has been tried, and is not stalled. */
  void queue(ServiceQueue calls, long due, Call call, Calls.Listener listener) {
    add(calls, CallQueue.tried(call), due, call, listener);
    offerDrop(call, due, listener);
  }

  /** Queues a call, and lists it as stalled for that reason. */
  void list(
      ServiceQueue calls,
      CallQueue queue,
      long due,
      Call call,
      String reason,
      Calls.Listener listener) {
    Key row = add(calls, queue, due, call, listener);
    String why = call.title() + ": " + reason;
    context.stalledWork.report(
        call.owner(),
        StalledWork.Kind.CALL,
        call.idempotencyKey(),
        why,
        call.stats().failures(),
        row.bytes());
    listener.stalled(call, why);
    offerDrop(call, due, listener);
  }

  private static Key add(
      ServiceQueue calls, CallQueue queue, long due, Call call, Calls.Listener listener) {
    Key row = calls.add(queue, due, call);
    if (call.purpose() == Call.Purpose.STEP) {
      calls.lineOf(row).deadlines.note(due, listener.deadline(call));
    }
    return row;
  }

  private static void offerDrop(Call call, long due, Calls.Listener listener) {
    if (call.purpose() == Call.Purpose.STEP && call.stats().mayBeDropped()) {
      listener.unsent(call, due);
    }
  }
}
