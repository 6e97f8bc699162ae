package dev.skald.core.object;

import static java.util.Objects.requireNonNull;

import dev.skald.core.channel.Envelope;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import org.jspecify.annotations.Nullable;

/**
 * A queue in which an object parks the events that an operator has retried, so that they keep the
 * order of refusal. A sender's later events follow its retried ones through it, on their way to its
 * own queue.
 *
 * @param name takes the place of the queue's sender. No type has such a name.
 */
record RetriedEvents(Rows rows, ParkedMessages parking, Address name) {
  /** The queue that each retried event joins. */
  static final Address ALL = new Address("retried events", "");

  /** Where those that wait out a pause move to, so that they hold up no others. Since format 7. */
  static final Address PAUSED = new Address("retried events", "paused");

  /** The numbers of a sender's last event in the queue, and of its last retried one. */
  private record Places(long last, long lastRetried) implements Row {
    static Places read(Input in) {
      return new Places(in.varlong(), in.varlong());
    }

    @Override
    public void writeTo(Output out) {
      out.varint(last).varint(lastRetried);
    }
  }

  boolean any(ObjectRow object) {
    return parking.find(object, name) != null;
  }

  boolean anyFrom(ObjectRow object, Address sender) {
    return any(object) && rows.get(key(object.address, sender), Places::read) != null;
  }

  Envelope.@Nullable ForHandler first(ObjectRow object) {
    ParkedMessages.Queue queue = parking.find(object, name);
    return queue == null ? null : parking.first(queue);
  }

  /** If the event begins the queue, that is first tried at {@code due}. */
  void add(ObjectRow object, Envelope.Event retried, long due) {
    ParkedMessages.Queue queue = parking.find(object, name);
    long number = queue == null ? 0 : queue.tail();
    rows.put(key(retried.to(), retried.from()), new Places(number, number));
    if (queue == null) {
      parking.begin(object, name, retried, due, 0);
    } else {
      parking.append(object, queue, retried);
    }
  }

  /** Adds a new event of a sender that has some here. */
  void addLater(ObjectRow object, Envelope.Event event) {
    ParkedMessages.Queue queue = requireNonNull(parking.find(object, name));
    Key key = key(event.to(), event.from());
    rows.put(key, new Places(queue.tail(), rows.require(key, Places::read).lastRetried));
    parking.append(object, queue, event);
  }

  boolean firstWasRetried(ParkedMessages.Queue queue, Address sender) {
    return queue.head() <= rows.require(key(queue.to(), sender), Places::read).lastRetried;
  }

  void removeFirst(ObjectRow object, ParkedMessages.Queue queue, Address sender, long due) {
    Key key = key(queue.to(), sender);
    if (rows.require(key, Places::read).last == queue.head()) {
      rows.delete(key);
    }
    parking.removeFirst(object, queue, due);
  }

  private Key key(Address object, Address sender) {
    return Key.of(sender.writeTo(name.writeTo(Table.PARKED_QUEUE.key(object))));
  }
}
