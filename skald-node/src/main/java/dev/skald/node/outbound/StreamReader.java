package dev.skald.node.outbound;

import dev.skald.model.wire.Output;
import dev.skald.node.http.Headers;
import dev.skald.node.http.WholeResponse;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.HttpConversionUtil;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Gathers the answer on one HTTP/2 stream, and gives its request an outcome. */
final class StreamReader {
  private final Pool pool;
  private final AnswerBudget.Share share;
  private final Output body = new Output(0);

  /** Null once nothing that happens here concerns it. */
  private @Nullable OutboundRequest request;

  private @Nullable Headers headers;
  private int status;

  StreamReader(OutboundRequest request, Pool pool) {
    this.request = request;
    this.pool = pool;
    share = pool.caller.answers.newShare();
  }

  /** Passes over interim heads, and trailers. */
  void takeHead(Http2Headers head) {
    if (headers != null) {
      return;
    }
    try {
      status = HttpConversionUtil.parseStatus(head.status()).code();
      headers = status >= 200 ? Headers.of(head) : null;
    } catch (Http2Exception noStatus) {
      fail(noStatus);
    }
  }

  void takeData(ByteBuf data) {
    if (request == null || !data.isReadable()) {
      return;
    }
    try {
      if (headers == null) {
        throw new IOException(pool.origin + " sent a body before its head");
      }
      share.add(data);
      int length = data.readableBytes(); // None is left if it has spilled.
      data.readBytes(body.reserve(length).array(), body.size(), length);
      body.resize(body.size() + length);
    } catch (IOException | TooLongFrameException cause) {
      fail(cause);
    }
  }

  void end() {
    OutboundRequest asked = request;
    if (asked == null) {
      return;
    }
    if (headers == null || lacksItsBody(asked, headers)) {
      fail(new IOException(pool.origin + " sent only part of an answer"));
    } else {
      request = null;
      asked.answer(new WholeResponse(status, headers, body.finish(), true), share);
    }
  }

  /** Netty checks a length only against a body that is not empty. */
  private boolean lacksItsBody(OutboundRequest asked, Headers head) {
    if (body.size() > 0 || asked.isHead() || status == 204 || status == 304) {
      return false;
    }
    String length = head.first(HttpHeaderNames.CONTENT_LENGTH);
    return length != null && !length.matches("0+");
  }

  void closed() {
    if (request != null) {
      fail(new IOException(pool.origin + " closed the stream or its connection before answering"));
    }
  }

  void fail(Throwable cause) {
    OutboundRequest asked = request;
    if (asked != null) {
      request = null;
      share.release();
      asked.fail(ResponseReader.brokenAnswer(pool.origin, cause));
    }
  }
}
