package dev.skald.cli.ops;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(
    name = "retry",
    description = "Try an object's or a saga's stalled work again now.")
final class RetryCommand extends ClusterCommand {
  @Mixin private Subject owner = new Subject();

  @Override
  JsonNode ask(Transport cluster) {
    return cluster
        .send(HttpCall.of("POST", "v1", "admin", "retry", owner.type(), owner.key()))
        .join();
  }

  @Override
  void show(JsonNode answer, Screen screen) {
    screen.line("Any stalled work of " + owner + " is being tried again. See: skald stalled");
  }
}
