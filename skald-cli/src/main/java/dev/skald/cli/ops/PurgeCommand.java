package dev.skald.cli.ops;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(name = "purge", description = "Remove an ended saga's input and results.")
final class PurgeCommand extends ClusterCommand {
  @Mixin private Subject saga = new Subject();

  @Override
  JsonNode ask(Transport cluster) {
    return cluster
        .send(HttpCall.of("POST", "v1", "admin", "purge", saga.type(), saga.key()))
        .join();
  }

  @Override
  void show(JsonNode answer, Screen screen) {
    screen.line(saga + " is purged. Its id and status stay until its retention ends.");
  }
}
