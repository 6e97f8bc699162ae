package dev.skald.cli.ops;

import dev.skald.cli.remote.Paging;
import dev.skald.cli.remote.RemoteCommand;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import dev.skald.node.security.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(
    name = "follow",
    description = {
      "Print objects' changes, or sagas' outcomes, since the last run, as lines of JSON.",
      "The first run only notes where the journals end."
    })
final class FollowCommand extends RemoteCommand {
  @Parameters(index = "0", paramLabel = "TYPE")
  private String type = "";

  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Option(
      names = "--cursor-file",
      required = true,
      paramLabel = "FILE",
      description = "Where it keeps its place in each shard.")
  private Path file;

  @Override
  protected int run(Transport cluster) throws IOException {
    HttpCall changes = HttpCall.of("GET", "v1", "changes", type);
    if (!Files.exists(file)) {
      save(cursorsIn(cluster.send(changes).join()));
      err().line("skald: " + file + " now marks the end of the journals of " + type);
      return OK;
    }
    List<String> lines = Files.readAllLines(file);
    if (lines.size() < 2 || !lines.getFirst().equals(type) || lines.contains("")) {
      throw new IllegalArgumentException(file + " does not hold cursors for the type " + type);
    }
    List<String> cursors = new ArrayList<>(lines.subList(1, lines.size()));
    out().endTornLine();
    for (int i = 0; i < cursors.size(); ) {
      JsonNode page = cluster.send(changes.page(cursors.get(i), Paging.LARGEST_PAGE)).join();
      // The entries go first, so a crash can repeat them but never lose them.
      if (!out().jsonLines(page.path("entries"))) {
        return fail(FAILED, 500, "the output could not be written");
      }
      cursors.remove(i);
      cursors.addAll(i, cursorsIn(page));
      if (page.path("caughtUp").asBoolean()) {
        i++;
      }
      if (!page.path("entries").isEmpty() || i == cursors.size()) {
        save(cursors);
      }
    }
    return OK;
  }

  private static List<String> cursorsIn(JsonNode page) {
    return page.path("next").valueStream().map(JsonNode::asString).toList();
  }

  private void save(List<String> cursors) throws IOException {
    out().sync();
    Secrets.write(file, type + "\n" + String.join("\n", cursors) + "\n");
  }
}
