package dev.skald.testkit;

import dev.skald.api.Http;
import dev.skald.model.json.Json;
import java.util.Map;
import java.util.Optional;

/** A request as a {@link FakeService} gets it. */
public record FakeRequest(Http.Request sent) {
  public String method() {
    return sent.method();
  }

  public String path() {
    return sent.uri().getPath();
  }

  /** The header of that name, in any case. */
  public Optional<String> header(String name) {
    return find(sent.headers(), name);
  }

  public byte[] body() {
    Object body = sent.body();
    return body == null
        ? new byte[0]
        : body instanceof byte[] bytes ? bytes : Json.writeForService(body);
  }

  /** Reads the body as JSON, ignoring fields that {@code type} lacks. */
  public <T> T json(Class<T> type) {
    return Json.read(body(), type);
  }

  static Optional<String> find(Map<String, String> headers, String name) {
    for (Map.Entry<String, String> header : headers.entrySet()) {
      if (header.getKey().equalsIgnoreCase(name)) {
        return Optional.of(header.getValue());
      }
    }
    return Optional.empty();
  }
}
