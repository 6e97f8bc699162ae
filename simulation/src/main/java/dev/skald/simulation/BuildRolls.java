package dev.skald.simulation;

import dev.skald.api.App;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Node;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Deploys the cluster's build over one that lacks a field, rolls it back and deploys it again, one
 * node at a time, amid the load and the faults.
 */
final class BuildRolls {
  private final Cluster cluster;
  private final App older;

  /** For a cluster in which no time has passed. */
  BuildRolls(Cluster cluster, App older) {
    this.cluster = cluster;
    this.older = older;
    cluster.nodes().forEach(node -> restartOn(older, node));
  }

  /** Gives each roll a third of that time. */
  void begin(long millis) {
    RandomGenerator random = cluster.newRandom();
    long third = millis / 3;
    long from = 0;
    for (App build : List.of(cluster.app(), older, cluster.app())) {
      for (Node node : cluster.nodes()) {
        cluster.time().afterMillis(from + random.nextLong(third), () -> restartOn(build, node));
      }
      from += third;
    }
  }

  /** A node that a fault has stopped stays down, and has the build from its next start. */
  private static void restartOn(App build, Node node) {
    node.install(build);
    if (node.up()) {
      node.crash();
      node.start();
    }
  }
}
