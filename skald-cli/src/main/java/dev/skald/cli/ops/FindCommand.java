package dev.skald.cli.ops;

import dev.skald.cli.remote.ClusterCommand;
import dev.skald.cli.remote.Paging;
import dev.skald.cli.remote.Screen;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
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

  @Mixin private Paging paging = new Paging();

  @Override
  protected JsonNode ask(Transport cluster) {
    HttpCall call = HttpCall.lookUp(type, index, values).query("state", "true");
    boolean ofSagas = cluster.send(call.page("", 1)).join().has("sagas");
    return paging.read(cluster, call, ofSagas ? "sagas" : "objects");
  }

  @Override
  protected void show(JsonNode listing, Screen screen) {
    (listing.has("sagas") ? new SagasCommand() : new ObjectsCommand()).show(listing, screen);
  }
}
