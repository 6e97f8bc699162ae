package dev.skald.cli.ops;

import dev.skald.cli.ops.Screen.Column;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(
    name = "stalled",
    description = "List the work that keeps failing or awaits an operator.")
final class StalledCommand extends ClusterCommand {
  @Mixin private Paging paging = new Paging();

  @Override
  JsonNode ask(Transport cluster) {
    return paging.read(cluster, HttpCall.of("GET", "v1", "admin", "stalled"), "stalled");
  }

  @Override
  int exitCode(JsonNode listing) {
    return Paging.exitCode(listing);
  }

  @Override
  void show(JsonNode listing, Screen screen) {
    Paging.show(
        listing,
        "stalled",
        "Nothing is stalled.",
        screen,
        new Column("OWNER", row -> Text.of(row.path("type")) + "/" + Text.of(row.path("key"))),
        Column.field("WHAT", "what"),
        new Column("FOR", row -> Text.age(row.path("since"))),
        Column.field("FAILURES", "failures"),
        Column.field("REASON", "reason"));
  }
}
