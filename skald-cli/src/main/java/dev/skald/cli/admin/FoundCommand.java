package dev.skald.cli.admin;

import dev.skald.cli.remote.ClusterCommand;
import dev.skald.cli.remote.Screen;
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
public final class FoundCommand extends ClusterCommand {
  /** The nodes first listen for a cluster that runs elsewhere. */
  private static final Duration LISTENING = Duration.ofSeconds(5);

  /** No volumes have this code, so it only finishes an earlier founding. */
  private static final String NONE = "none";

  private static final String LOST =
      "This cluster has run before, or its founding began on other volumes, and all its founders now have empty disks. Founding it again would hide that. Mount their volumes, or let them reach the cluster's other nodes. If all data is lost, restore a backup, or make a new cluster with skald init";

  private static final String UNSURE =
      "Nothing was founded. All the founders have empty disks, and only a --dir that can be written shows whether this cluster has run before. If it has, mount its volumes or restore a backup. Only if it has never run, repeat this command with --new-volumes ";

  @CommandLine.Option(
      names = "--new-volumes",
      paramLabel = "CODE",
      description =
          "Without --dir: confirms that the cluster has never run. A first try prints it.")
  private String confirmed = NONE;

  @Override
  protected JsonNode ask(Transport cluster) {
    Path dir = connection.dir();
    boolean marked = dir != null && FoundedMark.isIn(dir);
    String allowed = dir != null && marked ? FoundedMark.volumesIn(dir).orElse(NONE) : confirmed;
    JsonNode answer = found(cluster, allowed);
    if (answer.has("volumes") && !marked) {
      String volumes = answer.path("volumes").asString();
      // The mark comes first, since the founding may succeed though its answer never comes.
      if (dir == null || !FoundedMark.leaveIn(dir, volumes)) {
        throw new Refused(UNSURE + volumes);
      }
      answer = found(cluster, volumes);
    }
    if (answer.has("volumes")) {
      throw new Refused(LOST);
    }
    if (dir != null) {
      FoundedMark.leaveIn(dir);
    }
    cluster.send(HttpCall.of("GET", "health")).join();
    return answer;
  }

  /** Empty volumes with another code are not founded, and the answer has theirs. */
  private static JsonNode found(Transport cluster, String volumes) {
    HttpCall call = HttpCall.of("POST", "v1", "admin", "found", volumes.isBlank() ? NONE : volumes);
    return cluster.send(call.withHold(LISTENING)).join();
  }

  @Override
  protected void show(JsonNode answer, Screen screen) {
    screen.line("The cluster is founded, and serves. See: skald status");
  }
}
