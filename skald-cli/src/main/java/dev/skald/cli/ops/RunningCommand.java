package dev.skald.cli.ops;

import dev.skald.cli.ops.Screen.Column;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(name = "running", description = "List the sagas that have not ended.")
final class RunningCommand extends ClusterCommand {
  @Mixin private Paging paging = new Paging();

  @Override
  JsonNode ask(Transport cluster) {
    return paging.read(cluster, HttpCall.of("GET", "v1", "admin", "running"), "sagas");
  }

  @Override
  int exitCode(JsonNode listing) {
    return Paging.exitCode(listing);
  }

  @Override
  void show(JsonNode listing, Screen screen) {
    Paging.show(
        listing,
        "sagas",
        "No saga is running.",
        screen,
        new Column("SAGA", saga -> Text.of(saga.path("type")) + "/" + Text.of(saga.path("id"))),
        Column.field("PLAN", "version"),
        Column.field("STATUS", "status"),
        new Column("AGE", saga -> Text.age(saga.path("startedAt"))),
        Column.field("STEP", "step"),
        Column.field("STALLED", "stalled"));
  }
}
