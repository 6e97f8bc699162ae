package dev.skald.core.shard;

import static java.util.Objects.requireNonNull;

import dev.skald.core.call.AnswersOwed;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.directory.Directory;
import dev.skald.core.directory.Leadership;
import dev.skald.core.directory.Order;
import dev.skald.core.environment.Environment;
import dev.skald.core.frame.Frames;
import dev.skald.core.health.ReplicaHealth;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Storage;
import dev.skald.core.port.Store;
import dev.skald.core.reconfiguration.SplitChild;
import dev.skald.core.routing.Leaders;
import dev.skald.core.routing.RequestFrames;
import dev.skald.core.scheduler.LoadMeter;
import dev.skald.core.scheduler.Scheduler;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives the replicas on one loop their frames, their rounds and their ticks. Use it only there. */
public final class ShardRunner {
  private static final int TICKS_PER_SECOND = 1000 / Leaders.TICK_MILLIS;

  private final Environment env;
  private final Loop loop;
  private final Replicas replicas;
  private final Scheduler scheduler;
  private final LoadMeter meter;
  private long ticks;
  private long tickedAt;
  private long uncongestedAt;
  private long secondBeganAt;

  // For other threads, as of the last tick.
  private volatile int leading;
  private volatile long turns;
  private volatile long codeNanos;
  private volatile boolean handedOver;
  private volatile Map<Integer, Leadership> leaderships = Map.of();

  /** It runs the shards that the {@code saved} map puts on this node, in a slot that it owns. */
  public ShardRunner(
      Environment env,
      Loop loop,
      Storage storage,
      IntPredicate ownsSlot,
      Supplier<Topology> saved,
      SplitChild.Receiver childReceiver) {
    this.env = env;
    this.loop = loop;
    secondBeganAt = tickedAt = loop.millis();
    meter = env.load().newMeter();
    replicas = new Replicas(env, loop, storage, ownsSlot, saved, childReceiver);
    scheduler = new Scheduler(loop::nanos, () -> env.clusterMap().presentNodes() - 1);
  }

  /** Opens, regroups and drops replicas to match the saved map. */
  public void followMap() {
    replicas.follow();
  }

  /** The directory has brought the map up to date, so data that it does not claim can go. */
  public void trustMap() {
    replicas.trustMap();
  }

  /** The shard's leader wants to copy it here, with a view to a move. */
  public void addLearner(ShardSpec shard) {
    replicas.invited(shard);
  }

  /** Takes the upper half of a split, with a copy of its parent's store if one could be made. */
  public void adopt(SplitChild child, Store.@Nullable Export copy) {
    replicas.childBootstrap().take(child, copy);
  }

  /** The upper half of a split need not wait for a copy of its parent's store. */
  public void expectNoCopy(int child) {
    replicas.childBootstrap().expectNoCopy(child);
  }

  /** Founds the replicas that have nothing, and says whether that is durable yet. */
  public boolean found() {
    boolean durable = true;
    for (ShardSupervisor supervisor : replicas.all()) {
      durable &= supervisor.found();
    }
    return durable;
  }

  /** Some frame has come from {@code node}. */
  public void heard(int node) {
    replicas.heard(node);
  }

  /** Takes a frame for the shard {@code target}, and returns whether a replica here took it. */
  public boolean receive(int node, Frames.Kind kind, int target, Input frame) {
    ShardSupervisor supervisor = replicas.get(target);
    boolean forAnyReplica =
        kind == Frames.Kind.REPLICATION
            || kind == Frames.Kind.MOVE_POLL
            || kind == Frames.Kind.SUSPECTS
            || kind == Frames.Kind.LATE_ANSWER;
    if (supervisor == null
        || supervisor.uninvited()
        || (!forAnyReplica && !supervisor.spec().isOn(env.node()))) {
      turnAway(node, kind, target, frame);
      return false;
    }
    supervisor.heard(node);
    boolean forLeader = kind == Frames.Kind.REQUEST || kind.isRedirected();
    if (forLeader && supervisor.spec().generation() > 0 && !supervisor.test(Shard::leads)) {
      // The sender may not know that the leader is a member at all.
      loop.send(node, env.clusterMap().about(target).toFrame());
    }
    supervisor.with(shard -> shard.receive(node, kind, frame));
    return true;
  }

  /** Gives the directory a node's heartbeat, and returns false if it does not run here. */
  public boolean receiveHeartbeat(int node, Input frame) {
    ShardSupervisor supervisor = replicas.get(Directory.SHARD);
    return supervisor != null && supervisor.test(shard -> shard.receiveHeartbeat(node, frame));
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
    } else if (kind == Frames.Kind.REDIRECT) {
      // The node's leases go on reporting in the name of a replica that has left.
      env.leaders().doubt(frame.i32(), node, frame.varint() - 1);
    }
  }

  /** Lets out what commits and syncs have made ready. */
  public void sendOutputs() {
    forEach(Shard::sendOutputs);
  }

  /** Runs turns and proposes batches. Returns whether there is more to do at once. */
  public boolean work() {
    for (int i = 0; i < replicas.owed.size(); i++) {
      replicas.owed.get(i).send();
    }
    scheduler.beginRound();
    Consumer<Shard> begin = shard -> shard.beginRound(scheduler);
    for (ShardSupervisor supervisor : replicas.all()) {
      supervisor.with(begin);
    }
    boolean more = scheduler.run();
    Predicate<Shard> end = shard -> shard.endRound(scheduler.roundNanos());
    for (ShardSupervisor supervisor : replicas.all()) {
      more |= supervisor.test(end);
    }
    return more;
  }

  /** Starts over in any shard whose code the loop's thread was abandoned in, and says whose. */
  public List<Address> abandonTurn() {
    List<Address> culprits = new ArrayList<>();
    forEach(shard -> Optional.ofNullable(shard.abandonTurn()).ifPresent(culprits::add));
    return culprits;
  }

  /** Later leaders here will not quarantine {@code owner} for a hang that is over. */
  public void forgetHang(Address owner) {
    forEach(shard -> shard.forgetHang(owner));
  }

  /** Returns the health of each voting replica. */
  public List<ReplicaHealth> tick(Willingness willingness) {
    LoopLoad loopLoad = measureBurden();
    replicas.childBootstrap().tick();
    replicas.leaderStarts.tick();
    replicas.owed.forEach(AnswersOwed::tick);
    replicas.owed.removeIf(AnswersOwed::isSettled);
    boolean secondEnds = ++ticks % TICKS_PER_SECOND == 0;
    int led = 0;
    long ran = turns;
    long inCode = codeNanos;
    List<ReplicaHealth> members = new ArrayList<>();
    Map<Integer, Leadership> taking = new TreeMap<>();
    for (ShardSupervisor supervisor : replicas.all()) {
      supervisor.tick(willingness, loopLoad);
      ran += supervisor.takeWork();
      inCode += supervisor.takeCodeNanos();
      led += supervisor.test(Shard::leads) ? 1 : 0;
      if (supervisor.spec().isOn(env.node())) {
        members.add(supervisor.health());
      }
      Leadership leadership = supervisor.leadership(loopLoad);
      if (leadership != null) {
        taking.put(supervisor.spec().id(), leadership);
      }
      if (secondEnds) {
        supervisor.endSecond(loop.millis() - secondBeganAt);
      }
    }
    if (secondEnds) {
      replicas.tidy();
      secondBeganAt = loop.millis();
    }
    env.shares().addLeaders(led - leading);
    leading = led;
    handedOver = led == 0 && replicas.owed.isEmpty();
    leaderships = taking;
    turns = ran;
    codeNanos = inCode;
    return members;
  }

  /** The turns that its shards have run, and the sagas that they have started. Any thread. */
  public long turns() {
    return turns;
  }

  /** How long the application's code has run on this loop. Any thread may ask. */
  public long codeNanos() {
    return codeNanos;
  }

  private LoopLoad measureBurden() {
    long now = loop.millis();
    long wait = now - tickedAt - Leaders.TICK_MILLIS;
    tickedAt = now;
    long syncWait = 0;
    long turns = 0;
    for (ShardSupervisor supervisor : replicas.all()) {
      wait = Math.max(wait, supervisor.queueDelayMillis());
      turns += supervisor.turnsLed();
      syncWait = Math.max(syncWait, supervisor.syncDelayMillis());
    }
    meter.observeDisk(Leaders.TICK_MILLIS, syncWait);
    meter.observe(loop.nanos(), loop.busyNanos() - scheduler.bulkNanos(), wait);
    uncongestedAt = meter.load().congested() ? uncongestedAt : now;
    return new LoopLoad(meter.load(), turns, now - uncongestedAt);
  }

  /** How many shards it leads. Any thread may ask. */
  public int leading() {
    return leading;
  }

  /** Whether it leads nothing, and has passed on its calls' last answers. Any thread may ask. */
  public boolean handedOver() {
    return handedOver;
  }

  /** Each shard that it leads and that is not about to regroup, by id. Any thread may ask. */
  public Map<Integer, Leadership> leaderships() {
    return leaderships;
  }

  /** Acts on the directory's order, if it leads that shard. */
  public void carryOut(Order order) {
    ShardSupervisor supervisor = replicas.get(order.shard());
    if (supervisor != null && order.splits()) {
      supervisor.with(shard -> shard.split(order.epoch()));
    } else if (supervisor != null) {
      supervisor.with(shard -> shard.move(order.epoch(), order.nodes()));
    }
  }

  /** A connection to {@code node} broke or was refused. */
  public void suspect(int node) {
    forEach(shard -> shard.replica().suspect(node));
  }

  /** An operator's word that {@code node} will never return. */
  public void assumeLost(int node) {
    replicas.assumeLost(node);
  }

  /** Runs {@code action} if the shard's replica keeps that cut, and says whether it does. */
  public boolean withCut(int shard, long number, Consumer<RetainedCut> action) {
    ShardSupervisor supervisor = replicas.get(shard);
    boolean kept =
        supervisor != null
            && supervisor.test(replica -> replica.retainedCuts().find(number) != null);
    if (supervisor != null && kept) {
      supervisor.with(
          replica -> action.accept(requireNonNull(replica.retainedCuts().find(number))));
    }
    return kept;
  }

  public List<ShardStatus> status() {
    return replicas.all().stream().map(ShardSupervisor::status).toList();
  }

  private void forEach(Consumer<Shard> action) {
    for (ShardSupervisor supervisor : replicas.all()) {
      supervisor.with(action);
    }
  }
}
