package dev.skald.cli.admin;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(
    name = "home",
    description = "Keep the shards' leaders in the first of these zones that is up.")
public final class HomeCommand extends NodesCommand {
  private static final class Choice {
    @Parameters(paramLabel = "ZONE[,ZONE...]", description = "The zones, in order.")
    @Nullable String zones;

    @Option(names = "--clear", description = "Let every zone lead.")
    boolean clear;
  }

  @ArgGroup(multiplicity = "1")
  private Choice choice = new Choice();

  @Override
  protected JsonNode ask(Transport cluster) {
    return cluster
        .send(
            choice.clear || choice.zones == null
                ? HttpCall.of("POST", "v1", "admin", "clear-home")
                : HttpCall.of(
                    "POST", "v1", "admin", "home", choice.zones.replaceAll("\\s*,\\s*", ",")))
        .join();
  }
}
