package dev.skald.cli.local;

import dev.skald.cli.option.PlainHttp;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** Waits until a cluster can spare a node: all are steady, and each leads what it should. */
final class Steadiness {
  private static final Duration POLL = Duration.ofMillis(500);

  /** How long the node that came back last gets to compile what it has begun to run. */
  private static final Duration WARM_UP = Duration.ofSeconds(2);

  private interface Check {
    Optional<String> trouble(List<JsonNode> nodes);
  }

  private final ClusterFile cluster;
  private final PlainHttp plainHttp;
  private final Duration timeout;

  Steadiness(ClusterFile cluster, PlainHttp plainHttp, Duration timeout) {
    this.plainHttp = plainHttp;
    this.cluster = cluster;
    this.timeout = timeout;
  }

  void await() throws IOException, InterruptedException {
    await(Steadiness::unsteady);
  }

  /** Also waits for {@code node} to have started since {@code sinceNanos}. */
  void awaitRestart(ClusterFile.Node node, long sinceNanos)
      throws IOException, InterruptedException {
    await(
        nodes -> {
          long elapsed = Duration.ofNanos(System.nanoTime() - sinceNanos).toMillis();
          boolean restarted =
              nodes.stream()
                  .filter(view -> view.path("name").asString().equals(node.name()))
                  .anyMatch(
                      view -> view.at("/stats/uptimeMillis").asLong(Long.MAX_VALUE) < elapsed);
          return restarted ? unsteady(nodes) : Optional.of(node.name() + " has not started again");
        });
    Thread.sleep(WARM_UP);
    await();
  }

  private void await(Check check) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    try (DirectoryClient client = new DirectoryClient(cluster, plainHttp)) {
      for (Optional<String> trouble = look(client, check);
          trouble.isPresent();
          trouble = look(client, check)) {
        if (System.nanoTime() - deadline > 0) {
          throw new IOException(
              "%s after %d s, so no more nodes are restarted"
                  .formatted(trouble.get(), timeout.toSeconds()));
        }
        Thread.sleep(POLL);
      }
    }
  }

  private static Optional<String> look(DirectoryClient client, Check check) {
    try {
      return check.trouble(client.views());
    } catch (IOException unanswered) {
      return Optional.of("No node answers (" + unanswered.getMessage() + ")");
    }
  }

  static Optional<String> unsteady(List<JsonNode> nodes) {
    for (JsonNode node : nodes) {
      if (!node.path("steady").asBoolean(false)) {
        boolean serves = node.path("healthy").asBoolean(false);
        return Optional.of(
            node.path("name").asString()
                + (serves ? " has a replica that hears no leader" : " is not healthy"));
      }
    }
    for (JsonNode node : nodes) {
      if (node.path("outdated").asBoolean(false)) {
        continue; // Leaders with the newer build keep its shards from it.
      }
      int number = node.path("node").asInt();
      for (JsonNode shard : node.path("shards")) {
        if (shard.at("/nodes/0").asInt() == number && shard.path("leader").asInt() != number) {
          return Optional.of(node.path("name").asString() + " does not lead all its shards");
        }
      }
    }
    return Optional.empty();
  }
}
