package dev.skald.cli.admin;

import dev.skald.cli.remote.ClusterCommand;
import dev.skald.cli.remote.Screen;
import dev.skald.cli.remote.Screen.Column;
import dev.skald.cli.remote.Text;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@CommandLine.Command(
    name = "status",
    description = "Show the nodes and shards. Exits with 1 unless all are healthy and steady.")
public final class StatusCommand extends ClusterCommand {
  /** The status is most needed when the directory is down, so it waits only so long for that. */
  private static final long DIRECTORY_SECONDS = 2;

  @Option(names = "--shards", description = "List every replica, and not only those in trouble.")
  private boolean everyReplica;

  @Option(names = "--all", description = "Ask every node, however many there are.")
  private boolean everyNode;

  @Override
  protected JsonNode ask(Transport cluster) {
    HttpCall all = HttpCall.of("GET", "v1", "admin", "cluster");
    JsonNode view = cluster.send(everyNode || everyReplica ? all : all.query("page", "0")).join();
    if (view.has("pages") && !view.has("summary")) {
      view = cluster.send(all).join(); // Without the directory, only the nodes themselves can tell.
    }
    if (view.has("pages") || view.path("nodes").size() > 1) {
      cluster
          .send(HttpCall.of("GET", "v1", "admin", "nodes"))
          .handle((directory, failure) -> Optional.ofNullable(directory))
          .completeOnTimeout(Optional.empty(), DIRECTORY_SECONDS, TimeUnit.SECONDS)
          .join()
          .map(Rebalancing::of)
          .ifPresent(((ObjectNode) view).putObject("rebalancing")::setAll);
    }
    return view;
  }

  @Override
  protected int exitCode(JsonNode cluster) {
    boolean steady = cluster.path("nodes").valueStream().allMatch(StatusCommand::steady);
    return steady && cluster.at("/summary/unwell").isEmpty() ? OK : FAILED;
  }

  @Override
  protected void show(JsonNode cluster, Screen screen) {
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
    JsonNode summary = cluster.path("summary");
    Totals totals = summary.isObject() ? totalsOf(summary) : totalsOf(nodes, replicas);
    screen.line(
        "%s: %d of %d nodes healthy, %d of %d shards led"
            .formatted(
                Text.of(cluster.path("app")),
                totals.healthy,
                totals.nodes,
                totals.led,
                totals.shards));
    showRetention(totals, screen);
    totals.recovery.show(screen);
    Rebalancing.show(cluster.path("rebalancing"), screen);
    screen.line("");
    screen.table(
        nodes,
        Column.field("NODE", "name"),
        Column.field("URL", "http"),
        new Column("STATE", StatusCommand::state),
        ifReachable(
            "LEADS",
            node -> node.path("shards").valueStream().filter(shard -> leads(node, shard)).count()),
        new Column("REPLICAS", StatusCommand::replicas),
        ifReachable("UP", node -> Text.duration(node.at("/stats/uptimeMillis").asLong())),
        ifReachable("HEAP", node -> (node.at("/stats/heapBytes").asLong() >> 20) + " MiB"));
    showOthers(nodes, summary, screen);
    showHistories(nodes, screen);
    showReplicas(replicas, screen);
  }

  private record Totals(
      long nodes,
      long healthy,
      long shards,
      long led,
      boolean allHeard,
      LongSummaryStatistics retention,
      Recovery recovery) {}

  private static Totals totalsOf(JsonNode summary) {
    long shards = summary.path("shards").asLong();
    return new Totals(
        summary.path("nodes").asLong(),
        summary.path("healthy").asLong(),
        shards,
        shards - summary.path("leaderless").size(),
        !summary.path("unwell").findValuesAsString("state").contains("silent"),
        summary
            .path("retentionMillis")
            .valueStream()
            .mapToLong(JsonNode::asLong)
            .summaryStatistics(),
        Recovery.of(summary.at("/activity/gauges")));
  }

  private static Totals totalsOf(List<JsonNode> nodes, List<JsonNode> replicas) {
    LongSummaryStatistics retention =
        nodes.stream()
            .filter(node -> node.has("retentionMillis"))
            .mapToLong(node -> node.path("retentionMillis").asLong())
            .summaryStatistics();
    return new Totals(
        nodes.size(),
        nodes.stream().filter(StatusCommand::healthy).count(),
        shardsAmong(replicas.stream()),
        shardsAmong(replicas.stream().filter(replica -> replica.path("leads").asBoolean())),
        retention.getCount() == nodes.size(),
        retention,
        replicas.stream()
            .map(replica -> Recovery.of(replica.path("gauges")))
            .reduce(Recovery.NONE, Recovery::and));
  }

  /** The nodes of a large cluster that were not asked. */
  private static void showOthers(List<JsonNode> asked, JsonNode summary, Screen screen) {
    if (summary.isObject()) {
      List<JsonNode> names = asked.stream().map(node -> node.path("name")).toList();
      List<String> unwell =
          summary
              .path("unwell")
              .valueStream()
              .filter(node -> !names.contains(node.path("name")))
              .map(node -> Text.of(node.path("name")) + " (" + Text.of(node.path("state")) + ")")
              .toList();
      if (!unwell.isEmpty()) {
        screen.line("Also unwell: " + String.join(", ", unwell));
      }
      screen.line(
          "%d more node(s) report that they are healthy. To ask each: skald status --all"
              .formatted(summary.path("nodes").asInt() - asked.size() - unwell.size()));
    }
  }

  /** Only while they differ, which lasts only if they are unrelated. */
  private static void showHistories(List<JsonNode> nodes, Screen screen) {
    List<JsonNode> reachable = nodes.stream().filter(StatusCommand::reachable).toList();
    if (reachable.stream().map(node -> node.path("history")).distinct().count() > 1) {
      screen.line("");
      screen.line("Nodes of different histories ignore each other. See docs/restore.md.");
      screen.table(reachable, Column.field("NODE", "name"), Column.field("HISTORY", "history"));
    }
  }

  /** A node may forget whatever is older than its own setting, so the shortest is in force. */
  private static void showRetention(Totals totals, Screen screen) {
    LongSummaryStatistics settings = totals.retention;
    if (settings.getCount() == 0) {
      return;
    }
    screen.line(
        "Retention in force: "
            + (totals.allHeard ? "" : "at most ")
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

  private static String replicas(JsonNode node) {
    if (node.path("router").asBoolean(false)) {
      return "router";
    }
    return reachable(node) ? String.valueOf(node.path("shards").size()) : "-";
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
