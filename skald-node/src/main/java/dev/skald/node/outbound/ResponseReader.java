package dev.skald.node.outbound;

import dev.skald.node.http.WholeResponse;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives each request on an HTTP/1.1 connection its answer. */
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

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
    OutboundRequest request = asked;
    if (request == null) {
      context.close(); // Nothing was asked.
    } else if (response.decoderResult().isFailure()) {
      exceptionCaught(context, response.decoderResult().cause());
    } else if (mayBeCutShort(context.channel())) {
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
    request.answer(response, meter.share);
    onAnswer.accept(response);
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
      asked.fail(brokenAnswer(origin, cause));
      asked = null;
    }
    context.close();
  }

  static Throwable brokenAnswer(Origin origin, Throwable cause) {
    String what =
        cause instanceof TooLongFrameException
                || cause instanceof Http2Exception.HeaderListSizeException
            ? " sent an answer of over " + MAX_RESPONSE + " bytes, or with too long a head"
            : " sent a broken answer";
    return cause instanceof IOException ? cause : new IOException(origin + what, cause);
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
