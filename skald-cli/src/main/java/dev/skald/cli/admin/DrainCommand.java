package dev.skald.cli.admin;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(
    name = "drain",
    description = "Move a node's replicas, or a router's traffic, elsewhere. It stays a member.")
public final class DrainCommand extends NodesCommand {
  @Parameters(index = "0", paramLabel = "NODE", description = "The node's name, such as n3.")
  private String node = "";

  @Option(names = "--undo", description = "Let it take them again.")
  private boolean undo;

  @Override
  protected JsonNode ask(Transport cluster) {
    String verb = undo ? "activate" : "drain";
    return cluster.send(HttpCall.of("POST", "v1", "admin", "nodes", node, verb)).join();
  }
}
