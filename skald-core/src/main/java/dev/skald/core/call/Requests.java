package dev.skald.core.call;

import dev.skald.api.Http;
import dev.skald.core.json.Json;
import dev.skald.core.wire.Bytes;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes one attempt's HTTP requests safe to repeat. Each has an idempotency key, and a key is only
 * ever sent with the method, path and body that it first had. An action may call from any thread.
 */
final class Requests {
  private static final String KEY = "Idempotency-Key";
  private static final String CONTENT_TYPE = "Content-Type";
  private static final String TRACEPARENT = "traceparent";

  /** A body that would take a call's saved requests past this size is saved as a digest. */
  private static final int MOST_SAVED_BYTES = 1 << 20;

  private static final int MOST_REQUESTS = 1000;
  private static final int MOST_HEAD_CHARS = 4096;

  private final String callKey;
  private final String trace;

  /** The requests that this attempt has been given, before any was replaced. */
  private final List<SavedRequest> given = new ArrayList<>(1);

  private List<SavedRequest> saved;

  Requests(Call call) {
    callKey = call.idempotencyKey();
    trace = call.trace();
    saved = call.history().requests();
  }

  String callKey() {
    return callKey;
  }

  /** What must be durable before the requests so far leave. It is a new list after any change. */
  synchronized List<SavedRequest> saved() {
    return saved;
  }

  static boolean changesNothing(Http.Request request) {
    return request.method().equals("GET") || request.method().equals("HEAD");
  }

  Http.Request traced(Http.Request request) {
    return trace.isEmpty() || header(request, TRACEPARENT) != null
        ? request
        : request.header(TRACEPARENT, trace);
  }

  /**
   * The request to send in place of {@code request}.
   *
   * @param only whether it is the only request that any attempt makes, so that it is known to be
   *     the earlier one even if its key has changed
   */
  Http.Request repeatable(Http.Request request, boolean only) {
    if (changesNothing(request)) {
      return traced(request);
    }
    String ownKey = header(request, KEY);
    SavedRequest fresh = describe(request, ownKey == null ? callKey : ownKey);
    return traced(rebuild(request, match(fresh, ownKey == null, only)));
  }

  private synchronized SavedRequest match(SavedRequest fresh, boolean unkeyed, boolean only) {
    SavedRequest earlier = only && !saved.isEmpty() ? saved.getFirst() : find(saved, fresh.key());
    SavedRequest sibling = find(given, fresh.key());
    if (sibling != null
        && (unkeyed || !(sibling.sameAs(fresh) || (earlier != null && earlier.sameAs(fresh))))) {
      throw new IllegalStateException(
          "An action that makes several requests must give each its own Idempotency-Key header,"
              + " such as attempt.idempotencyKey() + \"-receipt\"");
    }
    if (earlier == null && given.isEmpty() && !saved.isEmpty() && !fresh.key().contains(callKey)) {
      throw new IllegalStateException(
          "The request's Idempotency-Key differs from the last attempt's, so it could be applied"
              + " twice. Make it from attempt.idempotencyKey()");
    }
    if (earlier != null && earlier.digested() && !earlier.sameAs(fresh)) {
      throw new IllegalStateException(
          "The request differs from the first attempt's, which was too large to save");
    }
    if (earlier == null) {
      save(fresh);
    }
    if (sibling == null) {
      given.add(fresh);
    }
    return earlier == null || earlier.digested() ? fresh : earlier;
  }

  private void save(SavedRequest request) {
    if (saved.size() == MOST_REQUESTS) {
      throw new IllegalStateException("An action may make up to " + MOST_REQUESTS + " requests");
    }
    if (request.weight() - request.body().length > MOST_HEAD_CHARS) {
      throw new IllegalArgumentException(
          "A request's path, key and content type may have " + MOST_HEAD_CHARS + " characters");
    }
    long bytes = request.weight();
    for (SavedRequest each : saved) {
      bytes += each.weight();
    }
    List<SavedRequest> more = new ArrayList<>(saved.size() + 1);
    more.addAll(saved);
    more.add(bytes > MOST_SAVED_BYTES ? request.digest() : request);
    saved = more;
  }

  private static SavedRequest describe(Http.Request request, String key) {
    Object body = request.body();
    String type = header(request, CONTENT_TYPE);
    boolean json = body != null && !(body instanceof byte[]);
    String path = request.uri().getRawPath();
    if (path == null || request.uri().getRawAuthority() == null) {
      throw new IllegalArgumentException("A URI must start with http://HOST or https://HOST");
    }
    return new SavedRequest(
        key,
        request.method(),
        path,
        type != null ? type : json ? "application/json" : "",
        body instanceof byte[] raw ? raw.clone() : json ? Json.write(body) : Bytes.EMPTY,
        false);
  }

  /** Takes the host, query and other headers from {@code request}, and the rest from {@code as}. */
  private static Http.Request rebuild(Http.Request request, SavedRequest as) {
    Map<String, String> headers = new LinkedHashMap<>(request.headers());
    headers
        .keySet()
        .removeIf(name -> name.equalsIgnoreCase(KEY) || name.equalsIgnoreCase(CONTENT_TYPE));
    headers.put(KEY, as.key());
    if (!as.contentType().isEmpty()) {
      headers.put(CONTENT_TYPE, as.contentType());
    }
    URI uri = request.uri();
    if (!as.path().equals(uri.getRawPath())) {
      String query = uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery();
      uri = URI.create(uri.getScheme() + "://" + uri.getRawAuthority() + as.path() + query);
    }
    return new Http.Request(as.method(), uri, headers, as.body());
  }

  private static @Nullable SavedRequest find(List<SavedRequest> requests, String key) {
    for (SavedRequest request : requests) {
      if (request.key().equals(key)) {
        return request;
      }
    }
    return null;
  }

  private static @Nullable String header(Http.Request request, String name) {
    for (Map.Entry<String, String> header : request.headers().entrySet()) {
      if (header.getKey().equalsIgnoreCase(name)) {
        return header.getValue();
      }
    }
    return null;
  }
}
