package dev.skald.cli.ops;

import dev.skald.cli.remote.ClusterCommand;
import dev.skald.cli.remote.Screen;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(
    name = "dismiss",
    description =
        "Discard a refused message or an entry to reconcile, once you have dealt with it.")
final class DismissCommand extends ClusterCommand {
  @Mixin private Subject owner = new Subject();

  @Parameters(
      index = "1",
      paramLabel = "ID",
      description = "Its id, which skald stalled shows as: refused ID, or by itself")
  private String id = "";

  @Override
  protected JsonNode ask(Transport cluster) {
    return cluster
        .send(HttpCall.of("POST", "v1", "admin", "dismiss", owner.type(), owner.key(), id))
        .join();
  }

  @Override
  protected void show(JsonNode answer, Screen screen) {
    screen.line(
        answer.path("dismissed").asInt(0) > 0
            ? "Dismissed " + id + "."
            : owner + " has no refused message " + id + " now.");
  }
}
