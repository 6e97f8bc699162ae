package dev.skald.core.call.outgoing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.Http;
import dev.skald.model.catalog.TraceContext;
import dev.skald.model.json.DeclaredCharset;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import java.nio.charset.Charset;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns a request that an action has built into what its service is sent. */
public final class Outgoing {
  static final String CONTENT_TYPE = "Content-Type";
  static final String JSON = "application/json";

  private Outgoing() {}

  public static boolean changesNothing(Http.Request request) {
    return request.method().equals("GET") || request.method().equals("HEAD");
  }

  /** Bytes go as they are, as does text whose type is given. Anything else is written as JSON. */
  static byte[] body(Http.Request request) {
    return switch (request.body()) {
      case null -> Bytes.EMPTY;
      case byte[] raw -> raw.clone();
      case String text when header(request, CONTENT_TYPE) != null ->
          inCharset(text, contentType(request));
      case Object value -> Json.writeForService(value);
    };
  }

  /** Throws IllegalArgumentException if the type's charset is unknown, or lacks a character. */
  private static byte[] inCharset(String text, String contentType) {
    Charset charset = DeclaredCharset.of(contentType);
    if (!charset.equals(UTF_8) && !charset.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException("The request's body can't be written in " + charset);
    }
    return text.getBytes(charset);
  }

  /** That of the {@link #body}, or empty. */
  static String contentType(Http.Request request) {
    String given = header(request, CONTENT_TYPE);
    Object body = request.body();
    return given != null ? given : body == null || body instanceof byte[] ? "" : JSON;
  }

  /** The request with its {@link #body} as bytes. */
  public static Http.Request encoded(Http.Request request) {
    if (request.body() == null || request.body() instanceof byte[]) {
      return request;
    }
    Http.Request typed =
        header(request, CONTENT_TYPE) != null ? request : request.header(CONTENT_TYPE, JSON);
    return new Http.Request(request.method(), request.uri(), typed.headers(), body(request));
  }

  /** The request as part of a {@link TraceContext#text trace}, unless it has one of its own. */
  public static Http.Request traced(Http.Request request, String trace) {
    if (trace.isEmpty() || header(request, TraceContext.PARENT) != null) {
      return request;
    }
    Map<String, String> headers = new LinkedHashMap<>(request.headers());
    TraceContext.fromText(trace).forEachHeader(headers::putIfAbsent);
    return new Http.Request(request.method(), request.uri(), headers, request.body());
  }

  static @Nullable String header(Http.Request request, String name) {
    if (request.headers().isEmpty()) {
      return null;
    }
    for (Map.Entry<String, String> header : request.headers().entrySet()) {
      if (header.getKey().equalsIgnoreCase(name)) {
        return header.getValue();
      }
    }
    return null;
  }
}
