package dev.skald.cli.ops;

import dev.skald.client.HttpCall;
import picocli.CommandLine.Option;

/** The option of a command whose list spans all shards. */
final class Partial {
  @Option(
      names = "--partial",
      description = "List the other shards' rows if some do not answer, and name those.")
  private boolean wanted;

  HttpCall of(HttpCall list) {
    return wanted ? list.query("partial", "true") : list;
  }
}
