package dev.skald.cli.ops;

import dev.skald.cli.remote.ClusterCommand;
import dev.skald.cli.remote.Screen;
import dev.skald.cli.remote.Screen.Column;
import dev.skald.cli.remote.Text;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(
    name = "pause",
    description = "Stop running a handler for every key, or list the handlers that are paused.")
class PauseCommand extends ClusterCommand {
  @Parameters(index = "0", arity = "0..1", paramLabel = "TYPE", description = "The object's type.")
  String type = "";

  @Parameters(index = "1", arity = "0..1", paramLabel = "HANDLER", description = "Its handler.")
  String handler = "";

  @Override
  protected JsonNode ask(Transport cluster) {
    if (type.isEmpty()) {
      return cluster.send(HttpCall.of("GET", "v1", "admin", "paused")).join();
    }
    if (handler.isEmpty()) {
      throw new IllegalArgumentException("Name the handler after its type");
    }
    return cluster.send(HttpCall.of("POST", "v1", "admin", "pause", type, handler)).join();
  }

  @Override
  protected final void show(JsonNode answer, Screen screen) {
    List<JsonNode> rows = new ArrayList<>();
    answer.path("paused").forEach(rows::add);
    if (rows.isEmpty()) {
      screen.line("No handler is paused.");
      return;
    }
    screen.table(
        rows,
        Column.field("TYPE", "type"),
        Column.field("HANDLER", "handler"),
        Column.field("SHARDS", "shards"),
        new Column("FOR", row -> Text.age(row.path("since"))),
        Column.field("REASON", "reason"));
  }
}
