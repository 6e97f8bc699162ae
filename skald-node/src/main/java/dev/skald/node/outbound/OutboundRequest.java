package dev.skald.node.outbound;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.Http;
import dev.skald.core.context.Failure;
import dev.skald.core.json.Json;
import dev.skald.core.port.NotSentException;
import dev.skald.core.port.OutgoingHeaders;
import dev.skald.core.wire.Bytes;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.URI;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One HTTP request, from when it is asked for until it has an outcome. */
final class OutboundRequest {
  final Origin origin;
  final CompletableFuture<Http.Response> outcome = new CompletableFuture<>();
  @Nullable Future<?> timer;

  private final HttpMethod method;
  private final String target;
  private final HttpHeaders headers = new DefaultHttpHeaders();
  private final byte[] body;
  private final long sendBy;

  /** The connection or stream on which the service may have got it. Without one, it can't have. */
  private @Nullable Channel carrier;

  private boolean turnedAway;

  /** Throws IllegalArgumentException for anything that could be read as another request. */
  OutboundRequest(Http.Request request, long sendBy) {
    this.sendBy = sendBy;
    origin = Origin.of(request.uri());
    method = HttpMethod.valueOf(request.method());
    target = targetOf(request.uri());
    Object given = request.body();
    body =
        given == null
            ? Bytes.EMPTY
            : given instanceof byte[] raw ? raw : Json.writeForService(given);
    headers.add(HttpHeaderNames.HOST, origin.authority());
    request.headers().forEach(this::addHeader);
    addUnlessGiven(HttpHeaderNames.USER_AGENT, "skald");
    if (given != null && !(given instanceof byte[])) {
      addUnlessGiven(HttpHeaderNames.CONTENT_TYPE, "application/json");
    }
    String credentials = Origin.credentialsOf(request.uri());
    if (credentials != null) {
      addUnlessGiven(HttpHeaderNames.AUTHORIZATION, basic(credentials));
    }
    if (given != null || !method.equals(HttpMethod.GET)) {
      headers.addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    }
  }

  private static String targetOf(URI uri) {
    String path = uri.getRawPath().isEmpty() ? "/" : uri.getRawPath();
    String target = uri.getRawQuery() == null ? path : path + "?" + uri.getRawQuery();
    return isAscii(target) ? target : URI.create("/." + target).toASCIIString().substring(2);
  }

  boolean isHead() {
    return method.equals(HttpMethod.HEAD);
  }

  /** Values are sent as UTF-8. */
  private void addHeader(String name, String value) {
    OutgoingHeaders.check(name, value);
    headers.add(name, isAscii(value) ? value : new String(value.getBytes(UTF_8), ISO_8859_1));
  }

  private void addUnlessGiven(CharSequence name, String value) {
    if (!headers.contains(name)) {
      headers.add(name, value);
    }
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

  /** Whether it may no longer leave. After a pause, its timer would fire only once it had. */
  boolean tooLate() {
    return HttpCaller.millis() > sendBy;
  }

  /** Writes it. From now on it may have reached the service. */
  ChannelFuture writeTo(Channel channel, @Nullable Proxy forwarder) {
    if (forwarder != null && forwarder.credentials() != null) {
      headers.set(HttpHeaderNames.PROXY_AUTHORIZATION, basic(forwarder.credentials()));
    }
    FullHttpRequest message =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            method,
            forwarder == null ? target : "http://" + origin.authority() + target,
            Unpooled.wrappedBuffer(body),
            headers,
            EmptyHttpHeaders.INSTANCE);
    carrier = channel;
    return channel
        .writeAndFlush(message)
        .addListener(
            done -> {
              if (!done.isSuccess() && channel.equals(carrier)) {
                fail(done.cause());
              }
            });
  }

  /**
   * The service has said that it did not process this, and never will. That is routine once, as
   * when it ends a connection, so the request is written again at no cost to its call.
   */
  void unprocessed(Pool pool, String how) {
    carrier = null;
    if (turnedAway || outcome.isDone()) {
      fail(new IOException(origin + " " + how));
    } else {
      turnedAway = true;
      pool.addAgain(this);
    }
  }

  void succeed(Http.Response response) {
    stopTimer();
    outcome.complete(response);
  }

  void fail(Throwable cause) {
    stopTimer();
    if (carrier == null) {
      outcome.completeExceptionally(notSent(cause));
    } else if (outcome.completeExceptionally(cause)) {
      carrier.close();
    }
  }

  static NotSentException notSent(Throwable cause) {
    return new NotSentException("the request was not sent: " + Failure.describe(cause), cause);
  }

  private void stopTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
