package dev.skald.cli.ops;

import dev.skald.cli.ops.Screen.Column;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/** A command that shows a list, which it reads a page at a time. */
abstract class ListingCommand extends ClusterCommand {
  @Mixin private Paging paging = new Paging();

  private final String field;
  private final String ifEmpty;
  private final Column[] columns;

  /** {@code field} holds the rows in the route's answer. */
  ListingCommand(String field, String ifEmpty, Column... columns) {
    this.field = field;
    this.ifEmpty = ifEmpty;
    this.columns = columns;
  }

  abstract HttpCall request();

  @Override
  final JsonNode ask(Transport cluster) {
    return paging.read(cluster, request(), field);
  }

  /** A listing that misses a shard must not pass for a whole one. */
  @Override
  final int exitCode(JsonNode listing) {
    return listing.has("unavailable") ? FAILED : OK;
  }

  @Override
  final void show(JsonNode listing, Screen screen) {
    Paging.show(listing, field, ifEmpty, screen, columns);
  }
}
