package dev.skald.core.object;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.Callback;
import dev.skald.api.Outcome;
import dev.skald.api.Refusal;
import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Outbox;
import dev.skald.core.channel.RefusedMessages;
import dev.skald.core.channel.ReplyTo;
import dev.skald.core.context.TurnContext;
import dev.skald.core.journal.Entry;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.StalledWork;
import dev.skald.core.usercode.UserCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import dev.skald.model.catalog.Handler;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Output;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Delivers events and callbacks. One that can't be handled now is parked on disk, with all that
 * follow it from the same sender, so that its channel and other senders carry on. It also runs what
 * has been parked, steps and undos included.
 */
final class Events {
  /** Beyond this many parked messages, those who add to an object's are throttled. */
  static final int QUOTA = 10_000;

  /** How often a retried event looks whether its sender's earlier ones have been handled. */
  private static final long RECHECK_MILLIS = 100;

  /** Most sagas that a slow turn has held up end within this. See journal/scheduler.md. */
  private static final long REST_MILLIS = 100;

  private final TurnContext context;
  private final Turns turns;
  private final Outbox outbox;
  private final RefusedMessages refused;
  private final SlowTurns slow;
  private final RetrySpacing spacing;
  private final EventFloods floods = new EventFloods();
  private final ParkedMessages parking;
  private final Steps steps;
  private final RetriedEvents retries;
  private final RetriedEvents pausedRetries;

  /** The object whose retried event last began a queue, and when that queue was made due. */
  private @Nullable Address retriedAt;

  private long retriedDue;
  private boolean resting;

  Events(
      TurnContext context,
      Turns turns,
      Outbox outbox,
      RefusedMessages refused,
      SlowTurns slow,
      RetrySpacing spacing,
      ParkedMessages parking,
      Steps steps) {
    this.refused = refused;
    this.slow = slow;
    this.spacing = spacing;
    this.context = context;
    this.turns = turns;
    this.outbox = outbox;
    this.parking = parking;
    this.steps = steps;
    retries = new RetriedEvents(context.rows, parking, RetriedEvents.ALL);
    pausedRetries = new RetriedEvents(context.rows, parking, RetriedEvents.PAUSED);
  }

  void deliver(Envelope.Event event) {
    ObjectRow object = ObjectRow.load(context.rows, event.to());
    if (retries.anyFrom(object, event.from())) {
      retries.addLater(object, event);
      throttleIfOverQuota(object, event);
    } else if (pausedRetries.anyFrom(object, event.from())) {
      pausedRetries.addLater(object, event);
      throttleIfOverQuota(object, event);
    } else {
      deliver(object, event, false);
    }
  }

  void deliverAgain(Envelope.Event event) {
    ObjectRow object = ObjectRow.load(context.rows, event.to());
    CodeName code = codeOf(event);
    if (retries.any(object)
        || pausedRetries.any(object)
        || mustWait(event)
        || isPaused(event)
        || isWorthAwaiting(parking.find(object, event.from()))) {
      retries.add(object, event, dueTime(code));
      throttleIfOverQuota(object, event);
    } else {
      deliver(object, event, true);
    }
  }

  private void deliver(ObjectRow object, Envelope.Event event, boolean retried) {
    ParkedMessages.Queue queue = parking.find(object, event.from());
    CodeName code = codeOf(event);
    if (queue != null) {
      parking.append(object, queue, event);
    } else if (mustWait(event)) {
      long due = dueTime(code);
      parking.begin(object, event, retried ? afterOtherRetries(event.to(), due) : due, 0);
    } else {
      Failure failure = handle(object, event);
      if (failure == null) {
        restIfSuspect(code, event.to());
        return;
      }
      if (slow.mustJoin(event.to(), failure)) {
        parking.begin(object, event, context.passed(), 0);
      } else {
        parking.begin(object, event, reportFailure(event, event.from(), failure, 1), 1);
      }
    }
    throttleIfOverQuota(object, event);
  }

  /**
   * A slow handler holds the loop more than once before it is moved off it. Back to back, those
   * stalls would add up for everyone who waits, so the inbox's events rest between them.
   */
  private void restIfSuspect(CodeName code, Address object) {
    if (!resting && context.slowCode.isSuspect(code, object)) {
      resting = true;
      context.loop.schedule(REST_MILLIS, () -> resting = false);
    }
  }

  boolean resting() {
    return resting;
  }

  private boolean mustWait(Envelope.Event event) {
    CodeName code = codeOf(event);
    return floods.isDemoted(code) || slow.mustQueue(event.to(), code);
  }

  private boolean isPaused(Envelope.@Nullable ForHandler message) {
    return message != null && context.pauses.all().contains(codeOf(message));
  }

  /** Retried events wait for a slow or a paused handler, but not for an event that throws. */
  private boolean isWorthAwaiting(ParkedMessages.@Nullable Queue queue) {
    return queue != null && (queue.failures() == 0 || isPaused(parking.first(queue)));
  }

  private void throttleIfOverQuota(ObjectRow object, Envelope.Event event) {
    if (object.parkedEvents > QUOTA) {
      outbox.post(new Envelope.Congested(event.from().hash(), event.to()));
    }
  }

  /** Queues that are due together would run by their senders' addresses, and not as retried. */
  private long afterOtherRetries(Address object, long due) {
    retriedDue = object.equals(retriedAt) ? Math.max(due, retriedDue + 1) : due;
    retriedAt = object;
    return retriedDue;
  }

  private static CodeName codeOf(Envelope.ForHandler event) {
    return new CodeName(event.to().type(), event.handler());
  }

  /** When to run a parked event that has not failed. */
  private long dueTime(CodeName code) {
    long now = context.passed();
    return floods.multiplies(code) ? spacing.next(code, now, now) : now;
  }

  /** Runs the event's turn, and returns null, unless it fails. A refused one is set aside. */
  private @Nullable Failure handle(ObjectRow object, Envelope.Event event) {
    Address sender = event.from();
    try {
      Handler handler = turns.handler(event.to(), event.handler());
      Turns.Done done =
          handler.kind() == Handler.Kind.CALLBACK
              ? runCallback(object, handler, event)
              : turns.runEvent(object, handler, event.body(), turn -> turn.inEpoch(event.epoch()));
      turns.apply(
          object,
          done,
          new Entry(sender, event.handler(), "", event.body(), Entry.Verdict.APPLIED, Bytes.EMPTY));
      floods.handled(codeOf(event), done.turn().effects());
    } catch (Refusal refusal) {
      turns.record(
          object,
          new Entry(
              sender,
              event.handler(),
              "",
              event.body(),
              Entry.Verdict.REFUSED,
              Failure.reasonOf(refusal)));
      String what = event.handler() + " from " + sender;
      refused.keep(event.to(), event, what, event.body(), String.valueOf(refusal.getMessage()));
    } catch (Failure failure) {
      return failure;
    }
    return null;
  }

  @SuppressWarnings("unchecked") // The catalog has checked each message against its object.
  private Turns.Done runCallback(ObjectRow object, Handler handler, Envelope.Event event)
      throws Refusal, Failure {
    return turns.run(
        object,
        handler,
        UserCode.inputOf(event.refused() ? "refused" : "done", event.body(), event.outcome()),
        (state, turn) -> {
          turn.inEpoch(event.epoch());
          Callback<Object, Object> callback =
              (Callback<Object, Object>) handler.codec().fromStore(event.body());
          String unknown = ReplyTo.reasonIfUnknown(event);
          if (unknown != null) {
            return callback.unknown(state, unknown, turn);
          }
          String lacking = ReplyTo.reasonIfWithoutResult(event);
          if (lacking != null) {
            return callback.completedWithoutResult(state, lacking, turn);
          }
          Outcome<Object> outcome =
              event.refused()
                  ? new Outcome.Refused<>(new String(event.outcome(), UTF_8))
                  : new Outcome.Done<>(handler.resultCodec().fromStore(event.outcome()));
          return callback.apply(state, outcome, turn);
        });
  }

  /** Lists the event as stalled, and gives the time of its next try. */
  private long reportFailure(Envelope.Event event, Address queue, Failure failure, int failures) {
    context.stalledWork.report(
        event.to(),
        StalledWork.Kind.EVENTS,
        event.from().toString(),
        event.handler() + ": " + failure.reason(),
        failures,
        queue.writeTo(new Output(32)).toBytes());
    return spacing.next(codeOf(event), context.passed(), context.time.retryTime(failures));
  }

  boolean anyDue() {
    return parking.anyDue();
  }

  /** Tries the parked messages whose time has come. */
  void run() {
    for (ParkedMessages.Queue queue; (queue = parking.firstDue()) != null && context.hasRoom(); ) {
      unpark(queue);
    }
  }

  private void unpark(ParkedMessages.Queue queue) {
    Envelope.ForHandler message = parking.first(queue);
    if (queue.from().type().equals(RetriedEvents.ALL.type())) {
      Envelope.Event event = (Envelope.Event) Objects.requireNonNull(message);
      if (queue.from().equals(RetriedEvents.PAUSED)) {
        unparkRetried(pausedRetries, queue, event);
      } else if (!moveAsideIfPaused(queue, event)) {
        unparkRetried(retries, queue, event);
      }
      return;
    }
    if (message != null && slow.mustQueue(queue.to(), codeOf(message))) {
      waitInLine(queue, codeOf(message));
      return;
    }
    ObjectRow object = ObjectRow.load(context.rows, queue.to());
    long next = context.passed();
    switch (message) {
      case null -> {}
      case Envelope.OfSaga work -> {
        if (!steps.runParked(object, work)) {
          waitInLine(queue, codeOf(work));
          return;
        }
      }
      case Envelope.Event event -> {
        Failure failure = handle(object, event);
        if (failure != null && slow.mustJoin(event.to(), failure)) {
          waitInLine(queue, codeOf(event));
          return;
        }
        if (failure != null) {
          int failures = queue.failures() + 1;
          parking.reschedule(
              queue, reportFailure(event, queue.from(), failure, failures), failures);
          return;
        }
        next = queue.head() + 1 < queue.tail() ? dueTime(codeOf(event)) : next;
      }
    }
    if (queue.failures() > 0) {
      context.stalledWork.clear(queue.to(), StalledWork.Kind.EVENTS, queue.from().toString());
    }
    parking.removeFirst(object, queue, next);
  }

  /**
   * Moves the first retried event to those that wait out a pause, if it has to follow them. While
   * those are being handled after the pause, all retried events do.
   */
  private boolean moveAsideIfPaused(ParkedMessages.Queue queue, Envelope.Event event) {
    ObjectRow object = ObjectRow.load(context.rows, queue.to());
    Address sender = event.from();
    boolean follows = pausedRetries.anyFrom(object, sender);
    if (retries.firstWasRetried(queue, sender)) {
      Envelope.ForHandler firstAside = pausedRetries.first(object);
      boolean resumed = firstAside != null && !awaitsResume(object, firstAside);
      if (!context.rows.writes(Format.V7) || !(follows || resumed || awaitsResume(object, event))) {
        return false;
      }
      pausedRetries.add(object, event, context.passed());
    } else if (follows) {
      pausedRetries.addLater(object, event);
    } else {
      return false;
    }
    if (queue.failures() > 0) {
      context.stalledWork.clear(queue.to(), StalledWork.Kind.EVENTS, sender.toString());
    }
    retries.removeFirst(object, queue, sender, context.passed());
    return true;
  }

  private boolean awaitsResume(ObjectRow object, Envelope.ForHandler retried) {
    ParkedMessages.Queue own = parking.find(object, retried.from());
    return isPaused(retried) || (own != null && isPaused(parking.first(own)));
  }

  /** Handles the first of an object's {@link RetriedEvents}, or moves it to its sender's queue. */
  private void unparkRetried(RetriedEvents from, ParkedMessages.Queue queue, Envelope.Event event) {
    ObjectRow object = ObjectRow.load(context.rows, queue.to());
    ParkedMessages.Queue own = parking.find(object, event.from());
    boolean retried = from.firstWasRetried(queue, event.from());
    CodeName code = codeOf(event);
    Failure failure = null;
    if (own != null && retried && isWorthAwaiting(own)) {
      long later = Math.max(own.due(), context.passed() + RECHECK_MILLIS);
      parking.reschedule(queue, later, queue.failures());
      return;
    } else if (own != null) {
      parking.append(object, own, event);
    } else if (!retried) {
      parking.begin(object, event, dueTime(code), 0);
    } else if (slow.mustQueue(queue.to(), code)) {
      waitInLine(queue, code);
      return;
    } else {
      failure = handle(object, event);
    }
    if (failure != null && isPaused(event)) {
      int failures = queue.failures() + 1;
      parking.reschedule(queue, reportFailure(event, queue.from(), failure, failures), failures);
      return;
    }
    if (failure != null) {
      parking.begin(object, event, reportFailure(event, event.from(), failure, 1), 1);
    } else if (queue.failures() > 0) {
      context.stalledWork.clear(queue.to(), StalledWork.Kind.EVENTS, event.from().toString());
    }
    from.removeFirst(object, queue, event.from(), dueTime(code));
  }

  private void waitInLine(ParkedMessages.Queue queue, CodeName code) {
    Runnable attempt =
        () -> {
          // An operator's retry may have rescheduled it meanwhile.
          ParkedMessages.Queue current = parking.findTaken(queue.to(), queue.from());
          if (current != null) {
            unpark(current);
          }
        };
    if (slow.enqueue(queue.to(), code, 0, attempt, null)) {
      parking.take(queue);
    } else {
      long later = spacing.next(code, context.passed(), context.time.retryTime(1));
      parking.reschedule(queue, later, queue.failures());
    }
  }

  void tick(boolean inboxCongested) {
    floods.tick(inboxCongested, code -> !anyDue() && !spacing.hasBookings(code, context.passed()));
    floods.demoted().forEach(context.counters::demoted);
  }

  /** Makes one sender's parked events due now. */
  void retry(Address to, Address from) {
    ParkedMessages.Queue queue =
        Objects.requireNonNull(parking.find(to, from), "stalled events have no queue");
    parking.reschedule(queue, context.passed(), queue.failures());
  }

  long nextDue() {
    return parking.nextDue();
  }
}
