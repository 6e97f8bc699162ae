package dev.skald.simulation;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.request.Request;
import dev.skald.simulation.check.FinalState;
import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.lab.Desk;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Lab;
import dev.skald.simulation.lab.Post;
import dev.skald.simulation.lab.Tape;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.Dice;
import dev.skald.simulation.load.DoomedCheckouts;
import dev.skald.simulation.load.IndexLoad;
import dev.skald.simulation.load.Load;
import dev.skald.simulation.load.Reconciler;
import dev.skald.simulation.load.RelayLoad;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Fault;
import dev.skald.testkit.cluster.Nemesis;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Pace;
import dev.skald.testkit.storage.SimStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Loses acknowledged writes with a node, has an operator give that node up, and brings it back with
 * its disk amid other faults. Whatever was acknowledged after the operator's word must stay, and
 * whatever was gone then must stay gone. A saga that is torn apart must be listed, and no repeat
 * may send a letter again, from any shard.
 */
final class LossDrill {
  private static final int TAPES = 8;
  private static final int CHECKOUTS = 12;
  private static final int LETTERS = 8;
  private static final int KEPT = 1;
  private static final int DOOMED = 2;
  private static final int LATER_MARKS = 3;
  private static final long PATIENCE_MILLIS = 120_000;

  /** None spoils a disk, since the lost node's counts as spoilt until it has been rebuilt. */
  private static final Set<Fault> FAULTS =
      EnumSet.of(Fault.BAD_NETWORK, Fault.PARTITION, Fault.PAUSE, Fault.POWER_LOSS, Fault.SPLIT);

  private final World world;
  private final Cluster cluster;
  private final Client client;
  private final RandomGenerator random;
  private final List<String> tapes;

  /** The orders that have one desk ask another for a letter, by the letter's reference. */
  private final SequencedMap<String, Request> orders = new LinkedHashMap<>();

  LossDrill(World world) {
    this.world = world;
    cluster = world.cluster();
    client = world.client();
    random = cluster.newRandom();
    tapes = Stream.generate(() -> client.newName("drill")).limit(TAPES).toList();
  }

  /**
   * Damage that nobody has met yet would be one bad disk more than the drill means to have. And a
   * replica that saw a hang would quarantine its object once it leads, with no operator about.
   */
  static boolean suits(Recipe recipe, Cluster cluster) {
    return cluster.nodes().size() > 1
        && recipe.hangChance() == 0
        && cluster.nodes().stream().noneMatch(node -> node.disk().holdsDamage());
  }

  /** Call it on a healthy cluster whose work has ended. */
  void run() {
    List<ShardSpec> shards = cluster.topology().shards();
    List<Node> members =
        new ArrayList<>(
            shards.get(random.nextInt(shards.size())).nodes().stream().map(cluster::node).toList());
    Collections.shuffle(members, random);
    Node lost = members.get(0);
    int spare = shards.stream().mapToInt(ShardSpec::spareMembers).min().orElseThrow();
    List<Node> stale = members.subList(1, 1 + spare);
    List<Node> forgetful = members.subList(1 + spare, 1 + 2 * spare);
    Node spoilt = forgetful.getFirst();
    DoomedCheckouts checkouts = new DoomedCheckouts(client, CHECKOUTS);
    SimStorage.Image lacked = lose(lost, stale, forgetful, checkouts);
    List<Tape> survived = client.states("tape", tapes, Tape.class);

    Nemesis nemesis = new Nemesis(cluster, FAULTS, 700);
    nemesis.start();
    cluster.time().afterMillis(random.nextInt(3000), lost::start);
    Load later = emit();
    for (int mark = DOOMED + 1; mark <= DOOMED + LATER_MARKS; mark++) {
      appendToAll(mark);
      cluster.time().runFor(random.nextInt(1000));
    }
    cluster.time().runFor(3000);
    nemesis.heal();
    finishWork();
    if (random.nextBoolean()) {
      spoilt.losePower();
      spoilt.disk().restore(lacked);
      spoilt.start();
      finishWork();
    }

    List<JsonNode> listed = endRecovery();
    settleLetters();
    checkouts.audit(listed);
    client.stalled().stream()
        .filter(row -> row.path("what").asString().matches("reconcile|reconcile-loss-.+"))
        .forEach(client::dismiss);
    finishWork();
    FinalState.check(cluster);
    later.audit();
    IndexLoad.auditAny(client, cluster);
    List<Tape> ends = client.states("tape", tapes, Tape.class);
    for (int i = 0; i < TAPES; i++) {
      List<Integer> expected = new ArrayList<>(survived.get(i).marks());
      Invariant.ACKNOWLEDGED_IS_DURABLE.require(
          expected.contains(KEPT), () -> "A write that all replicas had is gone");
      Stream.iterate(DOOMED + 1, mark -> mark + 1).limit(LATER_MARKS).forEach(expected::add);
      Invariant.HISTORIES_NEVER_MIX.requireEqual(
          "tape/" + tapes.get(i), ends.get(i).marks(), expected);
    }
  }

  /**
   * The {@code stale} miss some writes, and the {@code spoilt} forget them. Gives the first's true
   * disk.
   */
  private SimStorage.Image lose(
      Node lost, List<Node> stale, List<Node> spoilt, DoomedCheckouts checkouts) {
    appendToAll(KEPT);
    emit();
    finishWork();
    List<SimStorage.Image> earlier = spoilt.stream().map(node -> node.disk().copy()).toList();
    stale.forEach(Node::crash);
    checkouts.run();
    orderLetters();
    cluster.time().runFor(1000); // A step's key that is never freed would be left behind.
    emit();
    appendToAll(DOOMED);
    cluster.time().runFor(random.nextInt(1500));
    lost.losePower();
    spoilt.forEach(Node::losePower);
    SimStorage.Image lacked = spoilt.getFirst().disk().copy();
    for (int i = 0; i < spoilt.size(); i++) {
      if (random.nextBoolean()) {
        spoilt.get(i).disk().wipe();
      } else {
        spoilt.get(i).disk().restore(earlier.get(i));
      }
    }
    List<Node> left = Stream.concat(stale.stream(), spoilt.stream()).toList();
    left.forEach(Node::start);
    cluster.time().runFor(random.nextInt(1000));
    cluster.assumeLost(
        lost, cluster.nodes().stream().filter(node -> node.up() && !node.removed()).toList());
    Invariant.EVERYTHING_ENDS.require(
        cluster.time().runUntil(() -> left.stream().allMatch(Node::saysWhole), PATIENCE_MILLIS),
        () -> "Shards still wait for a node that was given up: " + cluster.describe());
    return lacked;
  }

  /** Ends the recovery, and gives what is then listed. */
  private List<JsonNode> endRecovery() {
    orders.values().forEach(client::persist);
    awaitAnswers();
    boolean sameCourse = random.nextBoolean();
    for (int hash = 0; hash < Topology.HASHES; ) {
      client.askOk(new Request.ReleaseCalls(hash, sameCourse, sameCourse));
      hash = client.askOk(new Request.EndRecovery(hash, 1, false)).path("end").asInt();
    }
    return client.stalled();
  }

  private void orderLetters() {
    for (int i = 0; i < LETTERS; i++) {
      String name = client.newName("letter");
      Post.Letter letter = new Post.Letter(name, false, Flaw.NONE);
      orders.put(name, client.call("desk", name, new Desk.Delegate(name + "-deputy", letter)));
    }
    orders.values().forEach(client::persist);
    awaitAnswers();
  }

  private void settleLetters() {
    cluster.time().runFor(3000);
    new Reconciler(client, world.provider(), world.post()).finishWork(cluster);
    for (String name : orders.keySet()) {
      Invariant.STEPS_APPLY_ONCE.requireEqual(
          "The copies of " + name, world.post().letters(name), 1);
    }
  }

  /** Starts sending events between new objects, and so across shards. */
  private Load emit() {
    Dice dice = new Dice(cluster.newRandom(), client, 0, 0);
    Load load = new RelayLoad(client, dice, client.newName("drill") + "-");
    for (int i = random.nextInt(1, 30); i > 0; i--) {
      client.later(random.nextInt(1000), load::act);
    }
    return load;
  }

  private void appendToAll(int mark) {
    Tape.Append append = new Tape.Append(mark, false, Flaw.NONE, Lab.padding(200));
    tapes.forEach(tape -> client.persist(client.call("tape", tape, append)));
    awaitAnswers();
  }

  private void awaitAnswers() {
    Invariant.EVERYTHING_ENDS.require(
        cluster.time().runUntil(client::idle, PATIENCE_MILLIS),
        () -> "Clients get no outcome: " + cluster.describe());
  }

  private void finishWork() {
    world.awaitHealth();
    awaitAnswers();
    cluster.time().awaitArrivals();
    Invariant.EVERYTHING_ENDS.require(
        new Pace(cluster).drain(Duration.ofMinutes(30)),
        () -> "Work is left: " + cluster.describe());
  }
}
