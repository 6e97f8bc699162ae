package dev.skald.simulation.load;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import tools.jackson.databind.JsonNode;

/** Looks for stalled work, and tries it again: only that frees an object whose handler hung. */
public final class Operator {
  private final Client client;
  private final Cluster cluster;
  private boolean onDuty;

  public Operator(Client client, Cluster cluster) {
    this.client = client;
    this.cluster = cluster;
  }

  /** The request that lists a shard's stalled work. */
  public static Request listStalled(ShardSpec shard) {
    return new Request.ListStalled(shard.id(), "", 1000);
  }

  /** Makes a round every second, until {@link #leave}. */
  public void arrive() {
    onDuty = true;
    round();
  }

  public void leave() {
    onDuty = false;
  }

  /** Retries the objects in quarantine, and no other stalled work. */
  public void freeQuarantined() {
    for (ShardSpec shard : cluster.topology().shards()) {
      for (JsonNode stalled : client.askOk(listStalled(shard)).path("stalled")) {
        if (stalled.path("what").asString().equals("handler")) {
          client.askOk(retry(stalled));
        }
      }
    }
  }

  private void round() {
    if (!onDuty) {
      return;
    }
    for (ShardSpec shard : cluster.topology().shards()) {
      Request list = listStalled(shard);
      client.once(
          list,
          response -> {
            if (!Client.worthRepeating(response)) {
              Json.tree(Client.requireSuccess(list, response).body())
                  .path("stalled")
                  .valueStream()
                  .filter(stalled -> !stalled.has("refused")) // Their loads see to those.
                  .forEach(stalled -> client.once(retry(stalled), answer -> {}));
            }
          });
    }
    cluster.time().afterMillis(1000, this::round);
  }

  private static Request retry(JsonNode stalled) {
    return Request.retry(stalled.path("type").asString(), stalled.path("key").asString());
  }
}
