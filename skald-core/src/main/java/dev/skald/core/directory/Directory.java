package dev.skald.core.directory;

import dev.skald.core.backup.Backup;
import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.MapUpdate;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.NodeSpec.State;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.Context;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory, as run by the leader of the first shard. The {@link MetadataStore} and the {@link
 * Silences} are stored. The {@link Census} and what has been ordered start afresh with each leader,
 * which can only delay a move.
 */
public final class Directory {
  /** The shard whose Raft group holds it. No split or move ever changes this id. */
  public static final int SHARD = 0;

  private static final Logger LOG = LoggerFactory.getLogger(Directory.class);
  private static final long PLAN_MILLIS = 200;

  /** A node that has missed a report may have lost its map, and is told where the directory is. */
  private static final long MISSED_MILLIS = 3 * Heartbeater.HEARTBEAT_MILLIS / 2;

  /** Every cluster that has a directory was founded with at least these nodes. */
  private static final List<Integer> FOUNDERS = List.of(0, 1, 2);

  /** Longer than a leader acts on an order that is no longer repeated. */
  private static final long LAPSE_MILLIS = 7000;

  private static final Set<String> BUILD_VERBS =
      Set.of("builds", "announce", "withdraw", "route", "clear-route");

  private static final Pattern RANGE = Pattern.compile("(\\d{1,10})-(\\d{1,10})");

  /** In hashes. It keeps a cluster to at most 131,072 shards, whatever an operator asks. */
  private static final int NARROWEST_TO_SPLIT = Topology.HASHES >> 16;

  /** A run of a node's process, and when it was first heard of. */
  private record Run(long id, long heardAt) {}

  private final Context context;
  private final MetadataStore metadata;
  private final Builds builds;
  private final Census census;
  private final Silences silences;
  private final RebuildDelays rebuildDelays;
  private final Probations probations;
  private final Redundancy redundancy;
  private final StuckOrders stuckOrders = new StuckOrders();
  private final Map<Integer, Long> neededAt = new HashMap<>();
  private final Map<Integer, Run> runs = new HashMap<>();
  private final Map<Integer, Order> orders = new TreeMap<>();
  private final Loads loads;
  private final Speeds speeds;
  private final Rebalancer rebalancer;
  private @Nullable Topology recorded;
  private long plannedAt;
  private long calledAt;

  public Directory(Context context) {
    this.context = context;
    metadata = new MetadataStore(context);
    builds = new Builds(context);
    census =
        new Census(context.loop, context.env.run(), context.env.growth().rebuildAfter().toMillis());
    silences = new Silences(context, census);
    rebuildDelays = new RebuildDelays(context, census);
    probations = new Probations(context, census);
    redundancy = new Redundancy(context, metadata, census);
    calledAt = plannedAt = context.loop.millis();
    loads = new Loads(Weights.storedIn(context.rows), plannedAt);
    speeds = new Speeds(context.env.growth().firstRest());
    rebalancer =
        new Rebalancer(
            context.env.growth().shardsPerNode(),
            PendingMoves.storedIn(context.rows),
            context.loop::nanos,
            speeds::busy);
    if (metadata.nodes().isEmpty() && context.shard.nodes().size() > 1) {
      context.env.clusterMap().nodes().forEach(founder -> metadata.put(founder.in(State.ACTIVE)));
    }
  }

  /**
   * Takes a node's {@link Heartbeat}. The answer needs no commit, as it may be old without harm.
   */
  public void receive(int sender, Input frame) {
    Heartbeat heartbeat = Heartbeat.read(frame);
    long now = context.loop.millis();
    census.take(sender, heartbeat);
    if (heartbeat.run() != 0) {
      probations.restarted(sender);
    }
    context.env.vitals().receive(sender, heartbeat.vitals(), now);
    builds.noteRetention(sender, heartbeat.retentionMillis());
    NodeSpec node = metadata.node(sender);
    // A node that has had no answer may be out of reach, and could take no copy.
    if (node != null
        && (node.state() == State.JOINING || node.state() == State.ABSENT)
        && heartbeat.version() > 0
        && !isLeftToTrain(node, heartbeat.pace())) {
      LOG.info("{} has joined the cluster.", node.name());
      metadata.put(node.in(State.ACTIVE));
    }
    context.env.clusterMap().learn(new MapUpdate(List.of(), heartbeat.led()));
    for (int i = 0; i < Math.min(heartbeat.led().size(), heartbeat.groups().size()); i++) {
      Order order = orders.get(heartbeat.led().get(i).id());
      if (order != null && heartbeat.groups().get(i).copying()) {
        stuckOrders.advanced(order);
      }
    }
    for (int i = 0; i < Math.min(heartbeat.led().size(), heartbeat.loads().size()); i++) {
      boolean strained = i < heartbeat.groups().size() && heartbeat.groups().get(i).strained();
      loads.report(
          context.env.topology().shardOf(heartbeat.led().get(i).id()),
          heartbeat.loads().get(i),
          strained);
    }
    if (heartbeat.pace() != null) {
      speeds.report(sender, heartbeat.pace(), heartbeat.led(), now);
    }
    List<Order> its =
        heartbeat.led().stream()
            .map(shard -> orders.get(shard.id()))
            .filter(Objects::nonNull)
            .toList();
    tell(
        sender,
        heartbeat.version(),
        knowsAllOf(sender, heartbeat.run(), now) ? heartbeat.run() : 0,
        its,
        builds.receive(sender, heartbeat.build()));
  }

  /**
   * A newcomer that can't lead yet would only take shards from nodes that can, and they would
   * gather on the rest. So it waits, unless a missing copy may need it.
   */
  private boolean isLeftToTrain(NodeSpec node, @Nullable NodeSpeed pace) {
    return node.state() == State.JOINING
        && !node.router()
        && pace != null
        && pace.training()
        && context.env.topology().shards().stream()
            .allMatch(shard -> shard.nodes().stream().allMatch(census::live));
  }

  /**
   * Whether every shard has reported since that run of the node began. The stored metadata won't
   * do, as it hears of a move or a split only afterwards.
   */
  private boolean knowsAllOf(int node, long run, long now) {
    if (run == 0) {
      return false;
    }
    long since =
        runs.merge(node, new Run(run, now), (known, next) -> known.id() == run ? known : next)
            .heardAt();
    return context.env.topology().shards().stream().allMatch(shard -> census.knows(shard, since));
  }

  private void tell(
      int node, long seen, long vouchedRun, List<Order> its, BuildReport.Reply reply) {
    MapUpdate update = metadata.since(seen);
    if (vouchedRun != 0) {
      update.shards().addAll(context.env.topology().shardsOn(node));
    }
    HeartbeatReply heartbeatReply =
        new HeartbeatReply(
            context.env.node(),
            seen,
            metadata.publishedVersion(),
            vouchedRun,
            update,
            its,
            reply,
            census.stamp());
    context.loop.send(node, heartbeatReply.toFrame());
  }

  /** Answers {@link Request.Cluster}. */
  public Response run(Request.Cluster request) throws Failure {
    if (BUILD_VERBS.contains(request.verb())) {
      return runOnBuilds(request);
    }
    if (Sinks.VERBS.contains(request.verb())) {
      return Sinks.run(context, request);
    }
    if (request.verb().equals("founding")) {
      return Response.ok(Json.write(Backup.Founding.of(context.rows)));
    }
    if (!metadata.nodes().isEmpty() && !listsEveryHolder()) {
      throw new Failure(
          ResultCode.BUSY,
          "the directory has lost its record of a node, and waits to hear of it from another");
    }
    if (request.verb().equals("split") && !metadata.nodes().isEmpty()) {
      split(request.subject());
    } else {
      new Membership(metadata, census, context.env.topology(), redundancy)
          .change(request.verb(), request.subject(), request.body());
    }
    ClusterState state = state();
    plan(state);
    List<Order> underWay = List.copyOf(orders.values());
    return Response.ok(
        Json.write(
            Overview.of(
                state,
                census::leaderOf,
                underWay,
                rebalancer,
                loads.measured(),
                census.ready(),
                census::awaited,
                census::idleMembers)));
  }

  private Response runOnBuilds(Request.Cluster request) throws Failure {
    if (request.verb().equals("announce")) {
      builds.announce(request.body());
    } else if (request.verb().equals("withdraw")) {
      builds.withdraw();
    } else if (request.verb().equals("route")) {
      builds.route(request.subject(), request.body(), mayLead(state()));
    } else if (request.verb().equals("clear-route")) {
      builds.clearRoute(request.subject());
    }
    ClusterState state = state();
    builds.update(mayLead(state));
    boolean alone = metadata.nodes().isEmpty();
    Set<Integer> live = alone ? mayLead(state) : state.live();
    boolean allFound = alone || census.ready() || live.containsAll(mayLead(state));
    return Response.ok(Json.write(builds.view(allFound ? live : null)));
  }

  /** All nodes but those that have not joined, have left, or are dead and have been replaced. */
  private Set<Integer> mayLead(ClusterState state) {
    Set<Integer> nodes = new HashSet<>(Set.of(context.env.node()));
    BitSet holders = state.holders();
    for (NodeSpec node : state.nodes()) {
      boolean replaced = state.dead().contains(node.id()) && !holders.get(node.id());
      if (node.state() != State.JOINING && node.state() != State.REMOVED && !replaced) {
        nodes.add(node.id());
      }
    }
    return nodes;
  }

  /** Orders the shard with this range to be halved, unless it has been. */
  private void split(String range) throws Failure {
    Matcher bounds = RANGE.matcher(range);
    if (!bounds.matches()) {
      throw new Failure(ResultCode.INVALID, "name the shard by its range, as START-END");
    }
    long start = Long.parseLong(bounds.group(1));
    long end = Long.parseLong(bounds.group(2));
    ClusterState state = state();
    ShardSpec shard = state.topology().shardOf((int) start);
    if (shard.id() != start
        || end <= start
        || state.topology().shardOf((int) (end - 1)).end() != end) {
      throw new Failure(ResultCode.NOT_FOUND, "no shard has or had that range");
    }
    Order order = new Order(shard.id(), shard.epoch(), List.of());
    if (shard.end() < end || order.equals(orders.get(shard.id()))) {
      return;
    }
    if (end - start < NARROWEST_TO_SPLIT) {
      throw new Failure(ResultCode.CONFLICT, "that shard is too narrow to be halved");
    }
    if (!state.allows(order)) {
      throw new Failure(
          ResultCode.CONFLICT,
          "that shard's leader or one of its nodes has not reported; try again");
    }
    // Any other order for the shard is planned afresh for the halves.
    orders.put(shard.id(), order);
    int leader = census.leaderOf(shard.id());
    tell(leader, metadata.publishedVersion(), 0, List.of(order), BuildReport.Reply.NOTHING);
  }

  public void tick() {
    long now = context.loop.millis();
    if (now - plannedAt >= PLAN_MILLIS || rebalancer.think()) {
      plannedAt = now;
      stuckOrders.stalled(orders.values(), now).forEach(order -> giveUp(order, now));
      if (context.lastLed.era() > 0 && !metadata.nodes().isEmpty()) {
        metadata.recoverNodes();
      }
      ClusterState state = state();
      builds.update(mayLead(state));
      if (!metadata.nodes().isEmpty() && listsEveryHolder()) {
        plan(state);
        if (census.ready()) {
          speeds
              .review(
                  state, rebalancer.pendingMoves().copysets(), orders.values(), now, context::now)
              .forEach(metadata::put);
        }
        if (loads.review(state, now)) {
          context.rows.put(Weights.KEY, loads.planned());
        }
        silences.record(metadata.nodes());
        removeEmptied(state.topology(), now);
      }
    }
    if (now - calledAt >= Heartbeater.HEARTBEAT_MILLIS) {
      calledAt = now;
      callOnTheSilent();
    }
  }

  private void giveUp(Order order, long now) {
    LOG.warn(
        "{} has got nowhere for {} s, and is given up for now.",
        order,
        StuckOrders.PATIENCE_MILLIS / 1000);
    orders.remove(order.shard());
    ShardSpec shard = context.env.topology().shardOf(order.shard());
    stuckOrders.giveUp(order, newcomersAtFault(order, shard), now);
  }

  /** A move needs all its nodes, so one that is idle clears the others. */
  private List<Integer> newcomersAtFault(Order order, ShardSpec shard) {
    List<Integer> newcomers = Draft.without(order.nodes(), shard.nodes());
    if (census.idleMembers(shard).stream().anyMatch(order.nodes()::contains)) {
      return List.of();
    }
    List<Integer> idle = newcomers.stream().filter(census.idleLearners(shard)::contains).toList();
    return idle.isEmpty() ? newcomers : idle;
  }

  /**
   * A node with an empty disk knows only those that are older than itself, which may all have gone.
   * Founding needs every founder, so it is enough that one of them hears of this cluster.
   */
  private void callOnTheSilent() {
    ClusterMap map = context.env.clusterMap();
    boolean foundersGone = FOUNDERS.stream().allMatch(map::isRemoved);
    for (NodeSpec node : metadata.nodes()) {
      boolean wanted =
          node.state() != State.REMOVED || (foundersGone && node.id() == FOUNDERS.getFirst());
      if (wanted && census.unheardFor(node.id()) >= MISSED_MILLIS) {
        context.loop.send(node.id(), map.introducingWithRouters(node.id()).toFrame());
      }
    }
  }

  /** It may not after lost commits, after disks were put back, or if it has been deposed. */
  private boolean listsEveryHolder() {
    int listed = metadata.nodes().size();
    return context.env.topology().shards().stream()
        .allMatch(shard -> Collections.max(shard.nodes()) < listed);
  }

  private ClusterState state() {
    probations.review(metadata.nodes());
    ClusterState state = survey();
    return rebuildDelays.review(state) ? survey() : state;
  }

  private ClusterState survey() {
    Set<Integer> live = new HashSet<>();
    Set<Integer> dead = new HashSet<>();
    for (NodeSpec node : metadata.nodes()) {
      if (census.dead(node.id())) {
        dead.add(node.id());
      } else if (census.live(node.id())) {
        live.add(node.id());
      }
    }
    Set<Integer> passedOver = probations.current();
    passedOver.addAll(stuckOrders.passedOver());
    Topology topology = context.env.topology();
    return new ClusterState(
        topology,
        List.copyOf(metadata.nodes()),
        live,
        dead,
        census.led(),
        loads.planned(),
        census.cutOff(),
        stuckOrders.givenUp(),
        passedOver,
        redundancy.copies(),
        context.rows.writes(Format.V7));
  }

  private void plan(ClusterState state) {
    if (!state.topology().equals(recorded)) {
      recorded = state.topology();
      recorded.shards().forEach(metadata::offer);
    }
    if (!census.ready()) {
      return;
    }
    orders.values().removeIf(order -> !state.allows(order));
    PendingMoves before = rebalancer.pendingMoves();
    for (Order order : rebalancer.next(state, orders)) {
      orders.put(order.shard(), order);
      tell(
          census.leaderOf(order.shard()),
          metadata.publishedVersion(),
          0,
          List.of(order),
          BuildReport.Reply.NOTHING);
    }
    if (!rebalancer.pendingMoves().equals(before)) {
      context.rows.put(PendingMoves.KEY, rebalancer.pendingMoves());
    }
  }

  /**
   * A node goes once every shard has reported, after any order that named the node had lapsed, that
   * it is elsewhere. Otherwise a move to it might have committed unseen.
   */
  private void removeEmptied(Topology topology, long now) {
    orders.values().forEach(order -> order.nodes().forEach(node -> neededAt.put(node, now)));
    // A router's hosts and clients get as long to turn elsewhere.
    metadata.nodes().stream()
        .filter(node -> node.router() && node.state() == State.ACTIVE)
        .forEach(router -> neededAt.put(router.id(), now));
    List<NodeSpec> leaving =
        metadata.nodes().stream().filter(node -> node.state() == State.LEAVING).toList();
    for (NodeSpec node : leaving) {
      long quietFrom = neededAt.getOrDefault(node.id(), census.openedAt()) + LAPSE_MILLIS;
      if (topology.shards().stream().allMatch(shard -> isClear(shard, node.id(), quietFrom))) {
        LOG.info("{} holds no replica, and is removed from the cluster.", node.name());
        metadata.put(node.in(State.REMOVED));
      }
    }
  }

  private boolean isClear(ShardSpec shard, int node, long since) {
    return !shard.nodes().contains(node) && census.knows(shard, since);
  }
}
