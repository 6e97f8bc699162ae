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

  private static final long FIRST_WARNING_MILLIS = 5000;
  private static final long WARNING_MILLIS = 60_000;

  /** More of the directory's answers than can have been on their way when a node was added. */
  private static final int DISOWNING_ANSWERS = 10;

  private final ClusterMap clusterMap;
  private final Heartbeater heartbeater;
  private final boolean hadMap;

  /** Each stranger's last word on where the directory is. */
  private final Map<Integer, MapUpdate> offers = new ConcurrentHashMap<>();

  /** How often the directory had answered when each stranger first called. */
  private final Map<Integer, Long> answersBefore = new ConcurrentHashMap<>();

  private final Map<Integer, Long> warnAt = new ConcurrentHashMap<>();

  /** By {@link Heartbeater#unansweredMillis}, to which a pause of this process adds nothing. */
  private volatile long peerHeardAt;

  Strangers(ClusterMap clusterMap, Heartbeater heartbeater, boolean hadMap) {
    this.clusterMap = clusterMap;
    this.heartbeater = heartbeater;
    this.hadMap = hadMap;
  }

  /** Whether the node's frames are taken. An empty disk has no history of its own to go by. */
  boolean admits(int node) {
    return knows(node) || !(hadMap || heartbeater.answers() > 0);
  }

  /** Another node's frame has been taken. */
  void heardFromPeer() {
    long now = heartbeater.unansweredMillis();
    if (peerHeardAt != now) { // All loops come here for every frame, and seldom need to write.
      peerHeardAt = now;
    }
  }

  /** Keeps what a node that is not admitted says of the directory, in case nobody else can. */
  void note(int node, MapUpdate update) {
    if (update.shards().stream().anyMatch(shard -> shard.id() == Directory.SHARD)) {
      offers.put(node, update);
    }
  }

  /** A frame has been dropped. The nodes that could introduce its sender may all be gone. */
  void turnedAway(int node, long now) {
    long answers = heartbeater.answers();
    boolean disowned =
        answers - answersBefore.computeIfAbsent(node, any -> answers) >= DISOWNING_ANSWERS;
    MapUpdate offer = offers.get(node);
    if (!disowned && offer != null && nobodyElseCanTell(offer) && offers.remove(node, offer)) {
      LOG.warn("The directory is silent, so node {} is believed about where it is.", node + 1);
      clusterMap.learn(offer);
    } else if (now >= warnAt.computeIfAbsent(node, any -> now + FIRST_WARNING_MILLIS)) {
      warnAt.put(node, now + WARNING_MILLIS);
      LOG.warn(
          disowned
              ? "Node {} is ignored, since the directory does not list it. If it was added after a"
                  + " copy of the whole cluster that has been put back, stop it."
              : "Node {} is ignored for now, since no node that this one knows has introduced it."
                  + " Start any nodes that are down. Keep its folder, which may have the latest data.",
          node + 1);
    }
  }

  /** This node has long been alone, or the directory may be running without any that it knows. */
  private boolean nobodyElseCanTell(MapUpdate offer) {
    long silence = heartbeater.unansweredMillis();
    return silence - peerHeardAt >= FORSAKEN_MILLIS
        || (silence >= FORSAKEN_MILLIS && offer.shards().stream().anyMatch(this::mostlyUnknown));
  }

  private boolean mostlyUnknown(ShardSpec shard) {
    return 2 * shard.nodes().stream().filter(node -> !knows(node)).count() > shard.nodes().size();
  }

  private boolean knows(int node) {
    return clusterMap.node(node) != null || !clusterMap.topology().shardsOn(node).isEmpty();
  }
}
