package dev.skald.cli.ops;

import dev.skald.cli.remote.ClusterCommand;
import dev.skald.cli.remote.Paging;
import dev.skald.cli.remote.Screen;
import dev.skald.cli.remote.Screen.Column;
import dev.skald.cli.remote.Text;
import dev.skald.client.Transport;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(name = "journal", description = "List an object's journal, newest first.")
final class JournalCommand extends ClusterCommand {
  @Mixin private Subject object = new Subject();
  @Mixin private Paging paging = new Paging();

  @Override
  protected JsonNode ask(Transport cluster) {
    return paging.read(cluster, object.object("GET", "journal"), "entries");
  }

  @Override
  protected void show(JsonNode page, Screen screen) {
    Paging.show(
        page,
        "entries",
        "The journal of " + object + " has no entries.",
        screen,
        Column.field("#", "number"),
        new Column("TIME", entry -> Text.time(entry.path("time"))),
        Column.field("SENDER", "sender"),
        Column.field("MESSAGE", "message"),
        Column.field("OUTCOME", "outcome"),
        new Column("BODY", entry -> Text.brief(entry.path("body"))),
        new Column("RESULT", entry -> Text.brief(entry.path("result"))),
        Column.field("REASON", "reason"));
  }
}
