package dev.skald.simulation.load;

import dev.skald.api.Event;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.request.Request;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.lab.Account;
import dev.skald.simulation.lab.Challenge;
import dev.skald.simulation.lab.Gate;
import dev.skald.simulation.lab.Lab;
import dev.skald.testkit.cluster.Cluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;

/**
 * Sagas that wait for people, with signals and cancels from clients and from handlers, and events
 * that their receivers refuse.
 */
public final class ChallengeLoad implements Load {
  private static final String TYPE = Challenge.SAGA.name();
  private static final int ANSWER = 7;

  /** One saga, and what its clients have been told of its answer. */
  private static final class Case {
    final SagaWatch saga;
    final Challenge input;
    final long startMillis;
    final Set<Integer> published = new TreeSet<>();
    final Set<Long> shownAt = new TreeSet<>();
    boolean answered;
    boolean mayBeAnswered;
    int callbacks;

    Case(SagaWatch saga, Challenge input, long startMillis) {
      this.saga = saga;
      this.input = input;
      this.startMillis = startMillis;
    }
  }

  private final Client client;
  private final Dice dice;
  private final Cluster cluster;
  private final List<String> accounts;
  private final List<String> gates;
  private final List<Case> cases = new ArrayList<>();
  private final List<String> parcels = new ArrayList<>();

  /** For each parcel that was found in the stalled list, whether it was then retried. */
  private final Map<String, Boolean> retried = new HashMap<>();

  public ChallengeLoad(Client client, Dice dice, Cluster cluster) {
    this.client = client;
    this.dice = dice;
    this.cluster = cluster;
    accounts = dice.keys("challenged", 3);
    gates = dice.keys("g", 3);
  }

  @Override
  public void act() {
    if (dice.chance(0.2)) {
      parcels.add(client.newName("parcel"));
      tell(new Gate.Forward(parcels.getLast(), dice.pick(gates)));
    } else {
      challenge();
    }
  }

  private void tell(Event<Gate> event) {
    client.persist(client.call("gate", dice.pick(gates), event));
  }

  private void challenge() {
    Challenge input =
        new Challenge(dice.pick(accounts), dice.pick(gates), dice.chance(0.3), dice.chance(0.7));
    String id = client.newName("challenge");
    var soonestUndo = input.needsApproval() ? Challenge.WAIT : Challenge.DEADLINE;
    SagaWatch saga = new SagaWatch(client, dice, cluster.time(), TYPE, id, soonestUndo, false);
    Case it = new Case(saga, input, cluster.time().trueMillis());
    cases.add(it);
    saga.start(input);
    if (input.needsApproval() && dice.chance(0.8)) {
      Request approval = Request.signal(TYPE, id, Challenge.APPROVAL, Json.write(1));
      client.later(moment(), () -> saga.send(approval));
    }
    for (int answers = dice.between(0, 2); answers > 0; answers--) {
      client.later(moment(), () -> answer(it));
    }
    if (dice.chance(0.15)) {
      it.callbacks++;
      client.later(
          moment(),
          () -> {
            saga.expectCancel();
            tell(new Gate.Stop(id));
          });
    }
    client.later(moment(), () -> look(it));
  }

  /** Often just as a wait times out. */
  private int moment() {
    return dice.chance(0.4) ? dice.between(990, 1100) : dice.between(0, 2500);
  }

  private void answer(Case it) {
    if (dice.chance(0.5)) {
      it.callbacks++;
      tell(new Gate.Answer(it.saga.id(), ANSWER));
      return;
    }
    client.once(
        Request.signal(TYPE, it.saga.id(), Challenge.ANSWER, Json.write(ANSWER)),
        response -> {
          it.answered |= response.status() == 200;
          it.mayBeAnswered |= !Client.refused(response);
        });
  }

  private void look(Case it) {
    boolean stores =
        cluster.nodes().stream().allMatch(node -> node.up() && node.writesNewestFormat());
    client.once(
        Request.inspect(TYPE, it.saga.id()),
        response -> {
          JsonNode report = Json.tree(response.body());
          boolean waits =
              Set.of(Challenge.APPROVAL, Challenge.ANSWER)
                  .contains(report.path("step").asString(""));
          if (waits && report.path("status").asString("").equals("running")) {
            it.published.add(report.path("results").path("first").asInt(-1));
            if (stores) {
              it.shownAt.add(report.path("results").path("shownAt").asLong(-1));
            }
          }
        });
  }

  /**
   * Each refused parcel must be listed once. An operator then has it delivered, or dismisses it.
   */
  @Override
  public void catchUp() {
    SagaWatch.catchUp(client, cases.stream().map(it -> it.saga).toList());
    List<JsonNode> refused = new ArrayList<>();
    for (ShardSpec shard : cluster.topology().shards()) {
      client
          .askOk(new Request.ListStalled(shard.id(), "", 1000))
          .path("stalled")
          .valueStream()
          .filter(row -> row.path("type").asString().equals("gate"))
          .forEach(refused::add);
    }
    Set<Address> toRetry = new LinkedHashSet<>();
    for (JsonNode row : refused) {
      String parcel = row.path("body").path("id").asString();
      Address gate = new Address("gate", row.path("key").asString());
      boolean retry = dice.chance(0.5);
      Invariant.SENDER_ORDER.require(
          retried.put(parcel, retry) == null, () -> parcel + " is listed twice");
      if (retry) {
        Lab.mend(parcel);
        toRetry.add(gate);
      } else {
        client.askOk(new Request.Dismiss(gate, row.path("refused").asString()));
      }
    }
    boolean paused = !toRetry.isEmpty() && dice.chance(0.5);
    if (paused) {
      tellShards(Request.Pause.Verb.PAUSE);
    }
    toRetry.forEach(gate -> client.askOk(new Request.Retry(gate)));
    if (paused) {
      tellShards(Request.Pause.Verb.RESUME);
    }
  }

  private void tellShards(Request.Pause.Verb verb) {
    for (ShardSpec shard : cluster.topology().shards()) {
      client.askOk(new Request.Pause(shard.id(), verb, "gate", "parcel"));
    }
  }

  @Override
  public void audit() {
    Map<String, List<Gate.Note>> notes = new HashMap<>();
    for (Gate gate : client.states("gate", gates, Gate.class)) {
      gate.notes()
          .forEach(note -> notes.computeIfAbsent(note.id(), id -> new ArrayList<>()).add(note));
    }
    List<Account.Line> lines =
        accounts.stream().flatMap(account -> TripLoad.linesOf(client, account).stream()).toList();
    for (Case it : cases) {
      audit(
          it,
          notes.getOrDefault(it.saga.id(), List.of()),
          lines.stream().filter(line -> line.saga().equals(it.saga.id())).toList());
    }
    for (String parcel : parcels) {
      Invariant.ACKNOWLEDGED_IS_DURABLE.require(
          retried.containsKey(parcel), () -> parcel + " was refused, and is not listed");
      Invariant.SENDER_ORDER.requireEqual(
          "The deliveries of " + parcel,
          notes.getOrDefault(parcel, List.of()).size(),
          retried.getOrDefault(parcel, false) ? 1 : 0);
    }
  }

  private static void audit(Case it, List<Gate.Note> notes, List<Account.Line> lines) {
    SagaWatch saga = it.saga;
    saga.audit();
    List<String> noted = notes.stream().map(Gate.Note::what).toList();
    List<Gate.Note> passes = notes.stream().filter(note -> note.what().equals("passed")).toList();
    long undos = lines.stream().filter(Account.Line::undo).count();
    Invariant.SAGAS_ARE_ATOMIC.requireEqual(
        "The passes and standing holds of " + saga,
        List.of((long) passes.size(), lines.size() - 2 * undos),
        saga.completed() ? List.of(1L, 1L) : List.of(0L, 0L));
    Invariant.STEPS_APPLY_ONCE.requireEqual(
        "The callbacks about " + saga, notes.size() - passes.size(), it.callbacks);
    Invariant.LINEARIZABLE_READS.require(
        it.published.stream()
            .allMatch(seen -> !lines.isEmpty() && seen == lines.getFirst().number()),
        () -> saga + " published " + it.published + " for " + lines);
    Invariant.LINEARIZABLE_READS.require(
        it.shownAt.size() <= 1, () -> saga + " published " + it.shownAt + " under one name");
    if (!saga.completed()) {
      return;
    }
    Invariant.SAGAS_ARE_ATOMIC.require(
        !noted.contains("stop taken"), () -> saga + " was cancelled, yet completed");
    if (it.input.needsApproval()) {
      saga.auditSignal();
    }
    boolean used = saga.result().asInt() == ANSWER;
    boolean taken = it.answered || noted.contains("answer taken");
    Invariant.ACKNOWLEDGED_IS_DURABLE.require(
        used || !taken || !it.input.asks(), () -> saga + " took an answer, and went on without it");
    Invariant.REFUSALS_HAVE_NO_EFFECT.require(
        !used || (it.input.asks() && (taken || it.mayBeAnswered)),
        () -> saga + " used an answer that it had refused, or had not asked for");
    Invariant.SCHEDULES_ONCE_NEVER_EARLY.require(
        used
            || !it.input.asks()
            || passes.getFirst().millis() >= it.startMillis + Challenge.WAIT.toMillis(),
        () -> saga + " stopped waiting early");
  }
}
