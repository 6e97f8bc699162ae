package dev.skald.simulation.load;

import dev.skald.core.cluster.Topology;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.lab.Bill;
import dev.skald.simulation.lab.Post;
import dev.skald.simulation.lab.Till;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Pace;
import dev.skald.testkit.cluster.SecondLook;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** An operator after a restore, who looks up at the services what is listed, and nothing else. */
public final class Reconciler {
  private static final List<String> CHARGING_SAGAS =
      List.of("checkout", "trip", "approvedTrip", "bill", TillLoad.TYPE);
  private static final int MOST_ROUNDS = 40;
  private static final int ROUNDS_OF_RECOVERY = 3;
  private static final Map<String, Object> REFUSED = Map.of("applied", false);
  private static final Map<String, Object> REPEAT = Map.of("applied", false, "repeat", true);

  private final Client client;
  private final Provider provider;
  private final Post post;

  /** Whether the operator has let work in doubt go on unchecked. */
  private boolean sameCourse;

  /** Whether the lists say that a charge is to stand, by its key or the id of its child saga. */
  private final Map<String, Boolean> corrections = new HashMap<>();

  /** A charge that was resolved as applied counts under that call's key, whichever it has. */
  private final Map<String, String> resolvedUnder = new HashMap<>();

  /** The sagas that a copy showed as ended on one disk alone. They are listed without keys. */
  private final Set<String> unconfirmed = new HashSet<>();

  public Reconciler(Client client, Provider provider, Post post) {
    this.client = client;
    this.provider = provider;
    this.post = post;
  }

  /** Runs {@code skald release-calls}. No simulated deploy renames a call. */
  public void release(boolean assumeSameCourse) {
    sameCourse |= assumeSameCourse;
    tellShards(hash -> new Request.ReleaseCalls(hash, assumeSameCourse, assumeSameCourse));
  }

  public void endRecovery() {
    tellShards(hash -> new Request.EndRecovery(hash, 0, false));
  }

  private void tellShards(IntFunction<Request> command) {
    for (int hash = 0; hash < Topology.HASHES; ) {
      hash = client.askOk(command.apply(hash)).path("end").asInt();
    }
  }

  /** Works through the list, round after round, until no work is left in the cluster. */
  public void finishWork(Cluster cluster) {
    Pace pace = new Pace(cluster);
    for (int round = 0;
        !(client.idle() && pace.drain(Duration.ofMinutes(2)) && noCallIsListed());
        round++) {
      Invariant.EVERYTHING_ENDS.require(
          round < MOST_ROUNDS, () -> "Work is left after a restore: " + client.stalled());
      resolveCalls();
      if (!sameCourse && round >= ROUNDS_OF_RECOVERY && client.idle()) {
        endRecovery(); // Until then, a saga whose signal never comes does not time out.
      }
      cluster.time().runFor(500);
    }
  }

  private boolean noCallIsListed() {
    return client.stalled().stream().noneMatch(row -> row.has("call"));
  }

  /** Deals with all that waits. A finding that is turned down is made again in the next round. */
  public void resolveCalls() {
    for (JsonNode row : client.stalled()) {
      if (row.has("call") && row.path("reason").asString().contains("under another key")) {
        if (resolve(row, lookUp(row)).status() == 409
            && row.path("status").asString("").equals("compensating")
            && lookUp(row).equals(REPEAT)) {
          resolve(row, REFUSED);
        }
      } else if (row.path("what").asString().startsWith("reconcile-step")) {
        correct(row);
      } else if (row.path("what").asString().equals("reconcile-decision")) {
        decide(row);
      }
    }
  }

  /** Lets a saga complete, unless a charge of its own or of a child has been refunded. */
  private void decide(JsonNode row) {
    String id = row.path("key").asString();
    boolean refunded =
        provider.references().stream()
            .filter(reference -> reference.matches(Pattern.quote(id) + "(-card|-spare|~.*)?"))
            .anyMatch(reference -> !provider.charges(reference).getFirst().stands());
    if (refunded) {
      client.ask(Request.cancel(row.path("type").asString(), id));
    } else {
      client.dismiss(row);
    }
  }

  private Map<String, Object> lookUp(JsonNode row) {
    if (row.path("type").asString().equals(TillLoad.TYPE)) {
      return lookUpChain(row);
    }
    Invariant.EVERYTHING_ENDS.require(
        !row.path("body").has("answer"), () -> "A read waits for an operator: " + row);
    String reference = row.at("/body/reference").asString();
    if (!row.path("body").has("card")) {
      boolean posted = post.letters(reference) > 0 && !row.at("/body/refuse").asBoolean();
      return posted ? applied(reference) : REPEAT;
    }
    List<Provider.Charge> charges = provider.charges(reference);
    if (row.path("call").asString().contains("-undo")) {
      return charges.getFirst().stands() ? REPEAT : applied("");
    }
    if (charges.isEmpty()) {
      return provider.keys(reference).isEmpty() ? REPEAT : REFUSED;
    }
    resolvedUnder.put(reference, row.path("call").asString());
    return applied(charges.getFirst().id());
  }

  /** A chain goes on if its present action has not been made, and is else finished by hand. */
  private Map<String, Object> lookUpChain(JsonNode row) {
    String sale = row.path("key").asString();
    List<Provider.Charge> charges = TillLoad.charges(provider, sale);
    if (row.path("call").asString().contains("-undo")) {
      return charges.getFirst().stands() ? REPEAT : applied("");
    }
    if (charges.isEmpty()) {
      String card = row.path("reason").asString().contains("handed over") ? "spare" : "card";
      return provider.keys(Bill.reference(sale, card)).isEmpty() ? REPEAT : REFUSED;
    }
    resolvedUnder.put(charges.getFirst().reference(), row.path("call").asString());
    return applied(charges.getFirst().id());
  }

  private static Map<String, Object> applied(String result) {
    return Map.of("applied", true, "result", result);
  }

  private Response resolve(JsonNode row, Map<String, Object> finding) {
    return SecondLook.resolve(
        client::ask,
        Request.resolve(
            row.path("type").asString(),
            row.path("key").asString(),
            row.path("call").asString(),
            Json.write(new TreeMap<>(finding))));
  }

  /** Whether that saga was listed as one that the old cluster may have ended otherwise. */
  public boolean wasUnconfirmed(String id) {
    return unconfirmed.contains(id);
  }

  private void correct(JsonNode row) {
    if (row.path("reason").asString().contains("only one disk of the copy")) {
      unconfirmed.add(row.path("key").asString());
    }
    for (JsonNode call : row.at("/body/calls")) {
      String child = call.path("child").asString("/");
      if (call.has("key") || call.path("step").asString().equals("charge")) {
        corrections.put(
            call.path("key").asString(child.substring(child.indexOf('/') + 1)),
            call.path("stands").asBoolean());
      }
    }
    client.dismiss(row);
  }

  /** Call it once the work and the recovery have ended. */
  public void reconcileAndAudit() {
    for (JsonNode row : client.stalled()) {
      Invariant.EVERYTHING_ENDS.require(row.has("refused"), () -> "Still stalled: " + row);
      if (row.path("what").asString().equals("reconcile")) {
        correct(row);
      } else {
        client.dismiss(row);
      }
    }
    provider.references().forEach(this::audit);
    for (String sale : post.references()) {
      Invariant.STEPS_APPLY_ONCE.require(
          !sale.startsWith(KioskLoad.TYPE) || post.letters(sale) == 1,
          () -> sale + " was made under two keys");
    }
  }

  private void audit(String reference) {
    List<Provider.Charge> charges = provider.charges(reference);
    Invariant.STEPS_APPLY_ONCE.requireEqual("The charges of " + reference, charges.size(), 1);
    if (wasUnconfirmed(reference)) {
      return; // The operator finds its charge by the reference, and puts that right.
    }
    Invariant.SAGAS_ARE_ATOMIC.require(
        sameCourse || charges.getFirst().stands() || !isDue(reference),
        () -> "A saga has completed, though " + charges + " was refunded");
    String first = reference;
    if (reference.startsWith(TillLoad.TYPE)) {
      String sale = reference.replaceFirst("-(card|spare)$", "");
      first = Bill.reference(sale, "card"); // A chain is listed under its first action's key.
      Invariant.STEPS_APPLY_ONCE.requireEqual(
          "The charges of " + sale, TillLoad.charges(provider, sale), charges);
      Invariant.STEPS_APPLY_ONCE.require(
          post.letters(Till.receipt(sale)) <= 1, () -> sale + " has two receipts");
    }
    String key = resolvedUnder.getOrDefault(reference, provider.keys(first).iterator().next());
    boolean stands =
        corrections.getOrDefault(
            key, correctionOfChild(reference).orElse(charges.getFirst().stands()));
    Invariant.SAGAS_ARE_ATOMIC.requireEqual(
        "After reconciling, whether " + charges + " stands", stands, isDue(reference));
  }

  /** A listed id has a star in place of the name of any child of a step, even an empty one. */
  private Optional<Boolean> correctionOfChild(String id) {
    String anyItem = id.replaceAll("(~[^.~]+\\.[^.~]+)[^~]*", "$1.*");
    return Optional.ofNullable(corrections.get(anyItem));
  }

  /** Whether a saga has completed that was paid for by that charge. */
  private boolean isDue(String reference) {
    String id = reference.replaceFirst("-(card|spare)$", "");
    for (String type : CHARGING_SAGAS) {
      JsonNode saga = Json.tree(client.ask(Request.inspect(type, id)).body());
      if (saga.path("status").asString("").equals("completed")) {
        return id.equals(reference) || type.equals(TillLoad.TYPE) || paidBy(id, reference);
      }
    }
    return false;
  }

  private boolean paidBy(String bill, String reference) {
    return client
        .askOk(Request.journal("bill", bill, "", 1000))
        .path("entries")
        .valueStream()
        .filter(entry -> entry.path("outcome").asString().equals("applied"))
        .anyMatch(
            entry -> Bill.reference(bill, entry.path("message").asString()).equals(reference));
  }
}
