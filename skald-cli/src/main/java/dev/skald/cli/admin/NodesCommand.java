package dev.skald.cli.admin;

import dev.skald.cli.remote.ClusterCommand;
import dev.skald.cli.remote.Screen;
import dev.skald.cli.remote.Screen.Column;
import dev.skald.cli.remote.Text;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import dev.skald.core.directory.Zones;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(
    name = "nodes",
    description = "List the cluster's nodes, what each holds, and whether replicas are moving.")
public class NodesCommand extends ClusterCommand {
  @Override
  protected JsonNode ask(Transport cluster) {
    return cluster.send(HttpCall.of("GET", "v1", "admin", "nodes")).join();
  }

  @Override
  protected final void show(JsonNode answer, Screen screen) {
    screen.table(
        answer.path("nodes").valueStream().toList(),
        Column.field("NODE", "name"),
        Column.field("STATE", "state"),
        new Column("ALIVE", node -> node.path("alive").asBoolean() ? "yes" : "no"),
        Column.field("MACHINE", "machine"),
        Column.field("ZONE", "zone"),
        Column.field("RACK", "rack"),
        new Column(
            "REPLICAS",
            node ->
                node.path("router").asBoolean(false) ? "router" : node.path("replicas").asString()),
        new Column(
            "LEADS",
            node ->
                node.path("leads").asInt()
                    + (node.path("leadsNothing").asBoolean() ? " (barred)" : "")),
        new Column(
            "OF ALL DATA",
            node -> String.format(Locale.ROOT, "%.1f%%", 100 * node.path("share").asDouble())),
        new Column(
            "LOAD", node -> String.format(Locale.ROOT, "%.2f", node.path("load").asDouble())));
    int orders = answer.path("orders").size();
    String progress = orders > 0 ? orders + " changing" : "not settled";
    screen.line(
        answer.path("shards").asInt()
            + " shards, "
            + (answer.path("settled").asBoolean() ? "settled" : progress)
            + ".");
    int exposed = answer.path("exposedShards").asInt(0);
    if (exposed > 0) {
      screen.line(exposed + " lack a working replica, or have yet to be spread over the zones.");
    }
    showRedundancy(answer, screen);
    Rebalancing.show(Rebalancing.of(answer), screen);
    int crowded = answer.path("crowdedShards").asInt();
    if (crowded > 0) {
      screen.line(
          "%d have %s replicas on one machine, in one rack or in one zone."
              .formatted(crowded, answer.path("replicas").asInt(0) == 5 ? "three" : "two"));
      List<String> zones =
          answer
              .path("nodes")
              .valueStream()
              .filter(
                  node -> node.path("alive").asBoolean() && !node.path("router").asBoolean(false))
              .filter(node -> node.path("state").asString().equals("active"))
              .map(node -> node.path("zone").asString())
              .toList();
      Zones.warning(zones, answer.path("replicas").asInt(3)).ifPresent(screen::line);
    }
    for (JsonNode node : answer.path("nodes")) {
      if (node.path("passedOver").asBoolean()) {
        screen.line(
            "A copy on %s got nowhere, and was given up. Check its disk, and that its peers reach %s."
                .formatted(node.path("name").asString(), node.path("peer").asString()));
      }
    }
    if (answer.path("rebuildsHeld").asBoolean()) {
      screen.line("Too many nodes are silent to rebuild any unasked. See: skald rebuild");
    }
  }

  private static void showRedundancy(JsonNode answer, Screen screen) {
    int replicas = answer.path("replicas").asInt(0);
    int resizing = answer.path("resizing").asInt(0);
    if (replicas == 5 || resizing > 0) {
      screen.line(
          "Each shard is to have %d replicas, which outlast %s.%s"
              .formatted(
                  replicas,
                  replicas == 5 ? "any two hosts" : "only one host",
                  resizing == 0 ? "" : " " + resizing + " have another number for now."));
    }
    List<String> home = answer.path("home").valueStream().map(Text::of).toList();
    if (!home.isEmpty()) {
      screen.line("Leaders are at home in " + String.join(", or else ", home) + ".");
    }
  }
}
