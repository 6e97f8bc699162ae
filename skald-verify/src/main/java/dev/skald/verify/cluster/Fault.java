package dev.skald.verify.cluster;

import dev.skald.verify.http.Call;
import dev.skald.verify.http.Pause;
import java.util.List;
import java.util.Locale;

/** What can befall a local cluster. Each is within what the promises cover. */
public enum Fault {
  /** SIGKILL, and a restart some seconds later. */
  KILL,
  /** SIGKILL, and a restart at once. */
  RESTART,
  /** SIGSTOP, then SIGCONT. */
  PAUSE,
  /** The node and its peers can't hear each other. Clients still reach it. */
  CUT,
  /** The node can't hear its peers. */
  DEAF,
  /** Its peers can't hear the node. */
  MUTE,
  /** The node and one peer can't hear each other, while the third hears both. */
  BRIDGE,
  /** The node comes back with an empty disk. */
  WIPE,
  /** The node comes back with a copy of its disk from some seconds before it died. */
  OLD_DISK,
  /** Every node is killed at once. */
  KILL_ALL,
  /**
   * Two nodes commit while the third is cut off. Then one of them stops, the other comes back
   * empty, and the cut heals. The two that are up must not serve the shorter history.
   */
  SHORT_HISTORY,
  /** The node's zone freezes. An operator has its copies rebuilt, and then one more node dies. */
  ZONE;

  /** For {@link #ZONE}, the nodes must have been dealt into these. */
  public static final List<String> ZONES = List.of("a", "b", "c");

  /** By then the directory, even under a new leader, knows who is silent. */
  private static final double NOTICED_SECONDS = 8;

  private static final double REBUILT_SECONDS = 600;

  /** As on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Whether a majority of each shard's replicas stays in touch throughout. */
  public boolean leavesMajority() {
    return this != KILL_ALL && this != SHORT_HISTORY;
  }

  /** Whether it makes sense on a node with no replicas. */
  public boolean suitsRouters() {
    return this != SHORT_HISTORY && this != ZONE;
  }

  /** Brings the fault about, and returns when it is time to {@link #mend}. */
  public void inflict(LocalCluster cluster, int node, double seconds) {
    Child victim = cluster.node(node);
    int next = (node + 1) % cluster.founders();
    switch (this) {
      case KILL, RESTART -> victim.kill();
      case PAUSE -> victim.pause();
      case CUT -> isolate(cluster, node, true, true);
      case DEAF -> isolate(cluster, node, true, false);
      case MUTE -> isolate(cluster, node, false, true);
      case BRIDGE -> {
        cluster.network().cut(node, next);
        cluster.network().cut(next, node);
      }
      case WIPE -> {
        victim.kill();
        cluster.wipeDisk(node);
      }
      case OLD_DISK -> {
        cluster.saveDisk(node);
        Pause.seconds(seconds);
        victim.kill();
        cluster.restoreDisk(node);
      }
      case KILL_ALL -> cluster.nodes().parallelStream().forEach(Child::kill);
      case SHORT_HISTORY -> {
        isolate(cluster, (node + 2) % cluster.founders(), true, true);
        Pause.seconds(seconds);
        cluster.node(next).kill();
        victim.kill();
        cluster.wipeDisk(node);
        victim.start();
        cluster.network().heal();
        Pause.seconds(seconds);
      }
      case ZONE -> {
        for (int lost = node % ZONES.size(); lost < cluster.size(); lost += ZONES.size()) {
          cluster.node(lost).pause();
        }
        Pause.seconds(NOTICED_SECONDS);
        rebuild(cluster, next);
        Pause.seconds(seconds);
        cluster.node(next).kill();
      }
    }
    Pause.seconds(this == RESTART || this == OLD_DISK || this == KILL_ALL ? 0 : seconds);
  }

  private static void rebuild(LocalCluster cluster, int survivor) {
    cluster.skald("rebuild", List.of());
    Call nodes = Call.get("/v1/admin/nodes");
    if (!Pause.until(
        REBUILT_SECONDS,
        () -> cluster.admin().send(survivor, nodes).json().path("idle").asBoolean(false))) {
      throw new IllegalStateException("The lost zone's copies were not rebuilt");
    }
  }

  private static void isolate(LocalCluster cluster, int node, boolean inward, boolean outward) {
    for (int peer = 0; peer < cluster.size(); peer++) {
      if (inward) {
        cluster.network().cut(peer, node);
      }
      if (outward) {
        cluster.network().cut(node, peer);
      }
    }
  }

  /** Heals the network, and wakes or starts every node. */
  public static void mend(LocalCluster cluster) {
    cluster.network().heal();
    cluster.nodes().forEach(Child::resume);
    cluster.nodes().forEach(Child::start);
  }
}
