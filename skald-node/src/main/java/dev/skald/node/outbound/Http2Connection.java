package dev.skald.node.outbound;

import dev.skald.node.loop.ConnectionErrors;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2GoAwayFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2ResetFrame;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2SettingsFrame;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.util.HashSet;
import java.util.Set;

/** An HTTP/2 connection, which carries as many requests at once as the service allows. */
final class Http2Connection extends ServiceConnection {
  /** More requests than this use more connections, so that one lost connection costs less. */
  private static final int MOST_STREAMS = 1000;

  /** A connection has about a billion stream ids. */
  private static final int MOST_IN_ITS_LIFE = 1 << 29;

  private static final int WINDOW_BYTES = 1 << 20;
  private static final ChannelHandler AS_HTTP_1 = new Http2StreamFrameToHttpObjectCodec(false);

  private final Http2FrameCodec codec;

  /** The requests that have been written, but have not all gone to the socket. */
  private final Set<OutboundRequest> unflushed = new HashSet<>();

  private int sent;

  /**
   * {@code onSettings} runs whenever the service sends its settings, which it does first of all.
   */
  Http2Connection(Channel channel, InetAddress address, Pool pool, Runnable onSettings) {
    super(channel, address, pool);
    codec =
        Http2FrameCodecBuilder.forClient()
            .initialSettings(
                Http2Settings.defaultSettings()
                    .pushEnabled(false)
                    .maxHeaderListSize(ResponseReader.MAX_HEAD)
                    .initialWindowSize(WINDOW_BYTES))
            .gracefulShutdownTimeoutMillis(0)
            .build();
    channel
        .pipeline()
        .addLast(
            new LastLook(),
            // All the requests of one round of the loop leave in one write.
            new FlushConsolidationHandler(MOST_STREAMS, true),
            new Ear(),
            codec,
            new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()),
            new Control(onSettings));
    channel.flush();
  }

  @Override
  int mostRequests() {
    return Math.min(MOST_STREAMS, codec.connection().local().maxActiveStreams());
  }

  @Override
  void write(OutboundRequest request) {
    if (++sent == MOST_IN_ITS_LIFE) {
      retire();
    }
    Future<? extends Channel> opening =
        new Http2StreamChannelBootstrap(channel).handler(AS_HTTP_1).open();
    opening.addListener(
        done -> {
          if (done.isSuccess()) {
            write(request, opening.getNow());
          } else {
            request.fail(done.cause());
            ended();
          }
        });
  }

  private void write(OutboundRequest request, Channel stream) {
    stream.closeFuture().addListener(closed -> ended());
    if (request.outcome.isDone()) {
      stream.close();
      return;
    }
    ResponseReader reader = new ResponseReader(stream, pool, response -> stream.close());
    reader.expect(request);
    stream.pipeline().addFirst(new Unprocessed(request, reader));
    unflushed.add(request);
    request.writeHttp2(stream, pool).addListener(done -> unflushed.remove(request));
  }

  /**
   * Hears the two ways in which a service promises that it has not processed a stream (RFC 9113,
   * section 8.7). Netty tells a stream of a GOAWAY only if it lies beyond that frame's last id.
   */
  private final class Unprocessed extends ChannelInboundHandlerAdapter {
    private final OutboundRequest request;
    private final ResponseReader reader;

    /** A service that has begun to answer has processed the request, whatever it says later. */
    private boolean believed = true;

    Unprocessed(OutboundRequest request, ResponseReader reader) {
      this.request = request;
      this.reader = reader;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object frame) {
      believed = false;
      context.fireChannelRead(frame);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof Http2GoAwayFrame) {
        takeBack("ended the connection without processing it");
      } else if (event instanceof Http2ResetFrame reset
          && reset.errorCode() == Http2Error.REFUSED_STREAM.code()) {
        takeBack("refused its stream");
      }
      context.fireUserEventTriggered(event);
    }

    private void takeBack(String how) {
      if (believed) {
        believed = false;
        reader.forget();
        request.unprocessed(pool, how);
      }
    }
  }

  /** Gives the connection up, rather than let out requests that a pause has made too late. */
  private final class LastLook extends ChannelOutboundHandlerAdapter {
    @Override
    public void flush(ChannelHandlerContext context) {
      if (unflushed.stream().anyMatch(OutboundRequest::tooLate)) {
        // Past the other handlers, since TLS would send what it holds before it closed.
        context.pipeline().firstContext().close();
      } else {
        context.flush();
      }
    }
  }

  private final class Ear extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      heardAt = HttpCaller.millis();
      context.fireChannelRead(bytes);
    }
  }

  /** Takes the frames that concern the whole connection. */
  private final class Control extends ChannelInboundHandlerAdapter {
    private final Runnable onSettings;

    Control(Runnable onSettings) {
      this.onSettings = onSettings;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object frame) {
      if (frame instanceof Http2SettingsFrame) {
        onSettings.run();
      } else if (frame instanceof Http2GoAwayFrame) {
        retire();
      }
      ReferenceCountUtil.release(frame);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      ConnectionErrors.close(context, cause);
    }
  }
}
