package dev.skald.core.host;

import dev.skald.core.cluster.ClusterMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether to listen to a node. One that the map does not name may be left over from before
 * folders were put back by hand, and would overwrite what they have taken since. Until the
 * directory has answered, the map may be old, so the configuration's word counts too. Any thread
 * may use it.
 */
final class PeerFilter {
  private static final Logger LOG = LoggerFactory.getLogger(PeerFilter.class);
  private static final long FIRST_WARNING_MILLIS = 5000;
  private static final long WARNING_MILLIS = 60_000;

  private final ClusterMap clusterMap;
  private final int knownNodes;
  private final BooleanSupplier directoryAnswered;
  private final Map<Integer, Long> warnAt = new ConcurrentHashMap<>();

  /** Until the directory answers, it takes the first {@code knownNodes} for members. */
  PeerFilter(ClusterMap clusterMap, int knownNodes, BooleanSupplier directoryAnswered) {
    this.clusterMap = clusterMap;
    this.knownNodes = knownNodes;
    this.directoryAnswered = directoryAnswered;
  }

  boolean admits(int node) {
    return clusterMap.node(node) != null
        || !clusterMap.topology().shardsOn(node).isEmpty()
        || (node < knownNodes && !directoryAnswered.getAsBoolean());
  }

  /** A frame has been dropped. A node that has just been added is introduced within a second. */
  void turnedAway(int node, long now) {
    if (now < warnAt.computeIfAbsent(node, any -> now + FIRST_WARNING_MILLIS)) {
      return;
    }
    warnAt.put(node, now + WARNING_MILLIS);
    if (directoryAnswered.getAsBoolean()) {
      LOG.warn("n{} is ignored, since the directory does not list it. Stop it.", node + 1);
    } else {
      LOG.warn(
          "n{} is ignored, since no node that this one knows has introduced it. Start any nodes"
              + " that are down. Or, if skald add-node added it, set knownNodes = {} in this node's"
              + " node.toml, and restart this node.",
          node + 1,
          node + 1);
    }
  }
}
