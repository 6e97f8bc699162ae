package dev.skald.cli.admin;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(
    name = "rebuild",
    description =
        "Start rebuilding every silent node's replicas elsewhere, as when a zone is lost.")
public final class RebuildCommand extends NodesCommand {
  @Override
  protected JsonNode ask(Transport cluster) {
    return cluster.send(HttpCall.of("POST", "v1", "admin", "rebuild")).join();
  }
}
