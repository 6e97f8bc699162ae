package dev.skald.cli.ops;

import dev.skald.cli.remote.ListingCommand;
import dev.skald.cli.remote.Screen.Column;
import dev.skald.cli.remote.Text;
import dev.skald.client.HttpCall;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@CommandLine.Command(name = "objects", description = "List the objects of a type.")
final class ObjectsCommand extends ListingCommand {
  @Mixin private Partial partial = new Partial();

  @Parameters(index = "0", paramLabel = "TYPE")
  private String type = "";

  @Option(names = "--prefix", paramLabel = "TEXT", description = "What their keys start with.")
  private String prefix = "";

  ObjectsCommand() {
    super(
        "objects",
        "No object matches.",
        Column.field("KEY", "key"),
        new Column("STATE", object -> Text.brief(object.path("state"))),
        Column.field("ERROR", "error"));
  }

  @Override
  protected HttpCall request() {
    return partial.of(
        HttpCall.of("GET", "v1", "objects", type).query("prefix", prefix).query("state", "true"));
  }
}
