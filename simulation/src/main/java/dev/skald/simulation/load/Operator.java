package dev.skald.simulation.load;

import dev.skald.core.json.Json;
import dev.skald.core.routing.Request;
import dev.skald.core.routing.ShardSpec;
import dev.skald.simulation.lab.Post;
import dev.skald.testkit.cluster.Cluster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** Does for stalled work what only an operator can, such as freeing an object that hung. */
public final class Operator {
  private record Word(boolean applied, String result) {}

  private record Receipt(String id) {}

  private final Client client;
  private final Cluster cluster;
  private boolean onDuty;

  public Operator(Client client, Cluster cluster) {
    this.client = client;
    this.cluster = cluster;
  }

  /** The request that lists a shard's stalled work. */
  public static Request listStalled(ShardSpec shard) {
    return Request.of(Request.Op.STALLED, "", Integer.toString(shard.id()))
        .with("", new byte[0], 100);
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
    forEachStalled(
        stalled -> {
          if (stalled.path("what").asString().equals("handler")) {
            client.askOk(retry(stalled));
          }
        });
  }

  /** Resolves the calls that have stalled for their key's age, and no other stalled work. */
  public void resolveOldCalls(Provider provider, Post post) {
    forEachStalled(
        stalled -> {
          if (stalled.path("reason").asString().contains("may soon forget its key")) {
            String key = stalled.path("call").asString();
            for (Word word : lookUp(key, provider, post)) {
              client.askOk(about(stalled, Request.Op.RESOLVE).with(key, Json.write(word), 0));
            }
          }
        });
  }

  /** What became of a call, or nothing if no service has heard of it. */
  private List<Word> lookUp(String key, Provider provider, Post post) {
    List<Word> found = new ArrayList<>();
    post.find(key).ifPresent(letter -> found.add(new Word(!letter.refuse(), letter.reference())));
    provider.settle(
        key,
        answer ->
            found.add(
                answer.status() == 200
                    ? new Word(true, answer.json(Receipt.class).id)
                    : new Word(false, "")));
    cluster.time().runFor(1);
    return found;
  }

  private void forEachStalled(Consumer<JsonNode> action) {
    for (ShardSpec shard : cluster.topology().shards()) {
      client.askOk(listStalled(shard)).path("stalled").forEach(action);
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
                  .forEach(stalled -> client.once(retry(stalled), answer -> {}));
            }
          });
    }
    cluster.time().afterMillis(1000, this::round);
  }

  private static Request retry(JsonNode stalled) {
    return about(stalled, Request.Op.RETRY);
  }

  private static Request about(JsonNode stalled, Request.Op op) {
    return Request.of(op, stalled.path("type").asString(), stalled.path("key").asString());
  }
}
