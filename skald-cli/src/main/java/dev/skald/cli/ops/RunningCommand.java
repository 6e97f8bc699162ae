package dev.skald.cli.ops;

import dev.skald.cli.remote.ListingCommand;
import dev.skald.cli.remote.Screen.Column;
import dev.skald.cli.remote.Text;
import dev.skald.client.HttpCall;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;

@CommandLine.Command(name = "running", description = "List the sagas that have not ended.")
final class RunningCommand extends ListingCommand {
  @Mixin private Partial partial = new Partial();

  RunningCommand() {
    super(
        "sagas",
        "No saga is running.",
        new Column("SAGA", saga -> Text.of(saga.path("type")) + "/" + Text.of(saga.path("id"))),
        Column.field("PLAN", "version"),
        Column.field("STATUS", "status"),
        new Column("AGE", saga -> Text.age(saga.path("startedAt"))),
        Column.field("STEP", "step"),
        Column.field("STALLED", "stalled"));
  }

  @Override
  protected HttpCall request() {
    return partial.of(HttpCall.of("GET", "v1", "admin", "running"));
  }
}
