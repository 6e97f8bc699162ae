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
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(
    name = "follow",
    description = {
      "Print objects' changes, or sagas' outcomes, since the last run, as lines of JSON.",
      "Without --from, the first run only notes where the journals end."
    })
final class FollowCommand extends RemoteCommand {
  @Parameters(index = "0", paramLabel = "TYPE")
  private String type = "";

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description = "Where it keeps its place in each shard.")
  private @Nullable Path file;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "Begin at this time, such as 2030-01-31T09:00:00Z, unless FILE has a place.")
  private @Nullable String from;

  @Override
  protected int run(Transport cluster) throws IOException {
    HttpCall changes = HttpCall.of("GET", "v1", "changes", type);
    if (from != null && from.isBlank()) {
      throw new IllegalArgumentException("--from needs a time");
    } else if (file != null && Files.exists(file)) {
      if (from != null) {
        err().line("skald: going on from the place in " + file + ", and not from " + from);
      }
      return print(cluster, changes, load(file));
    } else if (from != null) {
      return print(cluster, changes, cursorsIn(cluster.send(changes.query("from", from)).join()));
    } else if (file == null) {
      throw new IllegalArgumentException("give --cursor-file, --from or both");
    }
    save(cursorsIn(cluster.send(changes).join()));
    err().line("skald: " + file + " now marks the end of the journals of " + type);
    return OK;
  }

  private List<String> load(Path saved) throws IOException {
    List<String> lines = Files.readAllLines(saved);
    if (lines.size() < 2 || !lines.getFirst().equals(type) || lines.contains("")) {
      throw new IllegalArgumentException(saved + " does not hold cursors for the type " + type);
    }
    return lines.subList(1, lines.size());
  }

  private int print(Transport cluster, HttpCall changes, List<String> first) throws IOException {
    List<String> cursors = new ArrayList<>(first);
    out().endTornLine();
    for (int i = 0; i < cursors.size(); ) {
      JsonNode page = cluster.send(changes.page(cursors.get(i), Paging.LARGEST_PAGE)).join();
      if (page.path("afterLoss").asBoolean(false)) {
        err()
            .line(
                "skald: the cluster may have lost changes. If a run has crashed since the last that ended, export again");
      }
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
    if (file != null) {
      out().sync();
      Secrets.write(file, type + "\n" + String.join("\n", cursors) + "\n");
    }
  }
}
