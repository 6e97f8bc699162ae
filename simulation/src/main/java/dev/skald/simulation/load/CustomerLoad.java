package dev.skald.simulation.load;

import dev.skald.core.request.Request;
import dev.skald.simulation.check.Invariant;
import dev.skald.testkit.cluster.Timeline;
import dev.skald.tidewell.Customer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tidewell's ordered events, batched or pipelined and then forwarded, and its reminders. */
public final class CustomerLoad implements Load {
  /** One sender, and what its customer's state must come to. */
  private static final class Sender {
    final String customer;
    final boolean pipelined;
    final List<Request> waiting = new ArrayList<>();
    final Set<String> handled = new HashSet<>(List.of(""));
    final Map<String, Request.Invoke> tooEarly = new HashMap<>();
    boolean sending;
    String lastKey = "";
    long events;
    long reminders;
    long batches;

    Sender(String customer, boolean pipelined) {
      this.customer = customer;
      this.pipelined = pipelined;
    }

    /** Such a sender takes a new name for each batch, so its repeats have new keys. */
    boolean isKafkaSink() {
      return !pipelined && customer.hashCode() % 2 == 0;
    }

    String friend() {
      return customer + "-friend";
    }
  }

  private final Client client;
  private final Dice dice;
  private final Timeline time;
  private final List<Sender> senders;

  public CustomerLoad(Client client, Dice dice, Timeline time) {
    this.client = client;
    this.dice = dice;
    this.time = time;
    senders = dice.keys("c", 4).stream().map(key -> new Sender(key, dice.chance(0.3))).toList();
  }

  @Override
  public void act() {
    Sender sender = dice.pick(senders);
    int roll = dice.between(1, 10);
    if (roll <= 6) {
      for (int count = dice.between(1, 4); count > 0; count--) {
        track(sender);
      }
      sendWaiting(sender);
    } else if (roll <= 9) {
      sender.reminders++;
      long at = time.trueMillis() + dice.between(0, 4000);
      client.persist(
          client.call("customer", sender.customer, new Customer.Remind(client.newName("m"), at)));
    } else {
      client.once(
          Request.read("customer", sender.customer),
          response -> {
            if (response.status() == 200) {
              requireNoneEarly(Client.stateOf(response, Customer.class));
            }
          });
    }
  }

  private void track(Sender sender) {
    Request.Invoke call =
        client.call(
            "customer", sender.customer, new Customer.Track(++sender.events, sender.friend()));
    if (sender.pipelined) {
      pipeline(sender, call.following(sender.lastKey));
      sender.lastKey = call.idempotencyKey();
    } else {
      sender.waiting.add(call);
    }
  }

  /** A call that comes too early is sent again once the one before it is acknowledged. */
  private void pipeline(Sender sender, Request.Invoke call) {
    boolean mustBeInTurn = sender.handled.contains(call.after());
    client.persist(
        call,
        response -> {
          if (response.status() != 412) {
            Client.requireSuccess(call, response);
            sender.handled.add(call.idempotencyKey());
            Request.Invoke next = sender.tooEarly.remove(call.idempotencyKey());
            if (next != null) {
              pipeline(sender, next);
            }
          } else if (mustBeInTurn) {
            throw Invariant.ACKNOWLEDGED_IS_DURABLE.broken(
                "The key " + call.after() + " is forgotten");
          } else if (sender.handled.contains(call.after())) {
            pipeline(sender, call);
          } else {
            sender.tooEarly.put(call.after(), call);
          }
        });
  }

  /** Sends all that is unacknowledged as one batch, unless one is under way. */
  private void sendWaiting(Sender sender) {
    if (sender.sending || sender.waiting.isEmpty()) {
      return;
    }
    sender.sending = true;
    List<Request> batch = sender.isKafkaSink() ? asRecords(sender) : List.copyOf(sender.waiting);
    client.once(
        batch,
        responses -> {
          for (int i = 0; i < batch.size() && !Client.worthRepeating(responses.get(i)); i++) {
            Client.requireSuccess(sender.waiting.removeFirst(), responses.get(i));
          }
          client.soon(
              () -> {
                sender.sending = false;
                sendWaiting(sender);
              });
        });
  }

  private List<Request> asRecords(Sender sink) {
    String name = HexFormat.of().toHexDigits(++sink.batches);
    List<Request> calls = new ArrayList<>();
    for (long seq = sink.events - sink.waiting.size() + 1; seq <= sink.events; seq++) {
      String key = "kafka:events:0:" + seq + ":0:track:" + name + "::call";
      calls.add(
          client.call("customer", sink.customer, new Customer.Track(seq, sink.friend()), key));
    }
    return calls;
  }

  private void requireNoneEarly(Customer customer) {
    for (Customer.Reminder reminder : customer.reminders()) {
      Invariant.SCHEDULES_ONCE_NEVER_EARLY.require(
          reminder.dueAt() <= Math.min(reminder.firedAt(), time.trueMillis()),
          () -> reminder + " had fired at " + time.trueMillis());
    }
  }

  @Override
  public void audit() {
    for (Sender sender : senders) {
      long digest = 0;
      for (long seq = 1; seq <= sender.events; seq++) {
        digest = (digest * 31 + seq) % 1_000_000_007;
      }
      List<Customer> both =
          client.states("customer", List.of(sender.customer, sender.friend()), Customer.class);
      for (Customer customer : both) {
        Invariant.SENDER_ORDER.requireEqual(
            "The count and digest of the events from " + sender.customer,
            List.of(customer.events(), customer.digest()),
            List.of(sender.events, digest));
      }
      requireNoneEarly(both.getFirst());
      Invariant.SCHEDULES_ONCE_NEVER_EARLY.requireEqual(
          "The count of reminders of " + sender.customer,
          both.getFirst().remindersFired(),
          sender.reminders);
    }
  }
}
