package dev.skald.api;

import java.net.URI;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Requests and responses for {@link Attempt#http}. */
public final class Http {
  private Http() {}

  /** A POST of {@code body} as JSON. */
  public static Request post(URI uri, Object body) {
    return new Request("POST", uri, Map.of(), body);
  }

  /** A GET. */
  public static Request get(URI uri) {
    return new Request("GET", uri, Map.of(), null);
  }

  /** A body of type {@code byte[]} is sent as it is, and any other as JSON. */
  public record Request(
      String method, URI uri, Map<String, String> headers, @Nullable Object body) {
    /** This request with one more header. */
    public Request header(String name, String value) {
      Map<String, String> more = new LinkedHashMap<>(headers);
      more.put(name, value);
      return new Request(method, uri, more, body);
    }
  }

  /** A whole response. */
  public interface Response {
    int status();

    Optional<String> header(String name);

    byte[] body();

    /** Reads the body as JSON, ignoring fields that {@code type} lacks. */
    <T> T json(Class<T> type);

    /**
     * The failure for an answer that settles nothing. It obeys {@code Retry-After}, given in
     * seconds or as a date.
     */
    default RetryLater retryLater() {
      return new RetryLater("the service answered " + status(), RetryAfter.of(this));
    }
  }
}
