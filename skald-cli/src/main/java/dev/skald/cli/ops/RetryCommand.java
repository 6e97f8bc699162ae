package dev.skald.cli.ops;

import dev.skald.cli.remote.ClusterCommand;
import dev.skald.cli.remote.Screen;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import dev.skald.core.request.Request;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(
    name = "retry",
    description = "Try an object's or a saga's stalled work again now.")
final class RetryCommand extends ClusterCommand {
  @Mixin private Subject owner = new Subject();

  @Override
  protected JsonNode ask(Transport cluster) {
    return send(cluster, owner.type(), owner.key()).join();
  }

  /** The key keeps a proxy's copy from granting a call another attempt. */
  static CompletableFuture<JsonNode> send(Transport cluster, String type, String key) {
    return cluster.sendOnce(
        HttpCall.of("POST", "v1", "admin", "retry", type, key)
            .withIdempotencyKey(UUID.randomUUID().toString())
            .withHold(Duration.ofMillis(Request.OPERATOR_WAIT_MILLIS)));
  }

  @Override
  protected int exitCode(JsonNode answer) {
    return answer.path("notSent").isEmpty() ? OK : FAILED;
  }

  @Override
  protected void show(JsonNode answer, Screen screen) {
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
    if (answer.has("moreNotSent")) {
      screen.line("Nor are " + answer.path("moreNotSent").asInt() + " more.");
    }
  }
}
