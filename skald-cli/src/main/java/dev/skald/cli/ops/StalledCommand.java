package dev.skald.cli.ops;

import dev.skald.cli.ops.Screen.Column;
import dev.skald.client.HttpCall;
import picocli.CommandLine;

@CommandLine.Command(
    name = "stalled",
    description = "List the work that keeps failing or awaits an operator.")
final class StalledCommand extends ListingCommand {
  StalledCommand() {
    super(
        "stalled",
        "Nothing is stalled.",
        new Column("OWNER", row -> Text.of(row.path("type")) + "/" + Text.of(row.path("key"))),
        Column.field("WHAT", "what"),
        new Column("FOR", row -> Text.age(row.path("since"))),
        Column.field("FAILURES", "failures"),
        Column.field("REASON", "reason"));
  }

  @Override
  HttpCall request() {
    return HttpCall.of("GET", "v1", "admin", "stalled");
  }
}
