package dev.skald.core.shard;

import dev.skald.core.call.AnswersOwed;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.environment.Environment;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Storage;
import dev.skald.core.reconfiguration.SplitChild;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas on one loop, which it opens and drops as the node's saved map changes. */
final class Replicas {
  private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);

  /** How long {@link #assumeLost} also applies to replicas that open or regroup later. */
  private static final long ASSUMED_LOST_MILLIS = 60_000;

  private final Environment env;
  private final Loop loop;
  private final Storage storage;
  private final IntPredicate ownsSlot;
  private final Supplier<Topology> saved;
  private final SplitChild.Receiver childReceiver;
  final LeaderStarts leaderStarts;

  /** What former leaders still owe their successors, though their replicas may have gone. */
  final List<AnswersOwed> owed = new ArrayList<>();

  private final ChildBootstrap childBootstrap;
  private final Map<Integer, ShardSupervisor> byId = new TreeMap<>();
  private final Map<Integer, Deletion> dropping = new TreeMap<>();
  private final Map<Integer, Long> assumedLostAt = new TreeMap<>();
  private List<ShardSupervisor> all = List.of();

  /** The shards that were on the disk at the start, and have been neither opened nor dropped. */
  private final Set<Integer> unclaimed;

  private boolean mapTrusted;

  Replicas(
      Environment env,
      Loop loop,
      Storage storage,
      IntPredicate ownsSlot,
      Supplier<Topology> saved,
      SplitChild.Receiver childReceiver) {
    this.childReceiver = childReceiver;
    this.env = env;
    this.loop = loop;
    this.storage = storage;
    this.ownsSlot = ownsSlot;
    this.saved = saved;
    leaderStarts = new LeaderStarts(loop::nanos);
    childBootstrap = new ChildBootstrap(env, loop, storage, this, saved.get());
    unclaimed = new TreeSet<>(storage.found());
  }

  @Nullable ShardSupervisor get(int shard) {
    return byId.get(shard);
  }

  /** A list that later changes leave as it is. */
  List<ShardSupervisor> all() {
    return all;
  }

  /** Opens, regroups and drops replicas to match the saved map. */
  void follow() {
    for (ShardSpec spec : saved.get().shards()) {
      if (spec.epoch() != ShardSpec.GUESS
          && ownsSlot.test(spec.slot())
          && !childBootstrap.busy(spec.id())) {
        follow(spec);
      }
    }
  }

  private void follow(ShardSpec spec) {
    ShardSupervisor supervisor = byId.get(spec.id());
    if (supervisor == null) {
      if (spec.isOn(env.node())
          && !dropping.containsKey(spec.id())
          && !childBootstrap.expects(spec)) {
        open(spec);
      } else if (!spec.isOn(env.node()) && childBootstrap.ready(spec.id())) {
        drop(spec.id());
      }
    } else if (spec.generation() > supervisor.spec().generation() && !spec.isOn(env.node())) {
      drop(spec.id());
    } else if (spec.epoch() > supervisor.spec().epoch()) {
      supervisor.follow(spec);
      repeatAssumedLost(supervisor);
    }
  }

  /** The shard's leader wants to copy it here, with a view to a move. */
  void invited(ShardSpec spec) {
    ShardSupervisor supervisor = byId.get(spec.id());
    if (supervisor != null) {
      supervisor.invited();
    } else if (ownsSlot.test(spec.slot())
        && !childBootstrap.busy(spec.id())
        && !dropping.containsKey(spec.id())
        && !env.topology().shardOf(spec.id()).isOn(env.node())
        && !saved.get().shardOf(spec.id()).isOn(env.node())) {
      if (storage.openLog(spec.id(), loop).lastIndex() > 0
          || storage.openStore(spec.id(), loop).position().index() > 0) {
        // It is left from an earlier group. The leader will ask again.
        drop(spec.id());
      } else {
        open(spec);
      }
    }
  }

  /** The directory has brought the map up to date, so data that it does not claim can go. */
  void trustMap() {
    mapTrusted = true;
  }

  /** Drops the copies for moves that were given up, or that ended while the node was down. */
  void tidy() {
    List.copyOf(dropping.values()).forEach(Deletion::advance);
    if (mapTrusted) {
      List.copyOf(unclaimed).forEach(this::dropIfElsewhere);
    }
    for (ShardSupervisor supervisor : all) {
      if (supervisor.uninvited()) {
        drop(supervisor.spec().id());
      }
    }
  }

  private void dropIfElsewhere(int shard) {
    ShardSpec spec = saved.get().shardOf(shard);
    if (spec.id() != shard || spec.epoch() == ShardSpec.GUESS || childBootstrap.busy(shard)) {
      return;
    }
    if (!ownsSlot.test(spec.slot())) {
      unclaimed.remove(shard);
    } else if (!spec.isOn(env.node()) && !env.topology().shardOf(shard).isOn(env.node())) {
      drop(shard);
    }
  }

  private void open(ShardSpec spec) {
    unclaimed.remove(spec.id());
    ShardSupervisor supervisor =
        new ShardSupervisor(env, spec, loop, storage, childReceiver, leaderStarts, owed::add);
    byId.put(spec.id(), supervisor);
    all = List.copyOf(byId.values());
    repeatAssumedLost(supervisor);
    supervisor.open(childBootstrap.opening(spec.id()));
  }

  private void repeatAssumedLost(ShardSupervisor supervisor) {
    assumedLostAt.values().removeIf(at -> loop.millis() - at > ASSUMED_LOST_MILLIS);
    assumedLostAt.keySet().forEach(supervisor::assumeLost);
  }

  void assumeLost(int node) {
    assumedLostAt.put(node, loop.millis());
    all.forEach(supervisor -> supervisor.assumeLost(node));
  }

  /** A node that speaks was not lost after all. */
  void heard(int node) {
    if (!assumedLostAt.isEmpty()) {
      assumedLostAt.remove(node);
    }
  }

  ChildBootstrap childBootstrap() {
    return childBootstrap;
  }

  /** Closes the shard's replica, if any, provided that it has nothing and is not getting it. */
  boolean vacate(int shard) {
    ShardSupervisor supervisor = byId.get(shard);
    boolean empty =
        !dropping.containsKey(shard)
            && storage.openStore(shard, loop).position().index() == 0
            && (supervisor == null || supervisor.test(open -> !open.replica().installing()));
    if (empty) {
      close(shard);
    }
    return empty;
  }

  private void close(int shard) {
    ShardSupervisor supervisor = byId.remove(shard);
    if (supervisor != null) {
      all = List.copyOf(byId.values());
      supervisor.close();
    }
  }

  private void drop(int shard) {
    ShardSupervisor supervisor = byId.get(shard);
    if (supervisor != null && supervisor.halted()) {
      return; // Its files may be the only true ones, so they stay until the node restarts.
    }
    LOG.info("Shard {} has no replica here any more, so its data is deleted.", shard);
    close(shard);
    childBootstrap.forget(shard);
    unclaimed.remove(shard);
    if (!dropping.containsKey(shard)) {
      Deletion deletion = new Deletion(shard, loop, storage, () -> deleted(shard));
      dropping.put(shard, deletion);
      deletion.begin();
    }
  }

  private void deleted(int shard) {
    dropping.remove(shard);
    follow();
  }
}
