package dev.skald.node;

import dev.skald.model.json.Json;
import dev.skald.node.peer.PeerQueries;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;

/**
 * Tells a router that has just started whether others serve a load that would swamp cold code. It
 * has no replica whose log would show that.
 */
record BusyRouters(Node node) {
  private static final int MOST_ASKED = 3;
  private static final Duration SAMPLE = Duration.ofMillis(250);

  /** Cold code copes with fewer requests than this in a sample. */
  private static final int BUSY_REQUESTS = 50;

  /** False on a node that is no router. It blocks while it asks. */
  boolean any() {
    List<Integer> others = new ArrayList<>(node.host.clusterMap().routers());
    others.remove(Integer.valueOf(node.config.node()));
    Collections.shuffle(others);
    return node.config.router() && others.stream().limit(MOST_ASKED).anyMatch(this::isBusy);
  }

  private boolean isBusy(int router) {
    OptionalLong before = requestsServedBy(router);
    if (before.isEmpty()) {
      return false;
    }
    Node.await(SAMPLE, () -> false);
    return requestsServedBy(router).orElse(0) - before.getAsLong() >= BUSY_REQUESTS;
  }

  /** Empty unless it is healthy, or routers that start together would wait for each other. */
  private OptionalLong requestsServedBy(int router) {
    return node.peerQueries.ask(router, PeerQueries.VIEW).join().stream()
        .map(Json::tree)
        .filter(view -> view.path("healthy").asBoolean(false))
        .mapToLong(view -> view.at("/stats/requests").asLong(0))
        .findFirst();
  }
}
