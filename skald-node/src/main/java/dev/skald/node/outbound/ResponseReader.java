package dev.skald.node.outbound;

import dev.skald.node.http.WholeResponse;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives each request on an HTTP/1.1 connection, or the one on an HTTP/2 stream, its answer. */
final class ResponseReader extends SimpleChannelInboundHandler<FullHttpResponse> {
  static final int MAX_RESPONSE = 4 << 20;
  static final int MAX_HEAD = 32 << 10;

  private final Channel channel;
  private final AnswerBudget.Meter meter;
  private final Origin origin;
  private final Consumer<WholeResponse> onAnswer;
  private @Nullable OutboundRequest asked;

  /** Adds itself to the end of the channel's pipeline. */
  ResponseReader(Channel channel, Pool pool, Consumer<WholeResponse> onAnswer) {
    this.channel = channel;
    origin = pool.origin;
    this.onAnswer = onAnswer;
    meter = pool.caller.answers.newMeter();
    channel.pipeline().addLast(meter, new Aggregator(), this);
  }

  void expect(OutboundRequest request) {
    asked = request;
  }

  /** No answer will come, and nothing that happens here concerns the request any more. */
  void forget() {
    asked = null;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
    OutboundRequest request = asked;
    if (request == null) {
      context.close(); // Nothing was asked.
    } else if (response.decoderResult().isFailure()) {
      exceptionCaught(context, response.decoderResult().cause());
    } else if (lacksItsBody(request, response) || mayBeCutShort(context.channel())) {
      exceptionCaught(context, new IOException(origin + " sent only part of an answer"));
    } else if (response.status().code() >= 200) {
      take(WholeResponse.of(response));
    }
  }

  /** Takes a final answer that is known to be whole. */
  void take(WholeResponse response) {
    OutboundRequest request = asked;
    if (request == null) {
      channel.close();
      return;
    }
    asked = null;
    if (meter.hasSpilled()) {
      succeedOnceLoaded(request, response);
    } else {
      meter.release();
      request.succeed(response);
    }
    onAnswer.accept(response);
  }

  private void succeedOnceLoaded(OutboundRequest request, WholeResponse start) {
    request.stopTimer(); // It would close a connection that may by then carry another request.
    meter.load(
        start.body(),
        body ->
            request.succeed(
                new WholeResponse(start.status(), start.headers(), body, start.keepAlive())),
        request::fail);
  }

  /** On HTTP/2, Netty checks a length only against a body that is not empty. */
  private static boolean lacksItsBody(OutboundRequest request, FullHttpResponse response) {
    int status = response.status().code();
    return !request.isHead()
        && status >= 200
        && status != 204
        && status != 304
        && !response.content().isReadable()
        && !response.headers().get(HttpHeaderNames.CONTENT_LENGTH, "0").matches("0+");
  }

  /**
   * An answer with no length ends when its connection does. Only the closing notice of TLS tells
   * that from a break (RFC 9112, section 9.8), and without TLS nothing can.
   */
  private static boolean mayBeCutShort(Channel channel) {
    SslHandler tls = channel.isActive() ? null : channel.pipeline().get(SslHandler.class);
    return tls != null && !tls.sslCloseFuture().isSuccess();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (asked != null) {
      exceptionCaught(context, new IOException(origin + " closed the connection before answering"));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (asked != null) {
      String what =
          cause instanceof TooLongFrameException
              ? " sent an answer of over " + MAX_RESPONSE + " bytes, or with too long a head"
              : " sent a broken answer";
      asked.fail(cause instanceof IOException ? cause : new IOException(origin + what, cause));
      asked = null;
    }
    context.close();
  }

  /** Limits the bytes that come. The answer to a HEAD, or a 304, only names a length. */
  private static final class Aggregator extends HttpObjectAggregator {
    Aggregator() {
      super(MAX_RESPONSE);
    }

    @Override
    protected boolean isContentLengthInvalid(HttpMessage start, int maxContentLength) {
      return false;
    }
  }
}
