package dev.skald.cli.remote;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The options of a command that lists rows, and the reading of the pages that hold them. */
public final class Paging {
  public static final int LARGEST_PAGE = 1000;

  @Option(names = "--limit", paramLabel = "N", description = "The most rows to list (default: 50).")
  private int limit = 50;

  @Option(names = "--cursor", paramLabel = "CURSOR", description = "Go on from an earlier listing.")
  private String cursor = "";

  public ObjectNode read(Transport cluster, HttpCall call, String field) {
    if (limit < 1 || limit > 100_000) {
      throw new IllegalArgumentException("--limit must be from 1 to 100,000");
    }
    return read(cluster, call, field, cursor, limit);
  }

  /** Joins pages, which may be short or empty before the end, into one of {@code limit} rows. */
  public static ObjectNode read(
      Transport cluster, HttpCall call, String field, String from, int limit) {
    ObjectNode joined = JsonNodeFactory.instance.objectNode();
    ArrayNode rows = joined.putArray(field);
    Set<JsonNode> unavailable = new LinkedHashSet<>();
    String next = from;
    do {
      JsonNode page =
          cluster.send(call.page(next, Math.min(LARGEST_PAGE, limit - rows.size()))).join();
      page.path(field).forEach(rows::add);
      page.path("unavailable").forEach(unavailable::add);
      next = Text.of(page.path("next"));
    } while (!next.isEmpty() && rows.size() < limit);
    if (!unavailable.isEmpty()) {
      joined.putArray("unavailable").addAll(unavailable);
    }
    return joined.put("next", next.isEmpty() ? null : next);
  }

  public static void show(
      JsonNode listing, String field, String ifEmpty, Screen screen, Screen.Column... columns) {
    List<JsonNode> rows = listing.path(field).valueStream().toList();
    if (!rows.isEmpty()) {
      screen.table(rows, columns);
    } else if (!listing.has("unavailable")) {
      screen.line(ifEmpty);
    }
    if (listing.has("unavailable")) {
      screen.line("Incomplete: these shards did not answer: " + listing.path("unavailable"));
    }
    if (listing.hasNonNull("next")) {
      screen.line("For more, add --cursor=" + Text.of(listing.path("next")));
    }
  }
}
