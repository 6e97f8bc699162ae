package dev.skald.cli.ops;

import dev.skald.cli.remote.ClusterCommand;
import dev.skald.cli.remote.Screen;
import dev.skald.client.Transport;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(
    name = "cancel",
    description = "Undo a saga, unless it has decided to complete.")
final class CancelCommand extends ClusterCommand {
  @Mixin private Subject saga = new Subject();

  @Override
  protected JsonNode ask(Transport cluster) {
    return cluster.send(saga.saga("POST", "cancel")).join();
  }

  @Override
  protected void show(JsonNode status, Screen screen) {
    SagaCommand.showStatus(saga, status, screen);
  }
}
