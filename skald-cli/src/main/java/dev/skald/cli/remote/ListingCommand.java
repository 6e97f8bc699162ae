package dev.skald.cli.remote;

import dev.skald.cli.remote.Screen.Column;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/** A command that shows a list, which it reads a page at a time. */
public abstract class ListingCommand extends ClusterCommand {
  @Mixin private Paging paging = new Paging();

  private final String field;
  private final String ifEmpty;
  private final Column[] columns;

  /** {@code field} holds the rows in the route's answer. */
  protected ListingCommand(String field, String ifEmpty, Column... columns) {
    this.field = field;
    this.ifEmpty = ifEmpty;
    this.columns = columns;
  }

  protected abstract HttpCall request();

  @Override
  protected final JsonNode ask(Transport cluster) {
    return paging.read(cluster, request(), field);
  }

  /** A listing that misses a shard must not pass for a whole one. */
  @Override
  protected final int exitCode(JsonNode listing) {
    return listing.has("unavailable") ? FAILED : OK;
  }

  @Override
  public final void show(JsonNode listing, Screen screen) {
    Paging.show(listing, field, ifEmpty, screen, columns);
  }
}
