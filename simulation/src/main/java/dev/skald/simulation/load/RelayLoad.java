package dev.skald.simulation.load;

import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.lab.Relay;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Events between objects, of which some make their handlers throw or hang. */
public final class RelayLoad implements Load {
  private final Client client;
  private final Dice dice;
  private final List<String> relays;
  private final Map<List<String>, Integer> emitted = new HashMap<>();

  public RelayLoad(Client client, Dice dice) {
    this(client, dice, "r");
  }

  /** Two loads in one cluster need different prefixes for their objects' keys. */
  public RelayLoad(Client client, Dice dice, String prefix) {
    this.client = client;
    this.dice = dice;
    relays = dice.keys(prefix, 5);
  }

  @Override
  public void act() {
    String from = dice.pick(relays);
    if (dice.chance(0.05)) {
      Relay.Rally rally = new Relay.Rally(dice.between(1, 400));
      emitted.merge(List.of(from, from), rally.left(), Integer::sum);
      client.persist(client.call("relay", from, rally));
      return;
    }
    Relay.Emit emit =
        new Relay.Emit(
            dice.pick(relays),
            dice.between(1, dice.chance(0.05) ? 40 : 3),
            dice.flaw(),
            dice.padding() / 8);
    emitted.merge(List.of(from, emit.to()), emit.count(), Integer::sum);
    client.persist(client.call("relay", from, emit));
  }

  @Override
  public void audit() {
    List<Relay> states = client.states("relay", relays, Relay.class);
    for (int i = 0; i < relays.size(); i++) {
      String from = relays.get(i);
      Invariant.SENDER_ORDER.requireEqual(
          "What relay/" + from + " heard out of turn", states.get(i).wrong(), List.of());
      for (int j = 0; j < relays.size(); j++) {
        String to = relays.get(j);
        Integer expected = emitted.get(List.of(from, to));
        Invariant.ACKNOWLEDGED_IS_DURABLE.requireEqual(
            "The count sent from " + from + " to " + to, states.get(i).sent().get(to), expected);
        Invariant.SENDER_ORDER.requireEqual(
            "The last heard from " + from + " by " + to, states.get(j).heard().get(from), expected);
      }
    }
  }
}
