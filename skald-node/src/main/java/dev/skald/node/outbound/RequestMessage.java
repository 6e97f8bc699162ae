package dev.skald.node.outbound;

import static io.netty.handler.codec.http.HttpHeaderValidationUtil.isConnectionHeader;
import static io.netty.handler.codec.http.HttpHeaderValidationUtil.isTeNotTrailers;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.Http;
import dev.skald.core.port.OutgoingHeaders;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.net.URI;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a request to a service says, checked and ready to be encoded. Headers are sent as UTF-8. */
final class RequestMessage {
  private static final String PROXY_AUTHORIZATION = "proxy-authorization";

  /** A larger body is not copied behind its head. */
  private static final int LARGEST_COPIED = 16 << 10;

  private record Header(String name, String value) {}

  private final HttpMethod method;
  private final String target;
  private final List<Header> headers = new ArrayList<>(6);
  private final byte[] body;
  private final boolean hasLength;

  /** Throws IllegalArgumentException for anything that could be read as another request. */
  RequestMessage(Http.Request request) {
    method = HttpMethod.valueOf(request.method());
    target = targetOf(request.uri());
    Object given = request.body();
    body =
        given == null
            ? Bytes.EMPTY
            : given instanceof byte[] raw ? raw : Json.writeForService(given);
    hasLength = given != null || !method.equals(HttpMethod.GET);
    request.headers().forEach(this::addChecked);
    addUnlessGiven("user-agent", "skald");
    addUnlessGiven("accept-encoding", "identity"); // Without it, a server may use any coding.
    if (given != null && !(given instanceof byte[])) {
      addUnlessGiven("content-type", "application/json");
    }
    String credentials = Origin.credentialsOf(request.uri());
    if (credentials != null) {
      addUnlessGiven("authorization", basic(credentials));
    }
  }

  /** A {@link URI} has no spaces or control characters. */
  private static String targetOf(URI uri) {
    String path = uri.getRawPath().isEmpty() ? "/" : uri.getRawPath();
    String target = uri.getRawQuery() == null ? path : path + "?" + uri.getRawQuery();
    return isAscii(target) ? target : URI.create("/." + target).toASCIIString().substring(2);
  }

  boolean isHead() {
    return method.equals(HttpMethod.HEAD);
  }

  ByteBuf forHttp1(ByteBufAllocator buffers, String authority, @Nullable Proxy forwarder) {
    StringBuilder text = new StringBuilder(256).append(method.name()).append(' ');
    if (forwarder != null) {
      text.append("http://").append(authority);
    }
    text.append(target).append(" HTTP/1.1\r\nhost: ").append(authority);
    String forProxy = forwarder == null ? null : forwarder.credentials();
    for (Header header : headers) {
      if (forProxy == null || !header.name.equalsIgnoreCase(PROXY_AUTHORIZATION)) {
        text.append("\r\n").append(header.name).append(": ").append(header.value);
      }
    }
    if (hasLength) {
      text.append("\r\ncontent-length: ").append(body.length);
    }
    if (forProxy != null) {
      text.append("\r\n" + PROXY_AUTHORIZATION + ": ").append(basic(forProxy));
    }
    byte[] head = text.append("\r\n\r\n").toString().getBytes(UTF_8);
    return body.length > LARGEST_COPIED
        ? Unpooled.wrappedBuffer(head, body)
        : buffers.ioBuffer(head.length + body.length).writeBytes(head).writeBytes(body);
  }

  /** Leaves out the headers that concern an HTTP/1.1 connection, which HTTP/2 forbids. */
  Http2Headers forHttp2(boolean tls, String authority) {
    Http2Headers all =
        new DefaultHttp2Headers(false)
            .method(method.asciiName())
            .scheme((tls ? HttpScheme.HTTPS : HttpScheme.HTTP).name())
            .authority(authority)
            .path(target);
    for (Header header : headers) {
      AsciiString name = AsciiString.of(header.name).toLowerCase();
      if (!isConnectionHeader(name, true) && !isTeNotTrailers(name, header.value)) {
        all.add(name, new AsciiString(header.value.getBytes(UTF_8), false));
      }
    }
    if (hasLength) {
      all.addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    }
    return all;
  }

  ByteBuf body() {
    return Unpooled.wrappedBuffer(body);
  }

  private void addChecked(String name, String value) {
    OutgoingHeaders.check(name, value);
    headers.add(new Header(name, value));
  }

  private void addUnlessGiven(String name, String value) {
    for (Header header : headers) {
      if (header.name.equalsIgnoreCase(name)) {
        return;
      }
    }
    headers.add(new Header(name, value));
  }

  private static String basic(String credentials) {
    return "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8));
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
