package dev.skald.testkit.cluster;

import dev.skald.api.App;
import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.History;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.Relief;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.directory.FirstPlacement;
import dev.skald.core.environment.RejoinPacer;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.shard.ShardStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Nodes that run one application, and all that surrounds them. Nothing moves until time does. */
public final class Cluster {
  /**
   * Larger clusters are run to measure them, and checks of replays would take a quarter of that.
   */
  private static final int MOST_NODES_CHECKED = 99;

  private final App app;
  private final IdentityHashMap<App, Integer> builds = new IdentityHashMap<>();
  private Layout layout;
  private final Topology founding;
  private final List<NodeSpec> founders;
  private final SplittableRandom random;
  private boolean expectsUnreadableRows;
  private final Timeline time = new Timeline();
  private final Trace trace;
  private final Network network;
  private final Outside outside;
  private final List<Node> nodes = new ArrayList<>();
  private Topology topology;
  private int knownNodes;
  private int knownHistory;
  private boolean checksReplays;
  private Consumer<ShardSpec> onChange = shard -> {};
  private Consumer<Node> onStart = node -> {};
  private LongSupplier coldMillis = () -> 0;

  /**
   * Formats the disks and starts every node.
   *
   * @param reader takes a line for each fault, answer and outside call
   */
  public Cluster(App app, Layout layout, long seed, @Nullable Consumer<String> reader) {
    this(app, layout, seed, reader, null);
  }

  /** As the other, but restores {@code backup} if it is given. Its number of shards must agree. */
  public Cluster(
      App app,
      Layout layout,
      long seed,
      @Nullable Consumer<String> reader,
      @Nullable Snapshot backup) {
    this.app = app;
    this.layout = layout;
    checksReplays = layout.nodes() <= MOST_NODES_CHECKED;
    founders = IntStream.range(0, layout.size()).mapToObj(this::describe).toList();
    topology = founding = FirstPlacement.of(founders, layout.shards(), layout.copies());
    knownNodes = layout.size();
    random = new SplittableRandom(shifted(seed));
    trace = new Trace(time, reader);
    network = new Network(this, random.split());
    outside = new Outside(this, random.split());
    for (int i = 0; i < layout.size(); i++) {
      nodes.add(new Node(this, i, random.split()));
    }
    if (backup != null) {
      backup.restoreInto(this);
    }
    nodes.forEach(Node::start);
  }

  /** {@code -Dskald.sim.shift=N} gives every test other draws, to show which pass by luck. */
  private static long shifted(long seed) {
    return seed + (Long.getLong("skald.sim.shift", 0) << 32);
  }

  public App app() {
    return app;
  }

  /** Stands for the hash of a build's code. Each instance of an application is another build. */
  int numberOf(App build) {
    return builds.computeIfAbsent(build, unseen -> builds.size());
  }

  public Layout layout() {
    return layout;
  }

  /** Spares the leaders that begin from now on the checks of their records, which are slow. */
  public void skipReplayChecks() {
    checksReplays = false;
  }

  boolean checksReplays() {
    return checksReplays;
  }

  /** Changes the layout, and so the settings, with which nodes start from now on. */
  public void reconfigure(Layout changed) {
    layout = changed;
  }

  /** The latest that any node has ever known. */
  public Topology topology() {
    return topology;
  }

  Topology founding() {
    return founding;
  }

  List<NodeSpec> founders() {
    return founders;
  }

  /** What a node knows before it reads its disk. */
  ClusterMap newClusterMap() {
    ClusterMap clusterMap = new ClusterMap(founding, founders);
    clusterMap.onChange(() -> learn(clusterMap.topology()));
    return clusterMap;
  }

  private void learn(Topology known) {
    Topology before = topology;
    topology = before.with(known.shards());
    if (!topology.equals(before)) {
      topology.shards().stream()
          .filter(shard -> shard.epoch() > before.shardOf(shard.id()).epoch())
          .forEach(onChange);
    }
  }

  /** Shows {@code watcher} each shard the moment that any node knows it to have changed. */
  void onChange(Consumer<ShardSpec> watcher) {
    onChange = watcher;
  }

  /** Gives {@code action} each node that is up, and then each as it starts, until the next call. */
  void withEachProcess(Consumer<Node> action) {
    onStart = action;
    nodes.stream().filter(Node::up).forEach(action);
  }

  /** From now on, each process that starts is cold for up to so long, as a real one is. */
  public void startCold(long mostMillis) {
    SplittableRandom spells = newRandom();
    coldMillis = () -> spells.nextLong(mostMillis);
  }

  void starting(Node node) {
    long millis = coldMillis.getAsLong();
    if (millis > 0) {
      RejoinPacer pacer = node.host().rejoinPacer();
      pacer.setCold(true);
      time().afterMillis(millis, () -> pacer.setCold(false));
    }
    onStart.accept(node);
  }

  /** A node as its configuration would describe it. Each has a machine of its own. */
  NodeSpec describe(int index) {
    String name = "n" + index;
    String zone = zoneOf(index);
    return new NodeSpec(
        index,
        name,
        name + ":2",
        "http://" + name + ":1",
        name,
        zone,
        "",
        NodeSpec.State.ACTIVE,
        0,
        false,
        index >= layout.nodes() && index < layout.size(),
        layout.home().indexOf(zone) + 1,
        Relief.NONE);
  }

  String zoneOf(int index) {
    return layout.zones() == 0 ? "" : "z" + index % layout.zones();
  }

  /** How many nodes every configuration names, as {@code skald add-node} keeps it. */
  int knownNodes() {
    return knownNodes;
  }

  /** Changes that from each node's next start, as when configurations are outdated or put back. */
  public void setKnownNodes(int count) {
    knownNodes = count;
  }

  int knownHistory() {
    return knownHistory;
  }

  /** Configures every node for its next start, as {@code skald assume-lost --dir} does. */
  public void setKnownHistory(History history) {
    knownHistory = history.depth();
  }

  /** Tells {@code told} that {@code lost} will never return, as {@code skald assume-lost} does. */
  public void assumeLost(Node lost, List<Node> told) {
    History next =
        told.stream()
            .map(node -> node.host().clusterMap().history())
            .max(Comparator.comparingInt(History::depth))
            .orElseThrow()
            .without(lost.index());
    trace.note(() -> lost + " is assumed lost");
    tell(told, next);
    tell(told, next.witnessedBy(told.stream().map(Node::index).toList()));
  }

  private void tell(List<Node> nodes, History next) {
    List<ShardSpec> shards =
        nodes.stream()
            .flatMap(node -> node.host().clusterMap().topology().shards().stream())
            .toList();
    var answers = nodes.stream().map(node -> node.host().assumeLost(next, shards)).toList();
    if (!time.runUntil(() -> answers.stream().allMatch(each -> each.getNow(false)), 60_000)) {
      throw new IllegalStateException("A node has not taken history " + next);
    }
  }

  /** Starts the next node, which the directory must already list, on an empty disk. */
  void addNode() {
    nodes.add(new Node(this, nodes.size(), random.split()));
    knownNodes = nodes.size();
    nodes.getLast().start();
  }

  /** Otherwise a row that can't be read fails the test, though a node would only list it. */
  public void expectUnreadableRows() {
    expectsUnreadableRows = true;
  }

  void metUnreadableRow(RuntimeException cause) {
    if (!expectsUnreadableRows) {
      fail(cause);
    }
  }

  public Timeline time() {
    return time;
  }

  public Trace trace() {
    return trace;
  }

  public Network network() {
    return network;
  }

  public Outside outside() {
    return outside;
  }

  public List<Node> nodes() {
    return Collections.unmodifiableList(nodes);
  }

  public Node node(int index) {
    return nodes.get(index);
  }

  /** A further source of choices that follow from the seed. */
  public SplittableRandom newRandom() {
    return random.split();
  }

  public boolean healthy() {
    return nodes.stream().allMatch(node -> node.healthy() || node.removed());
  }

  /** Throws {@code failure} out of the timeline next, where the core can't swallow it. */
  public void fail(RuntimeException failure) {
    time.afterMicros(
        0,
        () -> {
          throw failure;
        });
  }

  /** Sends one request to {@code node}, and lets time pass until the answer comes. */
  public Response ask(Node node, Request request) {
    List<Response> answers = new ArrayList<>();
    node.submit(List.of(request), answers::addAll);
    time.runUntil(() -> !answers.isEmpty(), Integer.MAX_VALUE);
    return answers.getFirst();
  }

  /** A running node's replicas, or none if it does not say within a few milliseconds. */
  public List<ShardStatus> status(Node node) {
    if (!node.up()) {
      return List.of();
    }
    CompletableFuture<List<ShardStatus>> status = node.host().status();
    return time.runUntil(status::isDone, 5) ? status.join() : List.of();
  }

  /** The replicas that think that they lead, by shard. Of two, it is the one in the later term. */
  public Map<Integer, ShardStatus> leaders() {
    Map<Integer, ShardStatus> leaders = new TreeMap<>();
    for (Node node : nodes) {
      for (ShardStatus replica : status(node)) {
        if (replica.leader() == node.index()) {
          leaders.merge(replica.shard(), replica, (a, b) -> a.term() > b.term() ? a : b);
        }
      }
    }
    return leaders;
  }

  /** Every replica's status, a line each. */
  public String describe() {
    StringBuilder text = new StringBuilder();
    for (Node node : nodes) {
      for (ShardStatus replica : status(node)) {
        text.append(
            "%n  %s shard %d: leader %d, term %d, applied %d, checkpointed %d, %s %s %s"
                .formatted(
                    node,
                    replica.shard(),
                    replica.leader(),
                    replica.term(),
                    replica.applied(),
                    replica.checkpointed(),
                    replica.activity(),
                    replica.trouble(),
                    new TreeMap<>(replica.gauges())));
      }
    }
    return text.toString();
  }
}
