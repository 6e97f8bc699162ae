package dev.skald.core.relay;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.routing.Leaders;
import dev.skald.core.routing.Liveness;
import java.util.List;

/**
 * Has the {@link FailureDetector} ask after a whole zone once a few of its nodes have fallen
 * silent. Otherwise each of hundreds would be found out only by a request that waited for it, and a
 * saga could wait so at every step. Use it on the detector's loop.
 */
final class ZoneProbe {
  private static final int SUSPICIOUS = 3;

  /** Long enough for the detector to begin a probe, which it then sees through. */
  private static final long AWAIT_MILLIS = 240;

  private static final long REST_MILLIS = 10_000;

  private final ClusterMap clusterMap;
  private final Liveness liveness;
  private List<Integer> probed = List.of();
  private long sinceProbeMillis = REST_MILLIS;

  ZoneProbe(ClusterMap clusterMap, Liveness liveness) {
    this.clusterMap = clusterMap;
    this.liveness = liveness;
  }

  /** {@code node} has just been found to be down. */
  void fellSilent(int node) {
    NodeSpec silent = clusterMap.node(node);
    if (sinceProbeMillis < REST_MILLIS || silent == null || silent.zone().isEmpty()) {
      return;
    }
    List<Integer> zone =
        clusterMap.nodes().stream()
            .filter(n -> n.zone().equals(silent.zone()) && n.state() != NodeSpec.State.REMOVED)
            .map(NodeSpec::id)
            .toList();
    if (zone.stream().filter(liveness::isDown).count() >= SUSPICIOUS) {
      probed = zone;
      sinceProbeMillis = 0;
    }
  }

  void tick() {
    if (sinceProbeMillis < AWAIT_MILLIS) {
      probed.forEach(liveness::await);
    }
    sinceProbeMillis += Leaders.TICK_MILLIS;
  }
}
