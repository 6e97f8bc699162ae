package dev.skald.testkit;

import dev.skald.api.Http;
import dev.skald.model.json.Json;
import dev.skald.model.json.OutsideJson;
import dev.skald.model.json.WorkerJson;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** What a {@link FakeService} answers. */
public record FakeResponse(int status, Map<String, String> headers, byte[] body)
    implements Http.Response {
  /** An answer with no body. */
  public static FakeResponse status(int status) {
    return new FakeResponse(status, Map.of(), new byte[0]);
  }

  public static FakeResponse json(int status, Object body) {
    return new FakeResponse(status, Map.of(), Json.write(body));
  }

  /** This response with one more header. */
  public FakeResponse withHeader(String name, String value) {
    Map<String, String> more = new LinkedHashMap<>(headers);
    more.put(name, value);
    return new FakeResponse(status, more, body);
  }

  @Override
  public Optional<String> header(String name) {
    return FakeRequest.find(headers, name);
  }

  @Override
  public <T> T json(Class<T> type) {
    return OutsideJson.read(body, header("Content-Type").orElse(null), type);
  }

  @Override
  public <T> T workersResult(Class<T> type) {
    return WorkerJson.read(body, type);
  }
}
