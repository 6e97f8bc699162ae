package dev.skald.cli.ops;

import dev.skald.cli.ops.Screen.Column;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/** A command that shows one of the lists that span all shards. */
abstract class ListingCommand extends ClusterCommand {
  @Mixin private Paging paging = new Paging();

  private final String list;
  private final String field;
  private final String ifEmpty;
  private final Column[] columns;

  /** {@code list} ends the route's path, and {@code field} holds the rows in its answer. */
  ListingCommand(String list, String field, String ifEmpty, Column... columns) {
    this.list = list;
    this.field = field;
    this.ifEmpty = ifEmpty;
    this.columns = columns;
  }

  @Override
  final JsonNode ask(Transport cluster) {
    return paging.read(cluster, HttpCall.of("GET", "v1", "admin", list), field);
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
