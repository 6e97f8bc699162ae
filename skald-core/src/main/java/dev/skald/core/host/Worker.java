package dev.skald.core.host;

import dev.skald.core.cluster.MapUpdate;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.context.Environment;
import dev.skald.core.directory.Directory;
import dev.skald.core.directory.Heartbeater;
import dev.skald.core.directory.Order;
import dev.skald.core.frame.Frames;
import dev.skald.core.health.NodeHealth;
import dev.skald.core.health.ReplicaHealth;
import dev.skald.core.model.Address;
import dev.skald.core.port.Loop;
import dev.skald.core.relay.FrameRouter;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.routing.Gateway;
import dev.skald.core.routing.Leaders;
import dev.skald.core.routing.Liveness;
import dev.skald.core.routing.RequestFrames;
import dev.skald.core.scheduler.Scheduler;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One loop's part of the core: its shards, and its clients' requests. Use it only on that loop. */
public final class Worker {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
  private static final int TICKS_PER_SECOND = 1000 / Leaders.TICK_MILLIS;
  private static final long PARDON_GAP_MILLIS = 600_000;

  private final Environment env;
  private final Loop loop;
  private final int index;
  private final FrameRouter router;
  private final Replicas replicas;
  private final Scheduler scheduler;
  private final NodeHealth health;
  private final Map<Address, Long> pardonedAt = new HashMap<>();

  /** It runs on the first loop, and the directory's frames come there. */
  private final Heartbeater heartbeater;

  private @Nullable Gateway gateway;
  private long ticks;
  private boolean retiring;

  // For other threads, as of the last tick.
  private volatile int leading;
  private volatile Map<Integer, Long> loads = Map.of();

  Worker(
      Environment env,
      Loop loop,
      int index,
      FrameRouter router,
      Replicas replicas,
      NodeHealth health,
      Heartbeater heartbeater) {
    this.heartbeater = heartbeater;
    this.env = env;
    this.loop = loop;
    this.index = index;
    this.router = router;
    this.replicas = replicas;
    scheduler = new Scheduler(loop::nanos);
    this.health = health;
  }

  /** Opens and starts this loop's replicas. Call it before anything else. */
  public void start() {
    replicas.follow();
    if (index == 0) {
      heartbeater.start();
    }
    loop.schedule(Leaders.TICK_MILLIS, this::tick);
  }

  /** Takes a frame. It runs none of the application's code. */
  public void receive(int node, byte[] frame) {
    replicas.heard(node);
    try {
      Input in = new Input(frame);
      Frames.Kind kind = Frames.kind(in);
      int target = in.i32();
      router.received(node, kind);
      switch (kind) {
        case RESPONSE -> gateway().receive(node, in);
        case RELAY -> router.receiveRelayed(node, in);
        case PROBE -> router.receiveProbe(node, Liveness.DIRECT, in);
        case HEARTBEAT, HEARTBEAT_REPLY -> forDirectory(node, kind, in);
        case MAP_UPDATE -> hear(node, MapUpdate.read(in));
        case INVITATION -> {
          MapUpdate update = MapUpdate.read(in);
          if (hear(node, update)) {
            update.shards().forEach(replicas::invited);
          }
        }
        default -> {
          ShardSlot slot = replicas.get(target);
          boolean forAnyReplica = kind == Frames.Kind.REPLICATION || kind == Frames.Kind.ROLL_CALL;
          if (slot == null || (!forAnyReplica && !slot.spec().isOn(env.node()))) {
            turnAway(node, kind, target, in);
          } else {
            slot.heard(node);
            if (kind == Frames.Kind.REPLICATION) {
              heartbeater.heard(node);
            }
            boolean forLeader = kind == Frames.Kind.REQUEST || kind.isRedirected();
            if (forLeader && slot.spec().generation() > 0 && !slot.test(Shard::leads)) {
              // The sender may not know that the leader is a member at all.
              loop.send(node, env.clusterMap().about(target).toFrame());
            }
            slot.with(shard -> shard.receive(node, kind, in));
          }
        }
      }
    } catch (MalformedException malformed) {
      LOG.error("Dropped a frame from node {}: {}", node + 1, malformed.getMessage());
    }
  }

  private void forDirectory(int node, Frames.Kind kind, Input frame) {
    ShardSlot slot = replicas.get(Directory.SHARD);
    if (index != 0) {
      throw new MalformedException("the directory is not in that shard");
    } else if (kind == Frames.Kind.HEARTBEAT_REPLY) {
      heartbeater.receive(node, frame);
    } else if (slot == null || !slot.test(shard -> shard.receiveHeartbeat(node, frame))) {
      heartbeater.redirect(node);
    }
  }

  /** Learns the update. If it is old, corrects the sender and returns false. */
  private boolean hear(int node, MapUpdate update) {
    env.clusterMap().learn(update);
    boolean current = true;
    for (ShardSpec shard : update.shards()) {
      if (env.topology().shardOf(shard.id()).epoch() > shard.epoch()) {
        loop.send(node, env.clusterMap().about(shard.id()).toFrame());
        current = false;
      }
    }
    return current;
  }

  /** Answers a frame for a shard that is not here, with where it is thought to be. */
  private void turnAway(int node, Frames.Kind kind, int shard, Input frame) {
    loop.send(node, env.clusterMap().about(shard).toFrame());
    int leader = env.leaders().of(shard);
    int other = leader == env.node() ? Leaders.NOBODY : leader;
    if (kind == Frames.Kind.REQUEST) {
      RequestFrames.Caller.read(node, frame).notLeader(loop, other, "");
    } else if (kind.isRedirected()) {
      loop.send(node, Frames.redirect(frame.i32(), shard, other));
    }
  }

  /** Takes requests, in order for each object, and answers them all, within 5 s beyond any wait. */
  public void submit(List<Request> requests, Consumer<List<Response>> done) {
    gateway().submit(requests, done);
  }

  /** Made on first use, because only the loop's own thread may draw its random numbers. */
  private Gateway gateway() {
    if (gateway == null) {
      gateway = new Gateway(loop, index, env.clusterMap(), env.leaders());
    }
    return gateway;
  }

  /**
   * Lets out what commits and syncs have made ready, which {@link #work} would do among its turns.
   * Calls to services begin here, so it runs the application's code too.
   */
  public void release() {
    replicas.all().forEach(slot -> slot.with(Shard::release));
  }

  /**
   * Ends a round of the loop: runs turns, proposes batches and sends frames. The application's code
   * runs only in here and in {@link #release}. Returns true if it should be called again without
   * waiting for an event.
   */
  public boolean work() {
    scheduler.beginRound();
    Consumer<Shard> begin = shard -> shard.beginRound(scheduler);
    for (ShardSlot slot : replicas.all()) {
      slot.with(begin);
    }
    boolean more = scheduler.run();
    Predicate<Shard> end = shard -> shard.endRound(scheduler.roundNanos());
    for (ShardSlot slot : replicas.all()) {
      more |= slot.test(end);
    }
    router.flush();
    return more;
  }

  /**
   * The loop's thread was abandoned in the application's code, and this is its successor. Returns
   * what to run on this loop if that code turns out to have been merely slow.
   */
  public Runnable abandonTurn() {
    List<Address> culprits = new ArrayList<>();
    for (ShardSlot slot : replicas.all()) {
      slot.with(shard -> Optional.ofNullable(shard.abandonTurn()).ifPresent(culprits::add));
    }
    return () -> culprits.forEach(this::pardon);
  }

  /** Does as an operator would, but not twice running, since each try costs a thread. */
  private void pardon(Address owner) {
    long now = loop.millis();
    pardonedAt.values().removeIf(at -> now - at > PARDON_GAP_MILLIS);
    if (pardonedAt.putIfAbsent(owner, now) == null) {
      LOG.warn("The code for an instance of {} returned late, and is tried again.", owner.type());
      replicas.all().forEach(slot -> slot.with(shard -> shard.forgetHang(owner)));
      submit(List.of(Request.retry(owner.type(), owner.key())), answers -> {});
    }
  }

  private void tick() {
    loop.schedule(Leaders.TICK_MILLIS, this::tick);
    router.tick();
    gateway().tick();
    if (health.stranded()) {
      gateway().stranded();
    }
    replicas.newborns().tick();
    boolean secondEnds = ++ticks % TICKS_PER_SECOND == 0;
    Willingness willingness = willingness();
    int led = 0;
    List<ReplicaHealth> members = new ArrayList<>();
    Map<Integer, Long> taking = new TreeMap<>();
    for (ShardSlot slot : replicas.all()) {
      slot.tick(willingness);
      led += slot.test(Shard::leads) ? 1 : 0;
      if (slot.spec().isOn(env.node())) {
        members.add(slot.health());
      }
      if (slot.test(Shard::takesOrders)) {
        taking.put(slot.spec().id(), slot.load());
      }
      if (secondEnds) {
        slot.endSecond();
      }
    }
    if (secondEnds) {
      replicas.tidy();
    }
    health.report(index, members, loop.millis(), gateway());
    leading = led;
    loads = taking;
  }

  private Willingness willingness() {
    if (retiring) {
      return Willingness.LEAVING;
    }
    NodeSpec self = env.clusterMap().node(env.node());
    if (health.slow() || (self != null && self.leadsNothing())) {
      env.readiness().startOver();
      return Willingness.RELUCTANT;
    }
    return Willingness.WILLING;
  }

  int leading() {
    return leading;
  }

  /** The load of each shard that it leads and whose group is not about to end, by id. */
  Map<Integer, Long> loads() {
    return loads;
  }

  void carryOut(Order order) {
    ShardSlot slot = replicas.get(order.shard());
    if (slot != null && order.splits()) {
      slot.with(shard -> shard.split(order.epoch()));
    } else if (slot != null) {
      slot.with(shard -> shard.move(order.epoch(), order.nodes()));
    }
  }

  Replicas replicas() {
    return replicas;
  }

  void execute(Runnable task) {
    loop.execute(task);
  }

  void suspect(int node, boolean requestsLost) {
    if (requestsLost) {
      gateway().suspect(node);
    }
    replicas.all().forEach(slot -> slot.with(shard -> shard.replica().suspect(node)));
  }

  void assumeLost(int node) {
    replicas.assumeLost(node);
  }

  void retire() {
    retiring = true;
  }

  List<ShardStatus> status() {
    return replicas.all().stream().map(ShardSlot::status).toList();
  }
}
