package dev.skald.cli.admin;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import picocli.CommandLine;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(
    name = "replicas",
    description = "Keep 3 or 5 copies of each shard. The cluster serves while it changes.",
    footer =
        "%nFive copies outlast any two hosts, and three outlast one. See progress with: skald nodes")
public final class ReplicasCommand extends NodesCommand {
  @Parameters(index = "0", paramLabel = "N", description = "3 or 5.")
  private int copies;

  @Override
  protected JsonNode ask(Transport cluster) {
    String number = Integer.toString(copies);
    return cluster.send(HttpCall.of("POST", "v1", "admin", "replicas", number)).join();
  }
}
