package dev.skald.tidewell.provider;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.List;

/** Picks HTTP/1.1 or HTTP/2 by a connection's first bytes. */
final class ProtocolDetector extends ByteToMessageDecoder {
  private static final int MAX_BODY_BYTES = 16 << 10;
  private static final int MAX_OPEN_REQUESTS = 4096;
  private static final int HTTP2_START = 'P' << 24 | 'R' << 16 | 'I' << 8 | ' ';

  private final PaymentHandler handler;

  ProtocolDetector(PaymentHandler handler) {
    this.handler = handler;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (in.readableBytes() < Integer.BYTES) {
      return;
    }
    if (in.getInt(in.readerIndex()) == HTTP2_START) {
      http2(context);
    } else {
      context
          .pipeline()
          .addLast(
              new HttpServerCodec(new HttpDecoderConfig(), MAX_OPEN_REQUESTS),
              new HttpObjectAggregator(MAX_BODY_BYTES),
              new Connection(handler, false));
    }
    context.pipeline().remove(this);
  }

  private void http2(ChannelHandlerContext context) {
    ChannelInitializer<Channel> streams =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel stream) {
            stream
                .pipeline()
                .addLast(
                    new Http2StreamFrameToHttpObjectCodec(true),
                    new HttpObjectAggregator(MAX_BODY_BYTES),
                    new Connection(handler, true));
          }
        };
    context
        .pipeline()
        .addLast(
            new FlushConsolidationHandler(MAX_OPEN_REQUESTS, true),
            Http2FrameCodecBuilder.forServer()
                .initialSettings(
                    new Http2Settings()
                        .maxConcurrentStreams(MAX_OPEN_REQUESTS)
                        .initialWindowSize(1 << 20))
                .decoderEnforceMaxRstFramesPerWindow(0, 0)
                .build(),
            new Http2MultiplexHandler(streams),
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object control) {
                ReferenceCountUtil.release(control);
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                context.close();
              }
            });
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
