package dev.skald.verify.load;

import dev.skald.verify.history.Names;
import dev.skald.verify.http.Answer;
import dev.skald.verify.http.Call;
import java.util.Arrays;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A call to an object's handler. Its names come from {@link Names}, and need no escaping. */
record Invocation(String type, String key, String handler, String body, String idempotencyKey) {
  /** Stands for the status of a call in a batch whose answer has the wrong shape. */
  private static final int GARBLED = 999;

  static Invocation track(String customer, String body, String idempotencyKey) {
    return new Invocation("customer", customer, "track", body, idempotencyKey);
  }

  /** A plain call for one, and a batch for more. */
  static Call request(List<Invocation> calls) {
    if (calls.size() == 1) {
      Invocation call = calls.getFirst();
      return Call.post(Names.objectPath(call.type, call.key) + "/" + call.handler, call.body)
          .header("Idempotency-Key", call.idempotencyKey);
    }
    StringBuilder json = new StringBuilder(160 * calls.size());
    for (Invocation call : calls) {
      json.append(json.isEmpty() ? '[' : ',').append("{\"type\":\"").append(call.type);
      json.append("\",\"key\":\"").append(call.key).append("\",\"handler\":\"");
      json.append(call.handler).append("\",\"body\":").append(call.body);
      json.append(",\"idempotencyKey\":\"").append(call.idempotencyKey).append("\"}");
    }
    return Call.post("/v1/batch", json.append(']').toString());
  }

  /** Each call's status, from the answer to {@link #request}. */
  static int[] statuses(Answer answer, int calls) {
    int[] statuses = new int[calls];
    if (calls == 1 || answer.status() != 200) {
      Arrays.fill(statuses, answer.status());
    } else {
      JsonNode entries = answer.json();
      boolean fits = entries.size() == calls;
      Arrays.setAll(statuses, i -> fits ? entries.path(i).path("status").asInt(GARBLED) : GARBLED);
    }
    return statuses;
  }
}
