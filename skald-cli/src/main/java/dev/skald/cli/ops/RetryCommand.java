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
  int exitCode(JsonNode answer) {
    return answer.path("notSent").isEmpty() ? OK : FAILED;
  }

  @Override
  void show(JsonNode answer, Screen screen) {
    JsonNode notSent = answer.path("notSent");
    if (notSent.isEmpty() || answer.path("retried").asInt() > 0) {
      screen.line(
          "Any "
              + (notSent.isEmpty() ? "" : "other ")
              + "stalled work of "
              + owner
              + " is being tried again. See: skald stalled");
    }
    for (JsonNode call : notSent) {
      screen.line(
          "The call "
              + call.path("call").asString()
              + " is NOT sent again, because "
              + call.path("reason").asString()
              + ".");
    }
  }
}
