package dev.skald.core.object;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.Callback;
import dev.skald.api.Outcome;
import dev.skald.api.Refusal;
import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Outbox;
import dev.skald.core.channel.RefusedMessages;
import dev.skald.core.context.CodeName;
import dev.skald.core.context.Context;
import dev.skald.core.context.Failure;
import dev.skald.core.context.Troubles;
import dev.skald.core.journal.Entry;
import dev.skald.core.model.Handler;
import dev.skald.core.routing.Address;
import dev.skald.core.state.DueQueue;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import org.jspecify.annotations.Nullable;

/**
 * Delivers events and callbacks. One that can't be handled now is parked on disk, with all that
 * follow it from the same sender, so that its channel and other senders carry on.
 */
final class Events {
  /** Beyond this many parked events, an object refuses steps and its senders are throttled. */
  static final int QUOTA = 10_000;

  /** One sender's parked events at one object, numbered from {@code head} up to {@code tail}. */
  private record Parked(long head, long tail, long due, int failures) implements Row {
    static Parked read(Input in) {
      return new Parked(in.varlong(), in.varlong(), in.varlong(), in.varint());
    }

    @Override
    public void writeTo(Output out) {
      out.varint(head).varint(tail).varint(due).varint(failures);
    }
  }

  private final Context context;
  private final Turns turns;
  private final Outbox outbox;
  private final RefusedMessages refused;
  private final SlowTurns slow;
  private final Spacing spacing;
  private final Cascades cascades = new Cascades();
  private final DueQueue timers;

  Events(
      Context context,
      Turns turns,
      Outbox outbox,
      RefusedMessages refused,
      SlowTurns slow,
      Spacing spacing) {
    this.refused = refused;
    this.slow = slow;
    this.spacing = spacing;
    this.context = context;
    this.turns = turns;
    this.outbox = outbox;
    timers = context.newQueue(Table.PARKED_TIMER.key());
  }

  void deliver(Envelope.Event event) {
    ObjectRow object = ObjectRow.load(context.rows, event.to());
    Parked parked =
        object.parkedEvents == 0
            ? null
            : context.rows.get(queueKey(event.to(), event.from()), Parked::read);
    if (parked == null) {
      CodeName code = codeOf(event);
      boolean mustWait = cascades.isDemoted(code) || slow.mustQueue(event.to(), code);
      Failure failure = mustWait ? null : handle(object, event);
      if (!mustWait && failure == null) {
        return;
      }
      parked =
          failure == null
              ? new Parked(0, 0, dueTime(code), 0)
              : failed(event, new Parked(0, 0, 0, 0), failure);
      timers.add(timerKey(event.to(), event.from(), parked), Row.Raw.EMPTY);
    }
    context.rows.insert(eventKey(event.to(), event.from(), parked.tail()), event);
    context.rows.put(
        queueKey(event.to(), event.from()),
        new Parked(parked.head(), parked.tail() + 1, parked.due(), parked.failures()));
    if (++object.parkedEvents > QUOTA) {
      outbox.post(new Envelope.Crowded(event.from().hash(), event.to()));
    }
    object.save(context.rows);
  }

  private static CodeName codeOf(Envelope.Event event) {
    return new CodeName(event.to().type(), event.handler());
  }

  /** When to run a parked event that has not failed. */
  private long dueTime(CodeName code) {
    long now = context.passed();
    return cascades.multiplies(code) ? spacing.next(code, now, now) : now;
  }

  /** Runs the event's turn, and returns null, unless it fails. A refused one is set aside. */
  private @Nullable Failure handle(ObjectRow object, Envelope.Event event) {
    String sender = event.from().toString();
    try {
      Handler handler = turns.handler(event.to(), event.handler());
      Turns.Done done =
          handler.kind() == Handler.Kind.CALLBACK
              ? runCallback(object, handler, event)
              : turns.runEvent(object, handler, event.body());
      turns.apply(
          object,
          done,
          new Entry(sender, event.handler(), "", event.body(), Entry.Verdict.APPLIED, Bytes.EMPTY));
      cascades.handled(codeOf(event), done.turn().effects());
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
        (state, turn) -> {
          Outcome<Object> outcome =
              event.refused()
                  ? new Outcome.Refused<>(new String(event.outcome(), UTF_8))
                  : new Outcome.Done<>(handler.resultCodec().fromStore(event.outcome()));
          return ((Callback<Object, Object>) handler.codec().fromStore(event.body()))
              .apply(state, outcome, turn);
        });
  }

  private Parked failed(Envelope.Event event, Parked before, Failure failure) {
    int failures = before.failures() + 1;
    context.troubles.report(
        event.to(),
        Troubles.Kind.EVENTS,
        event.from().toString(),
        event.handler() + ": " + failure.reason(),
        failures,
        event.from().writeTo(new Output(32)).toBytes());
    long due = spacing.next(codeOf(event), context.passed(), context.retryTime(failures));
    return new Parked(before.head(), before.tail(), due, failures);
  }

  boolean anyDue() {
    return timers.firstDue(context.passed()) != null;
  }

  /** Tries the parked events whose time has come. */
  void run() {
    for (Key timer; (timer = timers.firstDue(context.passed())) != null && context.hasRoom(); ) {
      unpark(timer);
    }
  }

  private void unpark(Key timer) {
    Input in = timers.rest(timer);
    Address to = Address.read(in);
    Address from = Address.read(in);
    Parked parked = context.rows.require(queueKey(to, from), Parked::read);
    Key first = eventKey(to, from, parked.head());
    Envelope.Event event = context.rows.require(first, row -> (Envelope.Event) Envelope.read(row));
    CodeName code = codeOf(event);
    if (slow.mustQueue(to, code)) {
      if (slow.enqueue(to, code, () -> unparkIfTaken(timer), null)) {
        timers.take(timer);
      } else {
        long later = spacing.next(code, context.passed(), context.retryTime(1));
        replace(
            to, from, parked, new Parked(parked.head(), parked.tail(), later, parked.failures()));
      }
      return;
    }
    ObjectRow object = ObjectRow.load(context.rows, to);
    Failure failure = handle(object, event);
    if (failure != null) {
      replace(to, from, parked, failed(event, parked, failure));
      return;
    }
    if (parked.failures() > 0) {
      context.troubles.clear(to, Troubles.Kind.EVENTS, from.toString());
    }
    context.rows.delete(first);
    object.parkedEvents--;
    object.save(context.rows);
    long next = parked.head() + 1;
    replace(
        to,
        from,
        parked,
        new Parked(next, parked.tail(), next < parked.tail() ? dueTime(code) : 0, 0));
  }

  /** An operator's retry may have replaced the timer while it waited in line. */
  private void unparkIfTaken(Key timer) {
    if (timers.isTaken(timer)) {
      unpark(timer);
    }
  }

  void tick(boolean inboxCongested) {
    cascades.tick(
        inboxCongested, code -> !anyDue() && !spacing.hasBookings(code, context.passed()));
    cascades.demoted().forEach(context.counters::demoted);
  }

  /** Makes one sender's parked events due now. */
  void retry(Address to, Address from) {
    Parked parked = context.rows.require(queueKey(to, from), Parked::read);
    replace(
        to,
        from,
        parked,
        new Parked(parked.head(), parked.tail(), context.passed(), parked.failures()));
  }

  long nextDue() {
    return timers.nextDue();
  }

  private void replace(Address to, Address from, Parked before, Parked after) {
    timers.remove(timerKey(to, from, before));
    if (after.head() == after.tail()) {
      context.rows.delete(queueKey(to, from));
    } else {
      context.rows.put(queueKey(to, from), after);
      timers.add(timerKey(to, from, after), Row.Raw.EMPTY);
    }
  }

  private static Key queueKey(Address to, Address from) {
    return Key.of(from.writeTo(Table.PARKED_QUEUE.key(to)));
  }

  private static Key eventKey(Address to, Address from, long number) {
    return Key.of(from.writeTo(Table.PARKED_EVENT.key(to)).i64(number));
  }

  private Key timerKey(Address to, Address from, Parked parked) {
    return Key.of(from.writeTo(to.writeTo(timers.key(parked.due()))));
  }
}
