package dev.skald.api;

import static java.net.URLEncoder.encode;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.net.URI;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Requests and responses for {@link Attempt#http}. */
public final class Http {
  private Http() {}

  /** A POST of {@code body} as JSON. */
  public static Request post(URI uri, Object body) {
    return new Request("POST", uri, Map.of(), body);
  }

  /**
   * A POST of {@code fields} as an HTML form. They are sorted by name, so that equal maps give
   * equal bodies. A number is written with no exponent.
   *
   * @throws IllegalArgumentException if a value has no text of its own, as a list or an {@code
   *     Optional} has none
   */
  public static Request form(URI uri, Map<String, ?> fields) {
    StringJoiner body = new StringJoiner("&");
    new TreeMap<String, Object>(Map.copyOf(fields))
        .forEach(
            (name, value) ->
                body.add(encode(name, UTF_8) + "=" + encode(textOf(name, value), UTF_8)));
    return post(uri, body.toString().getBytes(UTF_8))
        .header("Content-Type", "application/x-www-form-urlencoded");
  }

  private static String textOf(String field, Object value) {
    String text = value.toString();
    if (value instanceof BigDecimal decimal) {
      return decimal.toPlainString();
    }
    boolean floats = value instanceof Double || value instanceof Float;
    if (floats && Double.isFinite(((Number) value).doubleValue())) {
      return text.contains("E") ? new BigDecimal(text).stripTrailingZeros().toPlainString() : text;
    }
    // These are how Java prints an object, an array, a record and an Optional.
    Class<?> type = value.getClass();
    boolean describesItself =
        !(value instanceof CharSequence)
            && (text.startsWith(type.getName() + "@")
                || text.startsWith(type.getSimpleName() + "[")
                || text.equals(type.getSimpleName() + ".empty"));
    if (floats || describesItself || value instanceof Collection<?> || value instanceof Map<?, ?>) {
      throw new IllegalArgumentException(
          "The form's field %s has a %s that is no single value. Give it as text, and each part of it as a field of its own"
              .formatted(field, type.getSimpleName()));
    }
    return text;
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

    /** The body, with any {@code Content-Encoding} undone. It throws if that can't be done. */
    byte[] body();

    /**
     * Reads the body as JSON in its declared charset, or else in UTF-8, ignoring fields that {@code
     * type} lacks. It throws rather than make up a value, as for a primitive that is missing. A
     * number is a time only for a field with {@code @JsonFormat(shape = NUMBER)}.
     */
    <T> T json(Class<T> type);

    /**
     * Reads a worker's result, by the rules for a client's body. Only a field that {@code type}
     * lacks in every spelling is passed over, since workers are deployed first.
     */
    default <T> T workersResult(Class<T> type) {
      return json(type);
    }

    /**
     * The failure for an answer that settles nothing. It obeys {@code Retry-After}, given in
     * seconds or as a date.
     */
    default RetryLater retryLater() {
      return new RetryLater("the service answered " + status(), RetryAfter.of(this));
    }
  }
}
