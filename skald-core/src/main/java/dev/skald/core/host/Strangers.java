package dev.skald.core.host;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.MapUpdate;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.directory.Directory;
import dev.skald.core.directory.Heartbeater;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether to listen to a node that the map does not name. Its certificate is no proof that
 * it is a member: it may have been added after a copy of the cluster was taken, and that copy put
 * back. Its later epochs and terms would then overwrite what the copy has written since. So it must
 * be introduced by a node that is known, wherever there is one. Any thread may use it.
 */
final class Strangers {
  private static final Logger LOG = LoggerFactory.getLogger(Strangers.class);

  /** Much longer than an election, or than the start of nodes that were started together. */
  private static final long FORSAKEN_MILLIS = 30_000;

  private static final long WARNING_MILLIS = 60_000;

  private final ClusterMap clusterMap;
  private final Heartbeater heartbeater;
  private final boolean hadMap;

  /** The last word of each stranger whose directory can run without any node that is known. */
  private final Map<Integer, MapUpdate> offers = new ConcurrentHashMap<>();

  private final Map<Integer, Long> warnAt = new ConcurrentHashMap<>();

  Strangers(ClusterMap clusterMap, Heartbeater heartbeater, boolean hadMap) {
    this.clusterMap = clusterMap;
    this.heartbeater = heartbeater;
    this.hadMap = hadMap;
  }

  /** Whether the node's frames are taken. An empty disk has no history of its own to go by. */
  boolean admits(int node) {
    return knows(node) || !(hadMap || heartbeater.everAnswered());
  }

  /** Keeps what a node that is not admitted says of the directory, in case nobody else can. */
  void note(int node, MapUpdate update) {
    for (ShardSpec shard : update.shards()) {
      long unknown = shard.nodes().stream().filter(holder -> !knows(holder)).count();
      if (shard.id() == Directory.SHARD && 2 * unknown > shard.nodes().size()) {
        offers.put(node, update);
      }
    }
  }

  /**
   * A frame has been dropped. All the nodes that this one knows may have gone while it was down.
   */
  void turnedAway(int node, long now) {
    MapUpdate offer = heartbeater.unansweredMillis() < FORSAKEN_MILLIS ? null : offers.remove(node);
    if (offer != null) {
      LOG.warn("The directory is silent, so node {} is believed about where it is.", node + 1);
      clusterMap.learn(offer);
    } else if (now >= warnAt.computeIfAbsent(node, any -> now + FORSAKEN_MILLIS / 6)) {
      warnAt.put(node, now + WARNING_MILLIS);
      LOG.warn(
          "Node {} is ignored, since no node that this one knows has introduced it. If it was added"
              + " after a copy that has been put back, stop it and delete its folder.",
          node + 1);
    }
  }

  private boolean knows(int node) {
    return clusterMap.node(node) != null || !clusterMap.topology().shardsOn(node).isEmpty();
  }
}
