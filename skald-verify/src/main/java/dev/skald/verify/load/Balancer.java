package dev.skald.verify.load;

import dev.skald.verify.http.Call;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/** Keeps the main load on the nodes whose health check passes, as a load balancer would. */
final class Balancer {
  private final List<AtomicBoolean> healthy = new CopyOnWriteArrayList<>();

  /** Takes in the next node, which every lane must be able to reach, and checks it from one. */
  void add(Lane lane) {
    int node = healthy.size();
    healthy.add(new AtomicBoolean());
    lane.execute(() -> check(lane, node));
  }

  private void check(Lane lane, int node) {
    lane.send(
        node,
        Call.get("/health").timeout(1000),
        answer -> {
          healthy.get(node).set(answer.status() == 200);
          lane.after(200_000, () -> check(lane, node));
        });
  }

  int nodes() {
    return healthy.size();
  }

  /** Avoids the node until its next good check. */
  void suspect(int node) {
    healthy.get(node).set(false);
  }

  /** A healthy node at random, or any node if none seems to be. */
  int pick(RandomGenerator random) {
    int node = random.nextInt(nodes());
    for (int tries = 8 * nodes(); tries > 0 && !healthy.get(node).get(); tries--) {
      node = random.nextInt(nodes());
    }
    return node;
  }
}
