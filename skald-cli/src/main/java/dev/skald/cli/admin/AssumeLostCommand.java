package dev.skald.cli.admin;

import dev.skald.cli.remote.ClusterCommand;
import dev.skald.cli.remote.Screen;
import dev.skald.cli.remote.Text;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import dev.skald.node.setup.NodeSetup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(
    name = "assume-lost",
    description = {
      "Let shards restart without nodes that will never return.",
      "Every other node must answer.",
      "",
      AssumeLostCommand.RISK
    })
public final class AssumeLostCommand extends ClusterCommand {
  /** The node first asks the others, and a silent one twice. */
  private static final Duration INQUIRY = Duration.ofSeconds(6);

  static final String RISK =
      "This can lose acknowledged writes. Shards that are waiting for this node will restart from"
          + " their other disks. If one of those is an old copy, or is empty, whatever only the"
          + " lost node still held is gone for good. If the node can be started, start it instead.";

  @Parameters(
      index = "0",
      paramLabel = "NODES",
      description = "The lost node's name, such as n3, or several, such as n3,n7.")
  private String nodes = "";

  @Option(
      names = "--confirm",
      paramLabel = "NODES",
      description = "The same again, to accept the risk.")
  private String confirmed = "";

  @Override
  protected JsonNode ask(Transport cluster) {
    err().line(RISK);
    if (nodes.isEmpty() || !confirmed.equals(nodes)) {
      showWhatWaits(err());
      throw new IllegalArgumentException("Nothing was done. To go ahead, add --confirm " + nodes);
    }
    for (String node : lost()) {
      if (connection.answers(node)) {
        throw new Refused(node + " still answers this machine, so it is not lost");
      }
    }
    HttpCall call = HttpCall.of("POST", "v1", "admin", "assume-lost", nodes);
    JsonNode answer = cluster.send(call.withHold(INQUIRY)).join();
    int depth = answer.path("knownHistory").asInt(0);
    try {
      NodeSetup.noteHistory(connection.nodeFiles(), depth);
    } catch (IOException e) {
      err()
          .line(
              "Put knownHistory = "
                  + depth
                  + " at the top of each node.toml. That failed here: "
                  + e);
    }
    return answer;
  }

  @Override
  protected int exitCode(JsonNode answer) {
    return names(answer, "unreachable").isEmpty() ? OK : FAILED;
  }

  @Override
  protected void show(JsonNode answer, Screen screen) {
    screen.line("These nodes now take " + nodes + " to be lost: " + names(answer, "told"));
    showWhatWaits(screen);
    if (exitCode(answer) != OK) {
      screen.line("Repeat this once these can be reached: " + names(answer, "unreachable"));
    }
  }

  private static void showWhatWaits(Screen screen) {
    screen.line(
        "Each shard that restarts so recovers as from a backup. On those shards, and for the work that they send to others:");
    Recovery.choices("").lines().forEach(screen::line);
  }

  private List<String> lost() {
    return List.of(nodes.split(",", -1));
  }

  private String names(JsonNode answer, String field) {
    return answer
        .path(field)
        .valueStream()
        .map(Text::of)
        .filter(name -> !lost().contains(name))
        .collect(Collectors.joining(", "));
  }
}
