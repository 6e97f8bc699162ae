package dev.skald.cli.remote;

import dev.skald.client.Transport;
import tools.jackson.databind.JsonNode;

/** A command that gets one answer, and prints it either for a person or as JSON. */
public abstract class ClusterCommand extends RemoteCommand {
  /** Asks the cluster, and gives what {@code --json} prints. */
  protected abstract JsonNode ask(Transport cluster);

  /** Prints the answer for a person. */
  protected abstract void show(JsonNode answer, Screen screen);

  protected int exitCode(JsonNode answer) {
    return OK;
  }

  @Override
  protected final int run(Transport cluster) {
    JsonNode answer = ask(cluster);
    if (json) {
      out().json(answer);
    } else {
      show(answer, out());
    }
    return exitCode(answer);
  }
}
