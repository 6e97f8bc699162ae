package dev.skald.node.http;

import dev.skald.core.request.Response;
import dev.skald.model.json.AnswerTypes;
import dev.skald.model.json.Json;
import dev.skald.model.json.ProblemDocument;
import java.util.HashMap;
import java.util.Map;

/** An HTTP response. It is JSON, or from 400 up a problem document, unless a header says not. */
public record Answer(int status, byte[] body, Map<String, String> headers) {
  /** The header that has {@link Response#typeHash}. */
  public static final String TYPE_HASH = "skald-type-hash";

  public static Answer of(Response response) {
    Answer answer = new Answer(response.status(), response.body(), Map.of());
    if (response.typeHash() != 0) {
      return answer.with(TYPE_HASH, AnswerTypes.text(response.typeHash()));
    }
    return response.status() == 429 ? answer.retryAfterASecond() : answer;
  }

  public static Answer json(Object value) {
    return new Answer(200, Json.write(value), Map.of());
  }

  public static Answer problem(int status, String detail) {
    Answer answer = new Answer(status, ProblemDocument.toJson(status, detail), Map.of());
    return status == 429 ? answer.retryAfterASecond() : answer;
  }

  public Answer retryAfterASecond() {
    return with("retry-after", "1");
  }

  static String usualType(int status) {
    return status >= 400 ? "application/problem+json" : "application/json";
  }

  /** Header names are in lower case. */
  public Answer with(String name, String value) {
    Map<String, String> more = new HashMap<>(headers);
    more.put(name, value);
    return new Answer(status, body, more);
  }
}
