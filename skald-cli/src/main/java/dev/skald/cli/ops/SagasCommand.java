package dev.skald.cli.ops;

import dev.skald.cli.remote.ListingCommand;
import dev.skald.cli.remote.Screen.Column;
import dev.skald.cli.remote.Text;
import dev.skald.client.HttpCall;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@CommandLine.Command(name = "sagas", description = "List the sagas of a type, ended ones included.")
final class SagasCommand extends ListingCommand {
  @Mixin private Partial partial = new Partial();

  @Parameters(index = "0", paramLabel = "TYPE")
  private String type = "";

  @Option(names = "--prefix", paramLabel = "TEXT", description = "What their ids start with.")
  private String prefix = "";

  @Option(
      names = "--status",
      paramLabel = "STATUS",
      description = "running, compensating, completed or compensated.")
  private String status = "";

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "Started at or after this, such as 2030-01-31T09:00:00Z.")
  private String from = "";

  @Option(names = "--to", paramLabel = "TIME", description = "Started before this.")
  private String to = "";

  SagasCommand() {
    super(
        "sagas",
        "No saga matches.",
        Column.field("ID", "id"),
        Column.field("STATUS", "status"),
        new Column("STARTED", saga -> Text.time(saga.path("startedAt"))),
        new Column("ENDED", saga -> Text.time(saga.path("endedAt"))),
        Column.field("STEP", "step"),
        Column.field("REASON", "reason"),
        Column.field("STALLED", "stalled"));
  }

  @Override
  protected HttpCall request() {
    return partial.of(
        HttpCall.of("GET", "v1", "sagas", type)
            .query("prefix", prefix)
            .query("status", status)
            .query("from", from)
            .query("to", to));
  }
}
