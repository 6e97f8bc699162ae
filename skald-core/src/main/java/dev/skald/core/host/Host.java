package dev.skald.core.host;

import dev.skald.core.backup.ArchiveQueue;
import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.History;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.directory.Heartbeater;
import dev.skald.core.directory.Leadership;
import dev.skald.core.directory.NodeSpeed;
import dev.skald.core.directory.Order;
import dev.skald.core.environment.Environment;
import dev.skald.core.environment.RejoinPacer;
import dev.skald.core.environment.VitalsBoard;
import dev.skald.core.frame.Frames;
import dev.skald.core.health.NodeHealth;
import dev.skald.core.memory.Budgets;
import dev.skald.core.port.Growth;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Observer;
import dev.skald.core.port.Settings;
import dev.skald.core.port.Storage;
import dev.skald.core.port.Store;
import dev.skald.core.reconfiguration.SplitChild;
import dev.skald.core.relay.FailureDetector;
import dev.skald.core.relay.FramePaths;
import dev.skald.core.relay.RoutedLoop;
import dev.skald.core.relay.RouterTier;
import dev.skald.core.routing.Leaders;
import dev.skald.core.scheduler.HostLoad;
import dev.skald.core.shard.ShardRunner;
import dev.skald.core.shard.ShardStatus;
import dev.skald.core.usercode.FatalWork;
import dev.skald.core.usercode.SlowCode;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.deploy.Placements;
import dev.skald.model.wire.Input;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node's core: a {@link Worker} for each loop. Its methods may be called from any thread. */
public final class Host {
  private final Environment env;
  private final Heartbeater heartbeater;
  private final NodeHealth health;
  private final HistoryGate gate;
  private final SavedMap map;
  private final List<Worker> workers = new ArrayList<>();

  /** How many of the loops, from the first, hold shards. Any others only serve clients. */
  private final int shardLoops;

  private final FailureDetector detector;
  private final RouterTier tier;
  private final List<FramePaths> paths = new ArrayList<>();

  /**
   * Makes the workers, which do nothing until they are started.
   *
   * @param knownNodes how many nodes the configuration says that the cluster has had
   */
  public Host(
      Catalog catalog,
      ClusterMap clusterMap,
      int node,
      int knownNodes,
      Settings settings,
      Growth growth,
      Storage storage,
      List<? extends Loop> loops,
      int shardLoops,
      Observer observer) {
    this.shardLoops = shardLoops;
    env =
        new Environment(
            node,
            clusterMap,
            catalog,
            settings,
            growth,
            new Leaders(clusterMap),
            new RejoinPacer(),
            new SlowCode(new FatalWork(storage.runningWork(), loops.getFirst().millis())),
            observer,
            loops.getFirst().random().nextLong() | 1);
    clusterMap.placeAs(Placements.of(env.catalog().manifest().parts()));
    map =
        new SavedMap(
            clusterMap,
            storage,
            loops.getFirst(),
            () -> onEachLoop(worker -> worker.shards().followMap()));
    gate = new HistoryGate(node, clusterMap, storage, loops.getFirst());
    detector = new FailureDetector(node, clusterMap, env.leaders());
    tier = new RouterTier(node, clusterMap, env.leaders(), this::knowsNodes, this::hostLost);
    env.leaders().tell(this::announceIfOwn);
    List<RoutedLoop> routedLoops = new ArrayList<>();
    for (int i = 0; i < loops.size(); i++) {
      paths.add(
          new FramePaths(loops.get(i), i, loops.size(), node, detector, tier, new PathsOwner()));
      routedLoops.add(new RoutedLoop(loops.get(i), paths.get(i)));
    }
    heartbeater =
        new Heartbeater(
            env,
            routedLoops.getFirst(),
            new HeartbeatersOwner(loops.getFirst(), () -> map.vouchedFor(knownNodes)));
    if (storage.refilling() || !map.found()) {
      env.rejoinPacer().beginRefilling(storage::refilled);
    }
    // A disk that was formatted for the founding has the map of that time, in the configuration.
    boolean hadMap = map.found() || !storage.refilling();
    health = new NodeHealth(node, clusterMap, loops, env.load(), hadMap, heartbeater::vouched);
    // An empty disk has nothing to lose, and its configuration may name no node that is left.
    PeerFilter peerFilter =
        new PeerFilter(
            clusterMap,
            map.found() ? map.credibleNodes(knownNodes) : Integer.MAX_VALUE,
            heartbeater::answered);
    for (int i = 0; i < loops.size(); i++) {
      int loop = i;
      RoutedLoop routed = routedLoops.get(i);
      ShardRunner shards =
          new ShardRunner(
              env, routed, storage, slot -> loopOf(slot) == loop, map::saved, new Children());
      workers.add(
          new Worker(
              env, routed, i, routed.paths(), shards, health, heartbeater, peerFilter, gate));
    }
  }

  /** What this node knows of the cluster's nodes and shards. */
  public ClusterMap clusterMap() {
    return env.clusterMap();
  }

  public Budgets budgets() {
    return env.shares().budgets();
  }

  public Catalog catalog() {
    return env.catalog();
  }

  public CutReader cuts() {
    return new CutReader(this::workerOf);
  }

  public ArchiveQueue archive() {
    return env.archive();
  }

  public Worker worker(int loop) {
    return workers.get(loop);
  }

  /** The loop whose worker takes this frame. Throws MalformedException if it has no header. */
  public int workerFor(byte[] frame) {
    Input in = Frames.open(frame);
    boolean forLoop = Frames.kind(in).forLoop();
    int target = in.i32();
    return forLoop
        ? Math.floorMod(target, workers.size())
        : loopOf(env.topology().shardOf(target).slot());
  }

  /** The loop that holds the shards in that slot. */
  private int loopOf(int slot) {
    return Math.floorMod(slot, shardLoops);
  }

  private Worker workerOf(int shard) {
    return workers.get(loopOf(env.topology().shardOf(shard).slot()));
  }

  public RejoinPacer rejoinPacer() {
    return env.rejoinPacer();
  }

  public HostLoad load() {
    return env.load();
  }

  /** The turns that a loop's shards have run, and the sagas that they have started. */
  public long turnsOn(int loop) {
    return workers.get(loop).shards().turns();
  }

  public NodeHealth health() {
    return health;
  }

  /** What {@code /health} answers. */
  public boolean healthy() {
    return health.ready();
  }

  /** Whether the directory has found this node too slow for its load, and has others lead. */
  public boolean resting() {
    NodeSpec self = env.clusterMap().node(env.node());
    return self != null && self.relief().resting();
  }

  /** What {@code /health/steady} answers. */
  public boolean steady() {
    return health.steady();
  }

  /** What {@code /health/safe-to-stop} answers. */
  public CompletableFuture<Boolean> safeToStop() {
    return health.safeToStop()
        ? paths.getFirst().peersReachEachOther().thenApply(reach -> reach && health.safeToStop())
        : CompletableFuture.completedFuture(false);
  }

  /** The node believed to lead a shard. */
  public int leaderOf(int shard) {
    return env.leaders().of(shard);
  }

  public VitalsBoard vitals() {
    return env.vitals();
  }

  /** A connection to {@code node} broke or was refused. */
  public void suspect(int node) {
    boolean requestsLost = detector.connectionLost(node);
    onEachLoop(worker -> worker.suspect(node, requestsLost));
    workers.getFirst().execute(() -> tier.connectionLost(node));
  }

  /** Replicas have connections of their own, and go by those. */
  private void hostLost(int node) {
    if (detector.connectionLost(node)) {
      onEachLoop(worker -> worker.requestsLost(node));
    }
  }

  private void announceIfOwn(int shard, int leader) {
    if (leader == env.node() && !env.clusterMap().routers().isEmpty()) {
      workers.getFirst().execute(() -> tier.announce(shard));
    }
  }

  private boolean knowsNodes() {
    return map.found() || heartbeater.answered();
  }

  /** This node's place among the routers, if there are any. */
  public RouterTier tier() {
    return tier;
  }

  /**
   * Takes a step of an operator's word that a node will never return. Shards stop waiting for that
   * node once the step with the witnesses is on this disk. Gives false, and changes nothing, if
   * this node's history is unrelated.
   *
   * @param shards the latest that any witness knows. They are followed first, or a group that has
   *     been replaced could serve again from old disks, until it heard of its successor.
   */
  public CompletableFuture<Boolean> assumeLost(History next, List<ShardSpec> shards) {
    History.Step step = next.steps().getLast();
    return CompletableFuture.supplyAsync(() -> gate.follow(next), workers.getFirst()::execute)
        .thenCompose(saved -> saved)
        .thenCompose(
            related -> related ? map.learn(shards) : CompletableFuture.completedFuture(false))
        .thenApply(
            related -> {
              if (related && !step.witnesses().isEmpty()) {
                onEachLoop(worker -> worker.shards().assumeLost(step.lost()));
              }
              return related;
            });
  }

  /** Has it hear no peer until its history is that deep. Call it before the workers start. */
  public void expectHistory(int depth) {
    gate.expectDepth(depth);
  }

  /** Done once this node has learned that its data is disowned. It must then be started afresh. */
  public CompletableFuture<Void> setAside() {
    return gate.setAside();
  }

  /** The peers that it ignores because their history is unrelated to its own. */
  public List<Integer> unrelatedPeers() {
    return gate.unrelated();
  }

  /** What each new connection carries first. */
  public byte[] greeting() {
    return gate.greeting();
  }

  /**
   * An operator's word that the cluster is new. It founds only the replicas that have nothing, so
   * it may be repeated, and says whether they are durable yet.
   */
  public CompletableFuture<Boolean> found() {
    CompletableFuture<Boolean> all = CompletableFuture.completedFuture(true);
    for (Worker worker : workers) {
      all =
          all.thenCombine(
              CompletableFuture.supplyAsync(worker.shards()::found, worker::execute),
              Boolean::logicalAnd);
    }
    return all;
  }

  /** Call it as the node begins to stop. See {@link FatalWork#noteExits}. */
  public void noteExits() {
    env.slowCode().fatalWork.noteExits();
  }

  /** Starts handing every shard's leadership to other nodes, before a stop. */
  public void retire() {
    onEachLoop(Worker::retire);
  }

  /** Acts on an order, if this node leads its shard. */
  public void carryOut(Order order) {
    Worker worker = workerOf(order.shard());
    worker.execute(() -> worker.shards().carryOut(order));
  }

  /** How many shards this node leads. */
  public int leading() {
    return workers.stream().mapToInt(worker -> worker.shards().leading()).sum();
  }

  /** Whether it leads nothing, and a stop would lose no call's answer. */
  public boolean handedOver() {
    return workers.stream().allMatch(worker -> worker.shards().handedOver());
  }

  /** What it tells the directory of each shard that it leads. */
  public Map<Integer, Leadership> leaderships() {
    Map<Integer, Leadership> all = new TreeMap<>();
    workers.forEach(worker -> all.putAll(worker.shards().leaderships()));
    return all;
  }

  /** This node's replicas, in hash order. */
  public CompletableFuture<List<ShardStatus>> status() {
    CompletableFuture<List<ShardStatus>> all = CompletableFuture.completedFuture(List.of());
    for (Worker worker : workers) {
      all =
          all.thenCombine(
              CompletableFuture.supplyAsync(worker.shards()::status, worker::execute),
              (some, more) ->
                  Stream.concat(some.stream(), more.stream())
                      .sorted(Comparator.comparingInt(ShardStatus::shard))
                      .toList());
    }
    return all;
  }

  private final class Children implements SplitChild.Receiver {
    @Override
    public void take(SplitChild splitChild, Store.@Nullable Export copy) {
      Worker worker = workerOf(splitChild.child.id());
      worker.execute(() -> worker.shards().adopt(splitChild, copy));
    }

    @Override
    public void passed(int child) {
      // The map may not yet say which loop is the child's.
      onEachLoop(worker -> worker.shards().expectNoCopy(child));
    }
  }

  private void onEachLoop(Consumer<Worker> task) {
    workers.forEach(worker -> worker.execute(() -> task.accept(worker)));
  }

  private final class PathsOwner implements FramePaths.Owner {
    @Override
    public FramePaths paths(int index) {
      return paths.get(index);
    }

    @Override
    public byte[] stamped(byte[] frame) {
      return gate.stamped(frame);
    }
  }

  private final class HeartbeatersOwner implements Heartbeater.Owner {
    private final PaceMeter meter;
    private final Runnable onInformed;

    HeartbeatersOwner(Loop loop, Runnable onInformed) {
      meter = new PaceMeter(env, loop);
      this.onInformed = onInformed;
    }

    @Override
    public Map<Integer, Leadership> leaderships() {
      return Host.this.leaderships();
    }

    @Override
    public NodeSpeed pace() {
      return meter.read(workers.stream().map(Worker::shards).toList(), health.slow());
    }

    @Override
    public void carryOut(Order order) {
      Host.this.carryOut(order);
    }

    @Override
    public void informed() {
      onInformed.run();
      onEachLoop(worker -> worker.shards().trustMap());
    }
  }
}
