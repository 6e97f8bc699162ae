package dev.skald.verify.load;

import dev.skald.verify.http.Call;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.random.RandomGenerator;

/** Keeps the main load on the nodes whose health check passes, as a load balancer would. */
final class Balancer {
  private final AtomicIntegerArray healthy;

  Balancer(int nodes) {
    healthy = new AtomicIntegerArray(nodes);
  }

  void watch(Lane lane) {
    for (int node = 0; node < healthy.length(); node++) {
      check(lane, node);
    }
  }

  private void check(Lane lane, int node) {
    lane.send(
        node,
        Call.get("/health").timeout(1000),
        answer -> {
          healthy.set(node, answer.status() == 200 ? 1 : 0);
          lane.after(200_000, () -> check(lane, node));
        });
  }

  /** Avoids the node until its next good check. */
  void suspect(int node) {
    healthy.set(node, 0);
  }

  /** A healthy node at random, or any node if none seems to be. */
  int pick(RandomGenerator random) {
    int node = random.nextInt(healthy.length());
    for (int tries = 8 * healthy.length(); tries > 0 && healthy.get(node) == 0; tries--) {
      node = random.nextInt(healthy.length());
    }
    return node;
  }
}
