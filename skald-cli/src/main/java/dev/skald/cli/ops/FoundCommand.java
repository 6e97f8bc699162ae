package dev.skald.cli.ops;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import java.time.Duration;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(
    name = "found",
    description = {
      "Found a new cluster whose nodes are all running with empty disks.",
      "It changes nothing in a cluster that has been founded. It is safe to repeat."
    })
final class FoundCommand extends ClusterCommand {
  /** The nodes first listen for a cluster that runs elsewhere. */
  private static final Duration LISTENING = Duration.ofSeconds(5);

  @Override
  JsonNode ask(Transport cluster) {
    JsonNode answer =
        cluster.send(HttpCall.of("POST", "v1", "admin", "found").withHold(LISTENING)).join();
    cluster.send(HttpCall.of("GET", "health")).join();
    return answer;
  }

  @Override
  void show(JsonNode answer, Screen screen) {
    screen.line("The cluster is founded, and serves. See: skald status");
  }
}
