package dev.skald.cli.admin;

import dev.skald.client.HttpCall;
import dev.skald.client.SkaldException;
import dev.skald.client.Transport;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(
    name = "rebuild",
    description =
        "Start rebuilding every silent node's replicas elsewhere, as when a zone is lost.")
public final class RebuildCommand extends NodesCommand {
  @Override
  protected JsonNode ask(Transport cluster) {
    try {
      return cluster.send(HttpCall.of("POST", "v1", "admin", "rebuild")).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof SkaldException failure && failure.outcomeUnknown()) {
        err()
            .line(
                "A rebuild needs the directory, which is shard 0. If skald status shows that it waits for nodes that are gone for good, see: skald assume-lost --help");
      }
      throw e;
    }
  }
}
