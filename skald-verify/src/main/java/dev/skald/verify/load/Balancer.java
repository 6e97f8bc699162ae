package dev.skald.verify.load;

import dev.skald.verify.http.Call;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;

/**
 * Keeps the main load on the nodes whose health check passes, as a load balancer would, and on
 * routers if any of those does. A host that loses power closes no connection, so the requests that
 * are open at a silent node are given up, and their senders repeat them elsewhere.
 */
final class Balancer {
  private static final long TICK_MICROS = 50_000;
  private static final long LEAST_PERIOD_MICROS = 100_000;

  /** The time between checks grows with the cluster, so that they stay under 500 a second. */
  private static final long PERIOD_MICROS_A_NODE = 2000;

  /** A node is silent once it has answered nothing, not even its check, for this many ticks. */
  private static final int SILENT_TICKS = 10;

  private static final int CHECK_TIMEOUT_MILLIS = 1000;

  private static final class Node {
    volatile boolean healthy;
    volatile boolean behindRouters;
    volatile boolean heard;

    // Only the checking lane uses these.
    boolean beingChecked;
    int silentTicks;
  }

  private final List<Node> nodes = new CopyOnWriteArrayList<>();
  private final IntConsumer abandon;
  private volatile boolean anyInFront;

  /** {@code abandon} gives up the requests that are open at a node. */
  Balancer(IntConsumer abandon) {
    this.abandon = abandon;
  }

  /** Takes in the next node, which every lane must be able to reach, and checks it from one. */
  void add(Lane lane) {
    int node = nodes.size();
    nodes.add(new Node());
    lane.execute(() -> check(lane, node));
    if (node == 0) {
      lane.execute(() -> tick(lane));
    }
  }

  private void check(Lane lane, int index) {
    Node node = nodes.get(index);
    node.beingChecked = true;
    lane.send(
        index,
        Call.get("/health").timeout(CHECK_TIMEOUT_MILLIS),
        answer -> {
          node.healthy = answer.status() == 200;
          node.behindRouters = node.healthy && answer.json().has("behindRouters");
          node.beingChecked = answer.status() <= 0;
          long period = Math.max(LEAST_PERIOD_MICROS, PERIOD_MICROS_A_NODE * nodes());
          lane.after(period, () -> check(lane, index));
        });
  }

  /** Time is counted in ticks, so that a driver that was paused itself blames nobody. */
  private void tick(Lane lane) {
    lane.after(TICK_MICROS, () -> tick(lane));
    anyInFront = nodes.stream().anyMatch(node -> node.healthy && !node.behindRouters);
    for (Node node : nodes) {
      node.silentTicks = node.heard || !node.beingChecked ? 0 : node.silentTicks + 1;
      node.heard = false;
    }
    for (int index = 0; index < nodes(); index++) {
      Node node = nodes.get(index);
      if (node.silentTicks >= SILENT_TICKS
          && nodes.stream()
              .anyMatch(other -> other.healthy && other.silentTicks < SILENT_TICKS / 2)) {
        node.healthy = false;
        node.silentTicks = 0;
        abandon.accept(index);
      }
    }
  }

  int nodes() {
    return nodes.size();
  }

  /** The node has answered some request. */
  void heard(int index) {
    Node node = nodes.get(index);
    if (!node.heard) {
      node.heard = true;
    }
  }

  /** Avoids the node until its next good check. */
  void suspect(int node) {
    nodes.get(node).healthy = false;
  }

  /** A healthy node at random, or any node if none seems to be. */
  int pick(RandomGenerator random) {
    int node = random.nextInt(nodes());
    for (int tries = 8 * nodes(); tries > 0 && !suits(nodes.get(node)); tries--) {
      node = random.nextInt(nodes());
    }
    return node;
  }

  private boolean suits(Node node) {
    return node.healthy && !(node.behindRouters && anyInFront);
  }
}
