package dev.skald.simulation.load;

import dev.skald.api.Message;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.lab.Shelf;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Uses collections one call at a time, and compares each answer with a map of its own. */
public final class ShelfLoad implements Load {
  private final Client client;
  private final Dice dice;
  private final String shelf;
  private final List<String> items;
  private final NavigableMap<String, Integer> model = new TreeMap<>();
  private int changes;
  private int backlog;

  public ShelfLoad(Client client, Dice dice) {
    this.client = client;
    this.dice = dice;
    shelf = dice.keys("shelf", 1).getFirst();
    items = dice.keys("i", 20);
  }

  @Override
  public void act() {
    if (backlog++ == 0) {
      next();
    }
  }

  private void next() {
    String item = dice.pick(items);
    int roll = dice.between(1, 100);
    if (roll <= 70) {
      int value = roll <= 50 ? dice.between(1, 999) : 0;
      Integer before = value == 0 ? model.remove(item) : model.put(item, value);
      changes++;
      expect(new Shelf.Put(item, value), before == null ? 0 : before);
    } else if (roll <= 94) {
      Shelf.Page page = new Shelf.Page(dice.chance(0.5) ? "" : item, dice.between(1, 10));
      expect(page, expected(page));
    } else {
      expect(new Shelf.Scrap(), changes);
      model.clear();
      changes = 0;
    }
  }

  private String expected(Shelf.Page page) {
    return Shelf.Page.format(
        model.tailMap(page.after(), false).entrySet().stream().limit(page.limit()));
  }

  private void expect(Message<Shelf> message, Object result) {
    Request request = client.call("shelf", shelf, message);
    client.persist(
        request,
        response -> {
          Invariant.LINEARIZABLE_READS.requireEqual(
              "The answer of shelf/" + shelf + " to " + message,
              Json.tree(Client.requireSuccess(request, response).body()).asString(),
              result.toString());
          if (--backlog > 0) {
            next();
          }
        });
  }

  @Override
  public void audit() {
    Shelf.Page all = new Shelf.Page("", 1000);
    Invariant.ACKNOWLEDGED_IS_DURABLE.requireEqual(
        "shelf/" + shelf, client.askOk(client.call("shelf", shelf, all)).asString(), expected(all));
  }
}
