package dev.skald.core.host;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.Environment;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Storage;
import java.util.HashSet;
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

  /** How long an operator's word also covers replicas yet to be opened, as in a stalled move. */
  private static final long WORD_MILLIS = 60_000;

  private final Environment env;
  private final Loop loop;
  private final Storage storage;
  private final IntPredicate ownsSlot;
  private final Supplier<Topology> saved;
  private final Birth.Nursery nursery;
  private final Newborns newborns;
  private final Map<Integer, ShardSlot> byId = new TreeMap<>();
  private final Set<Integer> dropping = new HashSet<>();
  private final Map<Integer, Long> assumedLostAt = new TreeMap<>();
  private List<ShardSlot> all = List.of();

  /** The shards that were on the disk at the start, and have been neither opened nor dropped. */
  private final Set<Integer> unclaimed;

  private boolean mapTrusted;

  Replicas(
      Environment env,
      Loop loop,
      Storage storage,
      IntPredicate ownsSlot,
      Supplier<Topology> saved,
      Birth.Nursery nursery) {
    this.nursery = nursery;
    this.env = env;
    this.loop = loop;
    this.storage = storage;
    this.ownsSlot = ownsSlot;
    this.saved = saved;
    newborns = new Newborns(env, loop, storage, this);
    unclaimed = new TreeSet<>(storage.found());
  }

  @Nullable ShardSlot get(int shard) {
    return byId.get(shard);
  }

  /** A list that later changes leave as it is. */
  List<ShardSlot> all() {
    return all;
  }

  /** Opens, regroups and drops replicas to match the saved map. */
  void follow() {
    for (ShardSpec spec : saved.get().shards()) {
      if (spec.epoch() != ShardSpec.GUESS
          && ownsSlot.test(spec.slot())
          && !newborns.busy(spec.id())) {
        follow(spec);
      }
    }
  }

  private void follow(ShardSpec spec) {
    ShardSlot slot = byId.get(spec.id());
    if (slot == null) {
      if (spec.isOn(env.node()) && !dropping.contains(spec.id()) && !newborns.expects(spec)) {
        open(spec);
      } else if (!spec.isOn(env.node()) && newborns.ready(spec.id())) {
        drop(spec.id());
      }
    } else if (spec.generation() > slot.spec().generation() && !spec.isOn(env.node())) {
      drop(spec.id());
    } else if (spec.epoch() > slot.spec().epoch()) {
      slot.follow(spec);
    }
  }

  /** The shard's leader wants to copy it here, with a view to a move. */
  void invited(ShardSpec spec) {
    ShardSlot slot = byId.get(spec.id());
    if (slot != null) {
      slot.invited();
    } else if (ownsSlot.test(spec.slot())
        && !newborns.busy(spec.id())
        && !dropping.contains(spec.id())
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
    if (mapTrusted) {
      List.copyOf(unclaimed).forEach(this::dropIfElsewhere);
    }
    for (ShardSlot slot : all) {
      int shard = slot.spec().id();
      if (slot.uninvited() && !env.topology().shardOf(shard).isOn(env.node())) {
        drop(shard);
      }
    }
  }

  private void dropIfElsewhere(int shard) {
    ShardSpec spec = saved.get().shardOf(shard);
    if (spec.id() != shard || spec.epoch() == ShardSpec.GUESS || newborns.busy(shard)) {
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
    ShardSlot slot = new ShardSlot(env, spec, loop, storage, nursery);
    byId.put(spec.id(), slot);
    all = List.copyOf(byId.values());
    assumedLostAt.values().removeIf(at -> loop.millis() - at > WORD_MILLIS);
    assumedLostAt.keySet().forEach(slot::assumeLost);
    slot.open(newborns.opening(spec.id()));
  }

  void assumeLost(int node) {
    assumedLostAt.put(node, loop.millis());
    all.forEach(slot -> slot.assumeLost(node));
  }

  /** A node that speaks was not lost after all. */
  void heard(int node) {
    if (!assumedLostAt.isEmpty()) {
      assumedLostAt.remove(node);
    }
  }

  Newborns newborns() {
    return newborns;
  }

  /** Closes the shard's replica, if any, provided that it has nothing and is not getting it. */
  boolean vacate(int shard) {
    ShardSlot slot = byId.get(shard);
    boolean empty =
        !dropping.contains(shard)
            && storage.openStore(shard, loop).position().index() == 0
            && (slot == null || slot.test(open -> !open.replica().installing()));
    if (empty) {
      close(shard);
    }
    return empty;
  }

  private void close(int shard) {
    ShardSlot slot = byId.remove(shard);
    if (slot != null) {
      all = List.copyOf(byId.values());
      slot.close();
    }
  }

  private void drop(int shard) {
    LOG.info("Shard {} has no replica here any more, so its data is deleted.", shard);
    close(shard);
    newborns.forget(shard);
    unclaimed.remove(shard);
    dropping.add(shard);
    storage.openLog(shard, loop).clear();
    storage.openStore(shard, loop);
    storage.dropStore(
        shard,
        loop,
        () -> {
          dropping.remove(shard);
          follow();
        });
  }
}
