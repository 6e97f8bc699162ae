package dev.skald.node.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import org.jspecify.annotations.Nullable;

/**
 * All of a request but its body.
 *
 * @param target the path and query as they were sent, with a char for each byte
 * @param length what it announces of its body, or zero
 * @param oldVersion whether it is of HTTP/1.0
 * @param asksFirst whether the body waits for a 100 Continue
 * @param flaw why it is not well-formed, if it is not
 */
public record RequestHead(
    HttpMethod method,
    String target,
    Headers headers,
    long length,
    boolean keepAlive,
    boolean oldVersion,
    boolean asksFirst,
    @Nullable Throwable flaw) {

  public static RequestHead of(HttpRequest decoded) {
    Throwable flaw = decoded.decoderResult().cause();
    long length = 0;
    try {
      length = flaw == null ? HttpUtil.getContentLength(decoded, 0L) : 0;
    } catch (NumberFormatException notANumber) {
      flaw = notANumber;
    }
    return new RequestHead(
        decoded.method(),
        decoded.uri(),
        Headers.of(decoded.headers()),
        length,
        HttpUtil.isKeepAlive(decoded),
        !decoded.protocolVersion().isKeepAliveDefault(),
        HttpUtil.is100ContinueExpected(decoded),
        flaw);
  }
}
