package dev.skald.node;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.model.json.Json;
import dev.skald.node.peer.PeerQueries;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;

/**
 * Tells a router that has just started, or a host that has just joined, whether others serve a load
 * that would swamp cold code. It has no replica whose log would show that.
 */
record BusyPeers(Node node) {
  private static final int MOST_ASKED = 3;
  private static final Duration SAMPLE = Duration.ofMillis(250);

  /** Cold code copes with fewer requests than this in a sample. */
  private static final int BUSY_REQUESTS = 50;

  /** False on a node that has replicas. It blocks while it asks. */
  boolean any() {
    int self = node.config.node();
    List<ShardSpec> shards = node.host.clusterMap().topology().shards();
    if (shards.stream().anyMatch(shard -> shard.isOn(self))) {
      return false;
    }
    // Where there are routers, clients may call no other node.
    List<Integer> others = new ArrayList<>(node.host.clusterMap().routers());
    if (others.isEmpty() && !node.config.router()) {
      shards.stream().map(shard -> shard.nodes().getFirst()).distinct().forEach(others::add);
    }
    others.remove(Integer.valueOf(self));
    Collections.shuffle(others);
    return others.stream().limit(MOST_ASKED).anyMatch(this::isBusy);
  }

  private boolean isBusy(int peer) {
    OptionalLong before = requestsServedBy(peer);
    if (before.isEmpty()) {
      return false;
    }
    Node.await(SAMPLE, () -> false);
    return requestsServedBy(peer).orElse(0) - before.getAsLong() >= BUSY_REQUESTS;
  }

  /** Empty unless it is healthy, or nodes that start together would wait for each other. */
  private OptionalLong requestsServedBy(int peer) {
    return node.peerQueries.ask(peer, PeerQueries.VIEW).join().stream()
        .map(Json::tree)
        .filter(view -> view.path("healthy").asBoolean(false))
        .mapToLong(view -> view.at("/stats/requests").asLong(0))
        .findFirst();
  }
}
