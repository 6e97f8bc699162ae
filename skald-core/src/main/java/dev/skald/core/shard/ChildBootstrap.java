package dev.skald.core.shard;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.environment.Environment;
import dev.skald.core.port.Log;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Storage;
import dev.skald.core.port.Store;
import dev.skald.core.reconfiguration.SplitChild;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Gives the upper halves of splits, on one loop, their first contents. */
final class ChildBootstrap {
  /**
   * News of a split usually outruns the local replica of the parent. After this long, the child
   * starts empty and asks its peers, though it still takes the parent's copy if that comes first.
   */
  private static final long TIMEOUT_MILLIS = 3000;

  private final Environment env;
  private final Loop loop;
  private final Storage storage;
  private final Replicas replicas;

  /**
   * Its splits are no news. Were they awaited at each start, restarts could stop a half for good.
   */
  private final Topology atStart;

  private final List<SplitChild> children = new ArrayList<>();
  private final Map<Integer, Long> expectedSince = new TreeMap<>();
  private final Set<Integer> adopting = new HashSet<>();

  /** The children whose split the parent's store here has passed, perhaps by a snapshot. */
  private final Set<Integer> passed = new HashSet<>();

  /** Stores that are ready to open, and whether their replicas can have made no promise yet. */
  private final Map<Integer, Boolean> adopted = new HashMap<>();

  ChildBootstrap(Environment env, Loop loop, Storage storage, Replicas replicas, Topology atStart) {
    this.atStart = atStart;
    this.env = env;
    this.loop = loop;
    this.storage = storage;
    this.replicas = replicas;
  }

  /** Makes {@code copy} the child's store, unless that has something already. */
  void take(SplitChild splitChild, Store.@Nullable Export copy) {
    if (!children.contains(splitChild)) {
      children.add(splitChild);
    }
    if (copy == null) {
      return;
    }
    int id = splitChild.child.id();
    if (!copy.position().equals(splitChild.base)
        || splitChild.over(env.clusterMap())
        || adopting.contains(id)
        || adopted.containsKey(id)
        || !replicas.vacate(id)) {
      copy.close();
      return;
    }
    adopting.add(id);
    storage
        .openStore(id, loop)
        .adopt(
            copy,
            taken -> {
              adopting.remove(id);
              Log log = storage.openLog(id, loop);
              adopted.put(id, taken && splitChild.firstRun && log.term() == 0 && !log.rebuilding());
              replicas.follow();
            });
  }

  /** Whether the shard's store is being replaced, so that it must not be opened or dropped. */
  boolean busy(int shard) {
    return adopting.contains(shard);
  }

  /** Whether the shard has been given a store, which no replica has opened. */
  boolean ready(int shard) {
    return adopted.containsKey(shard);
  }

  /** Whether a replica that the map puts here should wait for a copy from its parent. */
  boolean expects(ShardSpec spec) {
    return spec.epoch() > 0
        && !adopted.containsKey(spec.id())
        && !passed.contains(spec.id())
        && atStart.shardOf(spec.id()).id() != spec.id()
        && !storage.found().contains(spec.id())
        && loop.millis() - expectedSince.computeIfAbsent(spec.id(), id -> loop.millis())
            < TIMEOUT_MILLIS;
  }

  void expectNoCopy(int shard) {
    if (passed.add(shard) && expectedSince.containsKey(shard)) {
      replicas.follow();
    }
  }

  /** The replica is being opened. Says whether it is certainly for the first time. */
  boolean opening(int shard) {
    expectedSince.remove(shard);
    return Boolean.TRUE.equals(adopted.remove(shard));
  }

  /** The shard's data is being deleted. */
  void forget(int shard) {
    expectedSince.remove(shard);
    adopted.remove(shard);
  }

  void tick() {
    if (!children.isEmpty()) {
      children.removeIf(this::isOver);
    }
    if (!expectedSince.isEmpty()) {
      List<Integer> overdue =
          expectedSince.keySet().stream()
              .filter(id -> loop.millis() - expectedSince.getOrDefault(id, 0L) >= TIMEOUT_MILLIS)
              .toList();
      if (!overdue.isEmpty()) {
        replicas.follow();
        overdue.forEach(expectedSince::remove);
      }
    }
  }

  private boolean isOver(SplitChild splitChild) {
    ShardSupervisor supervisor = replicas.get(splitChild.child.id());
    if (supervisor != null) {
      supervisor.with(child -> splitChild.reached(child.position()));
    }
    return splitChild.over(env.clusterMap());
  }
}
