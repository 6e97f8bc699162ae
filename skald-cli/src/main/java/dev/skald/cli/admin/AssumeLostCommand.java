package dev.skald.cli.admin;

import dev.skald.cli.remote.ClusterCommand;
import dev.skald.cli.remote.Screen;
import dev.skald.cli.remote.Text;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import dev.skald.node.setup.NodeSetup;
import java.io.IOException;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(
    name = "assume-lost",
    description = {
      "Let shards restart without a node that will never return.",
      "",
      AssumeLostCommand.RISK
    })
public final class AssumeLostCommand extends ClusterCommand {
  static final String RISK =
      "This can lose acknowledged writes. Shards that are waiting for this node will restart from"
          + " the other two disks. If one of those is an old copy, or is empty, whatever only the"
          + " lost node still held is gone for good. If the node can be started, start it instead.";

  @Parameters(index = "0", paramLabel = "NODE", description = "The lost node's name, such as n3.")
  private String node = "";

  @Option(
      names = "--confirm",
      paramLabel = "NODE",
      description = "The node's name again, to accept the risk.")
  private String confirmed = "";

  @Override
  protected JsonNode ask(Transport cluster) {
    err().line(RISK);
    if (node.isEmpty() || !confirmed.equals(node)) {
      throw new IllegalArgumentException("Nothing was done. To go ahead, add --confirm " + node);
    }
    if (connection.answers(node)) {
      throw new Refused(node + " still answers this machine, so it is not lost");
    }
    JsonNode answer = cluster.send(HttpCall.of("POST", "v1", "admin", "assume-lost", node)).join();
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
    screen.line("These nodes now take " + node + " to be lost: " + names(answer, "told"));
    screen.line(
        "Shards that had waited for it hold their outside calls. Run: skald release-calls. Once"
            + " clients have stopped repeating lost requests, run: skald end-recovery");
    if (exitCode(answer) != OK) {
      screen.line(
          "Unless they are lost too, repeat this once these can be reached: "
              + names(answer, "unreachable"));
    }
  }

  private String names(JsonNode answer, String field) {
    return answer
        .path(field)
        .valueStream()
        .map(Text::of)
        .filter(name -> !name.equals(node))
        .collect(Collectors.joining(", "));
  }
}
