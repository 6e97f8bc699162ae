package dev.skald.cli.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.skald.cli.remote.ClusterCommand;
import dev.skald.cli.remote.Screen;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import dev.skald.core.request.Request;
import dev.skald.model.json.AnswerJson;
import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.Json;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

@CommandLine.Command(
    name = "resolve",
    description = {
      "Record the true outcome of an outside call, such as a payment.",
      "Look it up at the service first. Skald believes you, and this can't be taken back."
    })
final class ResolveCommand extends ClusterCommand {
  @Mixin private Subject owner = new Subject();

  @Parameters(
      index = "1",
      paramLabel = "CALL",
      description = "The call's idempotency key, which skald stalled shows as: call KEY")
  private String call = "";

  @Option(
      names = "--applied",
      description =
          "The whole call was carried out, with any action that it hands over to, by the service or by hand.")
  private boolean applied;

  @Option(
      names = "--not-applied",
      description = "The service did not carry it out, and never will.")
  private boolean notApplied;

  @Option(
      names = "--repeat",
      description = "With --not-applied: make the call again, under the same idempotency key.")
  private boolean repeat;

  @Option(
      names = "--new-key",
      description =
          "With --not-applied: make the call again under a new key, because the service has refused the old one for good.")
  private boolean newKey;

  @Option(
      names = "--undone",
      description =
          "With --not-applied: you have undone whatever the call applied before it handed over.")
  private boolean undone;

  @Option(
      names = "--after-attempt",
      paramLabel = "N",
      description =
          "With --not-applied: you looked after this command had stopped the call and told you N.")
  private @Nullable Integer afterAttempt;

  @Option(
      names = "--result",
      paramLabel = "JSON",
      description = "What the applied call returned, such as '\"ch_17\"'.")
  private @Nullable String result;

  @Override
  protected JsonNode ask(Transport cluster) {
    if (applied == notApplied
        || (notApplied && result != null)
        || (applied && (repeat || newKey))
        || (undone && (applied || repeat || newKey))) {
      throw new IllegalArgumentException(
          "Give either --applied, with any --result, or --not-applied, alone or with --repeat, --new-key or --undone");
    }
    ObjectNode outcome = JsonNodeFactory.instance.objectNode().put("applied", applied);
    if (repeat) {
      outcome.put("repeat", true);
    }
    if (newKey) {
      outcome.put("newKey", true);
    }
    if (undone) {
      outcome.put("undone", true);
    }
    if (afterAttempt != null) {
      outcome.put("afterAttempt", afterAttempt);
    }
    if (result != null) {
      try {
        outcome.set("result", exactTree(result));
      } catch (BadJsonException e) {
        throw new IllegalArgumentException(
            "--result must be JSON; a string needs its quotes, as in '\"ch_17\"'", e);
      }
    }
    return cluster.send(request(owner.type(), owner.key(), call, Json.write(outcome))).join();
  }

  /** Checked as {@link Json#tree} checks, which would itself drop the sign of a zero. */
  static JsonNode exactTree(String json) {
    byte[] bytes = json.getBytes(UTF_8);
    JsonNode checked = Json.tree(bytes);
    return requireNonNullElse(AnswerJson.tree(bytes), checked);
  }

  static HttpCall request(String type, String key, String call, byte[] outcome) {
    return HttpCall.of("POST", "v1", "admin", "resolve", type, key, call)
        .withBody(outcome)
        .withIdempotencyKey(UUID.randomUUID().toString())
        .withHold(Duration.ofMillis(Request.OPERATOR_WAIT_MILLIS));
  }

  @Override
  protected void show(JsonNode answer, Screen screen) {
    screen.line("Recorded the call " + call + (applied ? " as applied." : " as not applied."));
    if (repeat || newKey) {
      screen.line("It is being made again under " + (newKey ? "a new key." : "the same key."));
    }
  }
}
