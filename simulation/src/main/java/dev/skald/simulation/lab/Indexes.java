package dev.skald.simulation.lab;

import dev.skald.api.App;
import dev.skald.api.Index;
import dev.skald.api.Plan;
import dev.skald.api.Saga;
import dev.skald.model.catalog.IndexModel;
import dev.skald.tidewell.Checkout;
import dev.skald.tidewell.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** Indexes on Tidewell's and the lab's types, which the other loads' work moves about. */
public final class Indexes {
  /** Some values to look up, and which rows of a scan the index should have under them. */
  public record Probe(
      String type, Index<?> index, List<String> values, Predicate<JsonNode> wanted) {
    /** A row's number in a field of the index, or 0 if the name is empty. */
    public static long numberIn(JsonNode row, String field) {
      return (row.has("id") ? row : row.path("state")).path(field).asLong(0);
    }
  }

  /** Between them, they ask for every term that these indexes can have. */
  public static final List<Probe> PROBES = probes();

  private Indexes() {}

  public static App addTo(App app) {
    App indexed = app;
    for (Index<?> index : PROBES.stream().map(Probe::index).distinct().toList()) {
      indexed = indexed.index(index);
    }
    return indexed;
  }

  private static List<Probe> probes() {
    List<Probe> probes = new ArrayList<>();
    Index<Order> shipped = Index.of(Order.class, "shipped").wherePresent("shipment.customer");
    probes.add(
        new Probe("order", shipped, List.of(), row -> row.path("state").hasNonNull("shipment")));
    addCounts(probes, "shelf", Shelf.class, "changes");
    addCounts(probes, "account", Account.class, "lines");
    Index<Account> busiest = Index.of(Account.class, "busiest").orderBy("lines").summing("lines");
    probes.add(new Probe("account", busiest, List.of(), row -> true));
    Index<Void> newest = Index.of(Trip.DIRECT, "newest").orderBy("startedAt").counting();
    probes.add(new Probe(Trip.DIRECT.name(), newest, List.of(), row -> true));
    Index<Void> stuck = Index.of(Trip.DIRECT, "stuck").where("stalled", true).counting();
    probes.add(new Probe(Trip.DIRECT.name(), stuck, List.of(), has("stalled", "").negate()));
    for (Saga<?, ?> saga : List.of(Checkout.SAGA, Trip.DIRECT)) {
      Index<Void> byStatus = Index.of(saga, "byStatus").by("status");
      for (String status : IndexModel.STATUSES) {
        probes.add(new Probe(saga.name(), byStatus, List.of(status), has("status", status)));
      }
    }
    Index<Void> waiting =
        Index.of(Challenge.SAGA, "waiting").by("awaiting").where("status", "running");
    for (String signal : List.of(Challenge.APPROVAL, Challenge.ANSWER)) {
      probes.add(
          new Probe(
              "challenge",
              waiting,
              List.of(signal),
              has("status", "running").and(has("step", signal))));
    }
    List<String> steps = Challenge.SAGA.steps().stream().map(Plan.Entry::name).toList();
    Index<Void> byStep =
        Index.of(Challenge.SAGA, "byStep")
            .by("step")
            .where("step", steps.getFirst(), steps.toArray())
            .counting();
    steps.forEach(
        step -> probes.add(new Probe("challenge", byStep, List.of(step), has("step", step))));
    return List.copyOf(probes);
  }

  private static void addCounts(
      List<Probe> probes, String type, Class<? extends Record> state, String field) {
    int bound = 5;
    Index<?> index = Index.of(state, "few").by(field).whereBelow(field, bound);
    for (int i = 0; i < bound; i++) {
      Predicate<JsonNode> same = has(field, Integer.toString(i));
      probes.add(
          new Probe(
              type, index, List.of(Integer.toString(i)), row -> same.test(row.path("state"))));
    }
  }

  private static Predicate<JsonNode> has(String field, String value) {
    return row -> row.path(field).asString("").equals(value);
  }
}
