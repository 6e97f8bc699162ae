package dev.skald.core.object;

import dev.skald.core.channel.Envelope.ForHandler;
import dev.skald.core.context.TurnContext;
import dev.skald.core.state.DueQueue;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows of messages that could not be handled when they arrived. Each sender has a queue at each
 * object, which keeps its order without holding up its channel or any other sender.
 */
final class ParkedMessages {
  /** One sender's parked messages at one object, numbered from {@code head} up to {@code tail}. */
  record Queue(Address to, Address from, long head, long tail, long due, int failures)
      implements Row {
    @Override
    public void writeTo(Output out) {
      out.varint(head).varint(tail).varint(due).varint(failures);
    }
  }

  private final TurnContext context;
  private final DueQueue timers;

  ParkedMessages(TurnContext context) {
    this.context = context;
    timers = context.newQueue(Table.PARKED_TIMER.key());
  }

  @Nullable Queue find(ObjectRow object, Address from) {
    return object.parkedEvents == 0 ? null : find(object.address, from);
  }

  @Nullable Queue find(Address to, Address from) {
    return context.rows.get(
        queueKey(to, from),
        in -> new Queue(to, from, in.varlong(), in.varlong(), in.varlong(), in.varint()));
  }

  /** Parks the first message of a sender that has no queue at the object. */
  void begin(ObjectRow object, ForHandler message, long due, int failures) {
    begin(object, message.from(), message, due, failures);
  }

  /** The same for a queue that is not named for the message's sender. */
  void begin(ObjectRow object, Address name, ForHandler message, long due, int failures) {
    Queue empty = new Queue(message.to(), name, 0, 0, due, failures);
    timers.add(timerKey(empty), Row.Raw.EMPTY);
    append(object, empty, message);
  }

  void append(ObjectRow object, Queue queue, ForHandler message) {
    context.rows.insert(messageKey(queue, queue.tail), message);
    context.rows.put(
        queueKey(queue.to, queue.from),
        new Queue(queue.to, queue.from, queue.head, queue.tail + 1, queue.due, queue.failures));
    object.parkedEvents++;
    object.save(context.rows);
  }

  /** Null if it has been withdrawn. */
  @Nullable ForHandler first(Queue queue) {
    return context.rows.get(messageKey(queue, queue.head), ForHandler::read);
  }

  /** Deletes the last message that matches. Its place in the queue stays, and is passed over. */
  void withdraw(Queue queue, Predicate<ForHandler> which) {
    Key last = findLast(queue, which);
    if (last != null) {
      context.rows.delete(last);
    }
  }

  boolean holds(Queue queue, Predicate<ForHandler> which) {
    return findLast(queue, which) != null;
  }

  private @Nullable Key findLast(Queue queue, Predicate<ForHandler> which) {
    for (long number = queue.tail - 1; number >= queue.head; number--) {
      ForHandler message = context.rows.get(messageKey(queue, number), ForHandler::read);
      if (message != null && which.test(message)) {
        return messageKey(queue, number);
      }
    }
    return null;
  }

  /** Removes the first message. Any that follows is next tried at {@code due}. */
  void removeFirst(ObjectRow object, Queue queue, long due) {
    context.rows.delete(messageKey(queue, queue.head));
    object.parkedEvents--;
    object.save(context.rows);
    replace(queue, new Queue(queue.to, queue.from, queue.head + 1, queue.tail, due, 0));
  }

  void reschedule(Queue queue, long due, int failures) {
    replace(queue, new Queue(queue.to, queue.from, queue.head, queue.tail, due, failures));
  }

  private void replace(Queue before, Queue after) {
    timers.remove(timerKey(before));
    if (after.head == after.tail) {
      context.rows.delete(queueKey(after.to, after.from));
    } else {
      context.rows.put(queueKey(after.to, after.from), after);
      timers.add(timerKey(after), Row.Raw.EMPTY);
    }
  }

  boolean anyDue() {
    return timers.firstDue(context.passed()) != null;
  }

  @Nullable Queue firstDue() {
    Key timer = timers.firstDue(context.passed());
    if (timer == null) {
      return null;
    }
    Input in = timers.rest(timer);
    return Objects.requireNonNull(find(Address.read(in), Address.read(in)), "a timer has no queue");
  }

  /** Passes over a queue that is due, until it is next rescheduled. Another leader would not. */
  void take(Queue queue) {
    timers.take(timerKey(queue));
  }

  /** The queue as it is now, unless it has been rescheduled since it was taken. */
  @Nullable Queue findTaken(Address to, Address from) {
    Queue queue = find(to, from);
    return queue != null && timers.isTaken(timerKey(queue)) ? queue : null;
  }

  long nextDue() {
    return timers.nextDue();
  }

  private static Key queueKey(Address to, Address from) {
    return Key.of(from.writeTo(Table.PARKED_QUEUE.key(to)));
  }

  private static Key messageKey(Queue queue, long number) {
    return Key.of(queue.from.writeTo(Table.PARKED_EVENT.key(queue.to)).i64(number));
  }

  private Key timerKey(Queue queue) {
    return Key.of(queue.from.writeTo(queue.to.writeTo(timers.key(queue.due))));
  }
}
