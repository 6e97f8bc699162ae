package dev.skald.testkit.cluster;

import dev.skald.core.cluster.ShardSpec;
import java.util.List;
import java.util.random.RandomGenerator;

/** {@link Fault#SLOW_TRIO}: a shard's nodes run for only a part of each tenth of a second. */
final class SlowTrio {
  /** A directory needs 3.5 s to find its nodes, and as long to judge them. */
  private static final long PATIENCE_MILLIS = 9000;

  private final Cluster cluster;
  private final Repairs repairs;
  private final Runnable load;
  private final List<Node> nodes;
  private final long lastsMillis;
  private boolean over;

  SlowTrio(Cluster cluster, Repairs repairs, RandomGenerator random, Runnable load) {
    this.cluster = cluster;
    this.repairs = repairs;
    this.load = load;
    List<ShardSpec> shards = cluster.topology().shards();
    nodes = shards.get(random.nextInt(shards.size())).nodes().stream().map(cluster::node).toList();
    lastsMillis = random.nextLong(PATIENCE_MILLIS, 2 * PATIENCE_MILLIS);
  }

  /** Lets time pass until one of them rests. */
  void begin() {
    repairs.after(lastsMillis, () -> over = true);
    stutter();
    cluster
        .time()
        .runUntil(
            () -> nodes.stream().anyMatch(node -> node.up() && node.host().resting()),
            PATIENCE_MILLIS);
  }

  private void stutter() {
    if (!over) {
      load.run();
      for (Node node : nodes) {
        node.pause();
        repairs.after(70, node::resume);
      }
      cluster.time().afterMillis(100, this::stutter);
    }
  }
}
