package dev.skald.testkit.cluster;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Suspends one machine at a time with both its clocks, and gives it work as it wakes, before it has
 * heard from a peer. Now and then its process dies with that work on its disk, and starts again.
 */
final class Suspensions {
  private static final long WATCH_MILLIS = 50;

  /** Long enough for a node's health to show that it has lost its shards. */
  private static final long HEALTH_LAG_MILLIS = 2000;

  private final Cluster cluster;
  private final Timeline time;
  private final WrongClocks wrongClocks;
  private final RandomGenerator random;
  private @Nullable Node suspended;

  Suspensions(Cluster cluster, WrongClocks wrongClocks, RandomGenerator random) {
    this.cluster = cluster;
    this.wrongClocks = wrongClocks;
    this.random = random;
    time = cluster.time();
  }

  boolean mayAdd(Node node) {
    return suspended == null
        && node.healthy()
        && node.clockError() == 0
        && wrongClocks.mayAdd(node);
  }

  /** Whether no other fault may stop this node or set its clock for now. */
  boolean spares(Node node) {
    return node.equals(suspended);
  }

  /** {@code work} runs as the machine wakes. */
  void add(Node node, long millis, Runnable work) {
    suspended = node;
    wrongClocks.add(node);
    Network.Trap deafness =
        cluster.network().trap(frame -> frame.to() == node.index() && frame.from() != frame.to());
    long deafMillis = random.nextInt(4) == 0 ? random.nextLong(2000) : random.nextLong(50);
    node.beginSuspension();
    time.afterMillis(
        millis,
        () -> {
          node.wake();
          work.run();
        });
    if (random.nextInt(3) == 0) {
      time.afterMillis(millis + 1 + random.nextLong(deafMillis + 20), () -> restart(node));
    }
    time.afterMillis(millis + deafMillis, deafness::open);
    time.afterMillis(millis + deafMillis + HEALTH_LAG_MILLIS, () -> endOnceSteady(node));
  }

  private void restart(Node node) {
    if (node.up()) {
      node.crash();
      node.start();
    }
  }

  /** Whether a machine is suspended, or has yet to have its clock set. */
  boolean underWay() {
    return suspended != null;
  }

  private void endOnceSteady(Node node) {
    if (node.healthy() || node.removed()) {
      suspended = null;
      wrongClocks.mend(node);
    } else {
      time.afterMillis(WATCH_MILLIS, () -> endOnceSteady(node));
    }
  }
}
