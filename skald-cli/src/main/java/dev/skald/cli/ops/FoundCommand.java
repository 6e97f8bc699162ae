package dev.skald.cli.ops;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import dev.skald.node.setup.FoundedMark;
import java.nio.file.Path;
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
    Path dir = connection.dir();
    HttpCall found = HttpCall.of("POST", "v1", "admin", "found").withHold(LISTENING);
    boolean hasRun = dir != null && FoundedMark.isIn(dir);
    JsonNode answer = cluster.send(hasRun ? found.query("hasRun", "true") : found).join();
    if (dir == null || !FoundedMark.leaveIn(dir)) {
      err()
          .line(
              "skald: only a --dir that can be written keeps a record of this founding. Without one, never run found again on empty volumes: it would hide their loss");
    }
    cluster.send(HttpCall.of("GET", "health")).join();
    return answer;
  }

  @Override
  void show(JsonNode answer, Screen screen) {
    screen.line("The cluster is founded, and serves. See: skald status");
  }
}
