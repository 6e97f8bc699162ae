package dev.skald.cli.ops;

import dev.skald.cli.remote.Paging;
import dev.skald.cli.remote.RemoteCommand;
import dev.skald.cli.remote.Text;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

@CommandLine.Command(
    name = "export",
    description = "Print every object of a type, with its collections, as lines of JSON.")
final class ExportCommand extends RemoteCommand {
  /** Ends the cursor of an export that has already met a value that it could not read. */
  private static final String AFTER_ERRORS = ".errors";

  @Parameters(index = "0", paramLabel = "TYPE")
  private String type = "";

  @Option(names = "--prefix", paramLabel = "TEXT", description = "What their keys start with.")
  private String prefix = "";

  @Option(
      names = "--cursor",
      paramLabel = "CURSOR",
      description = "Go on from an export that failed.")
  private String cursor = "";

  private long unreadable;

  @Override
  protected int run(Transport cluster) throws IOException {
    HttpCall objects =
        HttpCall.of("GET", "v1", "objects", type)
            .query("prefix", prefix)
            .query("state", "true")
            .query("collections", "true");
    boolean earlierErrors = cursor.endsWith(AFTER_ERRORS);
    cursor = cursor.replace(AFTER_ERRORS, "");
    boolean finished = false;
    out().endTornLine();
    try {
      do {
        JsonNode page = cluster.send(objects.page(cursor, Paging.LARGEST_PAGE)).join();
        if (!print(cluster, page.path("objects"))) {
          return fail(FAILED, 500, "the output could not be written");
        }
        cursor = Text.of(page.path("next"));
      } while (!cursor.isEmpty());
      finished = true;
    } finally {
      out().sync();
      if (!finished && !cursor.isEmpty()) {
        err()
            .line(
                "skald: the export is incomplete. To go on, add --cursor="
                    + cursor
                    + (earlierErrors || unreadable > 0 ? AFTER_ERRORS : ""));
      }
    }
    if (unreadable > 0) {
      return fail(
          FAILED, 500, unreadable + " object(s) or entries have \"error\" in place of their value");
    }
    return earlierErrors
        ? fail(FAILED, 500, "an earlier part of this export has \"error\" in place of a value")
        : OK;
  }

  private void countErrors(JsonNode rows) {
    unreadable += rows.valueStream().filter(row -> row.has("error")).count();
  }

  /** Each page of a large collection gets a line, after its object's. False if a write failed. */
  private boolean print(Transport cluster, JsonNode objects) {
    List<JsonNode> lines = new ArrayList<>();
    countErrors(objects);
    for (JsonNode object : objects) {
      countErrors(object.path("entries"));
      lines.add(object);
      String more = Text.of(object.path("more"));
      ((ObjectNode) object).remove("more");
      while (!more.isEmpty()) {
        String key = object.path("key").asString();
        JsonNode page =
            cluster
                .send(
                    HttpCall.object("GET", type, key, "collections")
                        .page(more, Paging.LARGEST_PAGE))
                .join();
        countErrors(page.path("entries"));
        if (!page.path("entries").isEmpty()) {
          lines.add(
              JsonNodeFactory.instance
                  .objectNode()
                  .put("key", key)
                  .set("entries", page.path("entries")));
        }
        if (!out().jsonLines(lines)) {
          return false;
        }
        lines.clear();
        more = Text.of(page.path("next"));
      }
    }
    return out().jsonLines(lines);
  }
}
