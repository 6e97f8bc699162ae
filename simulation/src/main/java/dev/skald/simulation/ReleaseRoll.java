package dev.skald.simulation;

import dev.skald.model.wire.Fields;
import dev.skald.model.wire.Format;
import dev.skald.simulation.check.Invariant;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Node;
import java.util.random.RandomGenerator;

/**
 * Begins a cluster in the last release's format, and upgrades its nodes one by one amid the load
 * and the faults. Every node runs this release's code, so it is the agreement and the gates that
 * are tested, and the work that was begun in the older format.
 */
final class ReleaseRoll {
  /** The share of rolls that never reach their last node. */
  private static final double UNFINISHED = 0.25;

  private final Cluster cluster;
  private final long fieldsBefore = Fields.writtenByThisThread();
  private int oldNodes;

  /** For a cluster in which no time has passed. */
  ReleaseRoll(Cluster cluster) {
    this.cluster = cluster;
    oldNodes = cluster.nodes().size();
    cluster.nodes().forEach(node -> restartOn(Format.oldestWritten(), node));
  }

  /**
   * Spreads the upgrades over that time.
   *
   * @param allCount whether no node is removed or rebuilt elsewhere, so each holds the format back
   */
  void begin(long millis, boolean allCount) {
    RandomGenerator random = cluster.newRandom();
    int spared = random.nextDouble() < UNFINISHED ? random.nextInt(oldNodes) : -1;
    for (Node node : cluster.nodes()) {
      if (node.index() != spared) {
        cluster.time().afterMillis(random.nextLong(millis), () -> upgrade(node, allCount));
      }
    }
    cluster.time().afterMillis(millis, () -> check(allCount));
  }

  private void upgrade(Node node, boolean allCount) {
    check(allCount);
    oldNodes--;
    restartOn(Format.newest(), node);
  }

  /** A node that a fault has stopped stays down, and has the release from its next start. */
  static void restartOn(int format, Node node) {
    node.knowFormat(format);
    if (node.up()) {
      node.crash();
      node.start();
    }
  }

  private void check(boolean allCount) {
    if (allCount && oldNodes > 0) {
      Invariant.FORMATS_ARE_AGREED.require(
          cluster.nodes().stream().noneMatch(Node::writesNewestFormat),
          () -> "The cluster has moved to the new format beside an old node");
      Invariant.FORMATS_ARE_AGREED.requireEqual(
          "The number of fields written beside an old node",
          Fields.writtenByThisThread() - fieldsBefore,
          0L);
    }
  }
}
