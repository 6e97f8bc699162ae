package dev.skald.cli.ops;

import dev.skald.cli.ops.Screen.Column;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@CommandLine.Command(
    name = "status",
    description = "Show the nodes and shards. Exits with 1 unless all are healthy and steady.")
final class StatusCommand extends ClusterCommand {
  @Option(names = "--shards", description = "List every replica, and not only those in trouble.")
  private boolean everyReplica;

  @Override
  JsonNode ask(Transport cluster) {
    return cluster.send(HttpCall.of("GET", "v1", "admin", "cluster")).join();
  }

  @Override
  int exitCode(JsonNode cluster) {
    return cluster.path("nodes").valueStream().allMatch(StatusCommand::steady) ? OK : FAILED;
  }

  @Override
  void show(JsonNode cluster, Screen screen) {
    List<JsonNode> nodes = cluster.path("nodes").valueStream().toList();
    List<JsonNode> replicas = new ArrayList<>();
    for (JsonNode node : nodes) {
      for (JsonNode shard : node.path("shards")) {
        replicas.add(
            ((ObjectNode) shard)
                .put("on", node.path("name").asString())
                .put("leads", leads(node, shard)));
      }
    }
    screen.line(
        "%s: %d of %d nodes healthy, %d of %d shards led"
            .formatted(
                Text.of(cluster.path("app")),
                nodes.stream().filter(StatusCommand::healthy).count(),
                nodes.size(),
                shardsAmong(replicas.stream().filter(replica -> replica.path("leads").asBoolean())),
                shardsAmong(replicas.stream())));
    showRetention(nodes, screen);
    replicas.stream()
        .map(replica -> Recovery.of(replica.path("gauges")))
        .reduce(Recovery.NONE, Recovery::and)
        .show(screen);
    screen.line("");
    screen.table(
        nodes,
        Column.field("NODE", "name"),
        Column.field("URL", "http"),
        new Column("STATE", StatusCommand::state),
        ifReachable(
            "LEADS",
            node -> node.path("shards").valueStream().filter(shard -> leads(node, shard)).count()),
        ifReachable("REPLICAS", node -> node.path("shards").size()),
        ifReachable("UP", node -> Text.duration(node.at("/stats/uptimeMillis").asLong())),
        ifReachable("HEAP", node -> (node.at("/stats/heapBytes").asLong() >> 20) + " MiB"));
    showHistories(nodes, screen);
    showReplicas(replicas, screen);
  }

  /** Only while they differ, which lasts only if they are unrelated. */
  private static void showHistories(List<JsonNode> nodes, Screen screen) {
    List<JsonNode> reachable = nodes.stream().filter(StatusCommand::reachable).toList();
    if (reachable.stream().map(node -> node.path("history")).distinct().count() > 1) {
      screen.line("");
      screen.line("Nodes of different histories ignore each other. See docs/histories.md.");
      screen.table(reachable, Column.field("NODE", "name"), Column.field("HISTORY", "history"));
    }
  }

  /** A node may forget whatever is older than its own setting, so the shortest is in force. */
  private static void showRetention(List<JsonNode> nodes, Screen screen) {
    LongSummaryStatistics settings =
        nodes.stream()
            .filter(node -> node.has("retentionMillis"))
            .mapToLong(node -> node.path("retentionMillis").asLong())
            .summaryStatistics();
    if (settings.getCount() == 0) {
      return;
    }
    screen.line(
        "Retention in force: "
            + (settings.getCount() < nodes.size() ? "at most " : "")
            + Text.duration(settings.getMin())
            + (settings.getMin() == settings.getMax()
                ? ""
                : ". A raise to "
                    + Text.duration(settings.getMax())
                    + " holds once every node has it."));
  }

  private void showReplicas(List<JsonNode> replicas, Screen screen) {
    List<JsonNode> listed =
        replicas.stream()
            .filter(replica -> everyReplica || inTrouble(replica))
            .sorted(Comparator.comparingInt(replica -> replica.path("shard").asInt()))
            .toList();
    if (!listed.isEmpty()) {
      screen.line("");
      screen.table(
          listed,
          Column.field("SHARD", "shard"),
          Column.field("NODE", "on"),
          new Column("ROLE", StatusCommand::role),
          Column.field("TERM", "term"),
          Column.field("APPLIED", "applied"),
          Column.field("ACTIVITY", "activity"),
          Column.field("TROUBLE", "trouble"));
    }
  }

  private static String role(JsonNode replica) {
    if (replica.path("leads").asBoolean()) {
      return "leader";
    } else if (replica.path("leader").asInt() < 0) {
      return "no leader";
    }
    return replica.path("caughtUp").asBoolean() ? "follower" : "catching up";
  }

  private static boolean inTrouble(JsonNode replica) {
    return replica.path("leader").asInt() < 0
        || !replica.path("caughtUp").asBoolean()
        || !Text.of(replica.path("trouble")).isEmpty();
  }

  private static long shardsAmong(Stream<JsonNode> replicas) {
    return replicas.map(replica -> replica.path("shard")).distinct().count();
  }

  private static Column ifReachable(String heading, Function<JsonNode, Object> cell) {
    return new Column(heading, node -> reachable(node) ? cell.apply(node).toString() : "-");
  }

  private static boolean leads(JsonNode node, JsonNode shard) {
    return shard.path("leader").equals(node.path("node"));
  }

  private static boolean reachable(JsonNode node) {
    return node.path("reachable").asBoolean();
  }

  private static String state(JsonNode node) {
    if (healthy(node)) {
      return steady(node) ? "healthy" : "unsteady";
    }
    return reachable(node) ? "not ready" : "unreachable";
  }

  private static boolean steady(JsonNode node) {
    return node.path("steady").asBoolean(false);
  }

  private static boolean healthy(JsonNode node) {
    return node.path("healthy").asBoolean();
  }
}
