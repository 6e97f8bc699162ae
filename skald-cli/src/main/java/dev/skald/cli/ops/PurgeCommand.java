package dev.skald.cli.ops;

import dev.skald.cli.remote.ClusterCommand;
import dev.skald.cli.remote.Screen;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(name = "purge", description = "Remove an ended saga's input and results.")
final class PurgeCommand extends ClusterCommand {
  @Mixin private Subject saga = new Subject();

  @Override
  protected JsonNode ask(Transport cluster) {
    return cluster
        .send(HttpCall.of("POST", "v1", "admin", "purge", saga.type(), saga.key()))
        .join();
  }

  @Override
  protected void show(JsonNode answer, Screen screen) {
    screen.line(saga + " is purged. Its id and status stay until its retention ends.");
  }
}
