package dev.skald.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.core.util.ByteArrayBuilder;
import tools.jackson.databind.JsonNode;

/**
 * Calls objects through /v1/batch. The client's own batching would not do, since it lets later
 * calls pass one that has failed, which a replay could then apply out of order.
 */
final class ObjectTarget implements Target {
  private final Transport transport;
  private final HistoryWatch history;
  private final CallKeys keys;
  private final String type;

  /** Without a dead-letter topic, a refusal fails the task, so no record may pass one. */
  private final boolean passesRefusals;

  ObjectTarget(
      Transport transport,
      HistoryWatch history,
      CallKeys keys,
      String type,
      boolean passesRefusals) {
    this.passesRefusals = passesRefusals;
    this.transport = transport;
    this.history = history;
    this.keys = keys;
    this.type = type;
  }

  @Override
  public List<Outcome> send(List<Delivery> batch, boolean lastChance)
      throws ExecutionException, InterruptedException {
    HttpCall call =
        HttpCall.of("POST", "v1", "batch")
            .query("history", history.own())
            .withBody(encode(batch, lastChance));
    JsonNode answers = transport.send(call.near(type, batch.getFirst().message().key())).get();
    if (!answers.isArray() || answers.size() != batch.size()) {
      return Collections.nCopies(
          batch.size(), new Outcome(502, "The answer to a batch does not match its calls"));
    }
    return answers.valueStream().map(ObjectTarget::outcome).toList();
  }

  private static Outcome outcome(JsonNode answer) {
    int status = answer.path("status").asInt(502);
    return status == 200
        ? Outcome.APPLIED
        : new Outcome(status, answer.path("body").path("detail").asString(""));
  }

  private byte[] encode(List<Delivery> batch, boolean lastChance) {
    ByteArrayBuilder out = new ByteArrayBuilder(256 * batch.size());
    // A batch goes on after a 403, so each call also names the one that it must follow.
    Map<String, String> latest = new HashMap<>();
    for (Delivery delivery : batch) {
      Message message = delivery.message();
      out.write(latest.isEmpty() ? '[' : ',');
      out.write("{\"body\":".getBytes(UTF_8));
      out.write(message.body());
      field(out, "type", type);
      field(out, "key", message.key());
      field(out, "handler", message.handler());
      String idempotencyKey = keys.of(delivery);
      field(out, "idempotencyKey", idempotencyKey);
      String after =
          latest.put(message.key(), passesRefusals ? idempotencyKey : keys.onceApplied(delivery));
      if (after != null) {
        field(out, "after", after);
      }
      if (lastChance) {
        out.write(",\"refuseInvalid\":true".getBytes(UTF_8));
      }
      out.write('}');
    }
    out.write(']');
    return out.toByteArray();
  }

  private static void field(ByteArrayBuilder out, String name, String value) {
    out.write((",\"" + name + "\":\"").getBytes(UTF_8));
    out.write(JsonStringEncoder.getInstance().quoteAsUTF8(value));
    out.write('"');
  }
}
