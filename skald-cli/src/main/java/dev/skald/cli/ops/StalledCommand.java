package dev.skald.cli.ops;

import dev.skald.cli.remote.ListingCommand;
import dev.skald.cli.remote.Screen.Column;
import dev.skald.cli.remote.Text;
import dev.skald.client.HttpCall;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(
    name = "stalled",
    description = "List the work that keeps failing or awaits an operator.")
final class StalledCommand extends ListingCommand {
  @Mixin private Partial partial = new Partial();

  StalledCommand() {
    super(
        "stalled",
        "Nothing is stalled.",
        new Column("OWNER", row -> Text.of(row.path("type")) + "/" + Text.of(row.path("key"))),
        Column.field("WHAT", "what"),
        Column.field("STEP", "step"),
        new Column("FOR", row -> Text.age(row.path("since"))),
        Column.field("FAILURES", "failures"),
        new Column("REASON", StalledCommand::reason));
  }

  /** A call that a restore has put in doubt may have to be looked up by its body. */
  private static String reason(JsonNode row) {
    boolean shown = row.has("call") && row.has("body");
    return Text.of(row.path("reason")) + (shown ? ": " + Text.brief(row.path("body")) : "");
  }

  @Override
  protected HttpCall request() {
    return partial.of(HttpCall.of("GET", "v1", "admin", "stalled"));
  }
}
