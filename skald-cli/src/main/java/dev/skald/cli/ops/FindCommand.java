package dev.skald.cli.ops;

import dev.skald.api.Index;
import dev.skald.cli.remote.ClusterCommand;
import dev.skald.cli.remote.Paging;
import dev.skald.cli.remote.Screen;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(name = "find", description = "Look objects or sagas up in an index.")
final class FindCommand extends ClusterCommand {
  @Parameters(index = "0", paramLabel = "TYPE")
  private String type = "";

  @Parameters(index = "1", paramLabel = "INDEX")
  private String index = "";

  @Parameters(index = "2..*", paramLabel = "VALUE", description = "One for each of its fields.")
  private List<String> values = new ArrayList<>();

  @Option(
      names = "--from",
      paramLabel = "BOUND",
      description = "The least number or time to list, in an ordered index.")
  private String from = "";

  @Option(names = "--to", paramLabel = "BOUND", description = "List only what is below this.")
  private String to = "";

  @Option(names = "--reverse", description = "List the greatest first.")
  private boolean reverse;

  @Option(names = "--totals", description = "Show the count and the sum in place of a list.")
  private boolean totals;

  @Mixin private Paging paging = new Paging();

  @Override
  protected JsonNode ask(Transport cluster) {
    Index.Range range = new Index.Range(from, to, reverse);
    if (totals) {
      if (!range.equals(Index.Range.ALL)) {
        throw new IllegalArgumentException("--totals covers a whole value, and takes no range");
      }
      return cluster.send(HttpCall.totals(type, index, values)).join();
    }
    HttpCall call = HttpCall.lookUp(type, index, values, range).query("state", "true");
    boolean ofSagas = cluster.send(call.page("", 1)).join().has("sagas");
    return paging.read(cluster, call, ofSagas ? "sagas" : "objects");
  }

  @Override
  protected void show(JsonNode listing, Screen screen) {
    if (totals) {
      listing.properties().forEach(it -> screen.line(it.getKey() + ": " + it.getValue()));
      return;
    }
    (listing.has("sagas") ? new SagasCommand() : new ObjectsCommand()).show(listing, screen);
  }
}
