package dev.skald.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.Index;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.TraceContext;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One HTTP request, for any node.
 *
 * @param path with its query, already encoded
 * @param hold how long the node may hold its answer, as for a saga's end
 * @param hash that of the object or saga that it concerns, or any number
 */
public record HttpCall(
    String method,
    String path,
    byte[] body,
    String idempotencyKey,
    Duration hold,
    int hash,
    TraceContext trace) {

  /** A request for the path made of {@code segments}, which may hold any text. */
  public static HttpCall of(String method, String... segments) {
    return new HttpCall(
        method, path(segments), new byte[0], "", Duration.ZERO, 0, TraceContext.NONE);
  }

  /** A request to {@code /v1/objects/TYPE/KEY/REST}. */
  public static HttpCall object(String method, String type, String key, String... rest) {
    Address.checkKey("An object's key", key);
    return about(method, "objects", new Address(type, key), rest);
  }

  /** A request to {@code /v1/sagas/TYPE/ID/REST}. */
  public static HttpCall saga(String method, String type, String id, String... rest) {
    Address.checkKey("A saga's id", id);
    return about(method, "sagas", new Address(type, id), rest);
  }

  /** A request for what an index has under those values. */
  public static HttpCall lookUp(String type, String index, List<String> values, Index.Range range) {
    HttpCall call = withValues(of("GET", "v1", "indexes", type, index), values);
    call = range.from().isEmpty() ? call : call.query("from", range.from());
    call = range.to().isEmpty() ? call : call.query("to", range.to());
    return range.reverse() ? call.query("reverse", "true") : call;
  }

  /** Asks for an index's count and sum under those values. */
  public static HttpCall totals(String type, String index, List<String> values) {
    return withValues(of("GET", "v1", "indexes", type, index, "totals"), values);
  }

  private static HttpCall withValues(HttpCall bare, List<String> values) {
    HttpCall call = bare;
    for (String value : values) {
      if (value.isEmpty()) {
        throw new IllegalArgumentException("A value to look up can't be empty");
      }
      call = call.query("value", value);
    }
    return call;
  }

  /** Asks for {@code limit} rows from {@code cursor}, which is empty for the first page. */
  public HttpCall page(String cursor, int limit) {
    return query("limit", Integer.toString(limit)).query("cursor", cursor);
  }

  /** Adds a query parameter, unless {@code value} is empty. */
  public HttpCall query(String name, String value) {
    if (value.isEmpty()) {
      return this;
    }
    String longer = path + (path.contains("?") ? "&" : "?") + name + "=" + encode(value);
    return new HttpCall(method, longer, body, idempotencyKey, hold, hash, trace);
  }

  boolean writes() {
    return !method.equals("GET");
  }

  public HttpCall withBody(byte[] json) {
    return new HttpCall(method, path, json, idempotencyKey, hold, hash, trace);
  }

  public HttpCall withIdempotencyKey(String key) {
    return new HttpCall(method, path, body, checkIdempotencyKey(key), hold, hash, trace);
  }

  public HttpCall withHold(Duration wait) {
    return new HttpCall(method, path, body, idempotencyKey, wait, hash, trace);
  }

  /** Has the request go first to the node that leads that object. */
  public HttpCall near(String type, String key) {
    return near(new Address(type, key));
  }

  HttpCall near(Address address) {
    return new HttpCall(method, path, body, idempotencyKey, hold, address.hash(), trace);
  }

  HttpCall within(TraceContext caller) {
    return new HttpCall(method, path, body, idempotencyKey, hold, hash, caller);
  }

  private static HttpCall about(String method, String kind, Address address, String... rest) {
    String path = path("v1", kind, address.type(), address.key()) + path(rest);
    return new HttpCall(
        method, path, new byte[0], "", Duration.ZERO, address.hash(), TraceContext.NONE);
  }

  /** Allows only keys that read the same in a header as in a batch. */
  static String checkIdempotencyKey(String key) {
    Address.checkKey("An idempotency key", key);
    if (!key.chars().allMatch(c -> c > ' ' && c < 127)) {
      throw new IllegalArgumentException("An idempotency key must be printable ASCII, no spaces");
    }
    return key;
  }

  private static String path(String... segments) {
    return Stream.of(segments).map(segment -> "/" + encode(segment)).collect(Collectors.joining());
  }

  private static String encode(String text) {
    String encoded = URLEncoder.encode(text, UTF_8).replace("+", "%20");
    return text.equals(".") || text.equals("..") ? encoded.replace(".", "%2E") : encoded;
  }
}
