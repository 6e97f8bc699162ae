package dev.skald.node.outbound;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.Http;
import dev.skald.core.json.Json;
import dev.skald.core.wire.Bytes;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import java.net.URI;
import java.util.Arrays;
import java.util.Map;

/** Checks a request and writes it as HTTP/1.1. Header values are sent as UTF-8. */
final class RequestBytes {
  private RequestBytes() {}

  /** Throws IllegalArgumentException for anything that could be read as another request. */
  static byte[] of(Http.Request request) {
    URI uri = request.uri();
    String target = uri.getRawPath().isEmpty() ? "/" : uri.getRawPath();
    if (uri.getRawQuery() != null) {
      target += "?" + uri.getRawQuery();
    }
    if (!isAscii(target)) {
      return of(
          new Http.Request(
              request.method(),
              URI.create(uri.toASCIIString()),
              request.headers(),
              request.body()));
    }
    StringBuilder head = new StringBuilder(256).append(token(request.method())).append(' ');
    head.append(target).append(" HTTP/1.1\r\nHost: ").append(uri.getRawAuthority());
    boolean typed = false;
    for (Map.Entry<String, String> header : request.headers().entrySet()) {
      String name = token(header.getKey());
      if (name.equalsIgnoreCase("Host")
          || name.equalsIgnoreCase("Content-Length")
          || name.equalsIgnoreCase("Transfer-Encoding")) {
        throw new IllegalArgumentException("The header " + name + " is set by Skald");
      }
      typed |= name.equalsIgnoreCase("Content-Type");
      head.append("\r\n").append(name).append(": ").append(value(name, header.getValue()));
    }
    Object given = request.body();
    byte[] body =
        given == null ? Bytes.EMPTY : given instanceof byte[] raw ? raw : Json.write(given);
    if (given != null && !typed && !(given instanceof byte[])) {
      head.append("\r\nContent-Type: application/json");
    }
    if (given != null || !request.method().equals("GET")) {
      head.append("\r\nContent-Length: ").append(body.length);
    }
    byte[] start = head.append("\r\n\r\n").toString().getBytes(ISO_8859_1);
    byte[] whole = Arrays.copyOf(start, start.length + body.length);
    System.arraycopy(body, 0, whole, start.length, body.length);
    return whole;
  }

  private static String token(String text) {
    if (text.isEmpty() || !isAscii(text) || HttpHeaderValidationUtil.validateToken(text) >= 0) {
      throw new IllegalArgumentException("A method or a header's name has a forbidden character");
    }
    return text;
  }

  private static String value(String name, String text) {
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if ((c < ' ' && c != '\t') || c == 0x7F) {
        throw new IllegalArgumentException("The header " + name + " has a control character");
      }
    }
    return isAscii(text) ? text : new String(text.getBytes(UTF_8), ISO_8859_1);
  }

  private static boolean isAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > 0x7F) {
        return false;
      }
    }
    return true;
  }
}
