package dev.skald.node.http;

import dev.skald.node.loop.ConnectionErrors;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.List;

/** Picks HTTP/1.1 or HTTP/2 by a connection's first bytes, with or without TLS. */
final class ProtocolDetector extends ByteToMessageDecoder {
  static final int MAX_HEAD = 8 << 10;

  private static final int MAX_STREAMS = 1024;
  private static final int HTTP2_START = 'P' << 24 | 'R' << 16 | 'I' << 8 | ' ';
  private static final int TLS_START = 0x1603;

  private final Connections connections;
  private final Connection client;

  ProtocolDetector(Connections connections, Connection client) {
    this.connections = connections;
    this.client = client;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (in.readableBytes() < Integer.BYTES) {
      return;
    }
    int start = in.getInt(in.readerIndex());
    if (start >>> 16 == TLS_START) { // Or an https client would wait for ever on a plain port.
      context.close();
      return;
    }
    if (start == HTTP2_START) {
      http2(context);
    } else {
      http1(context);
    }
    context.pipeline().remove(this);
  }

  private void http1(ChannelHandlerContext context) {
    if (context.pipeline().get(SslHandler.class) == null) {
      context.channel().config().setAllocator(connections.spareBuffer);
    }
    RequestPipeline requests = new RequestPipeline(connections, client, false);
    context.pipeline().addLast(new RequestDecoder(connections.heads, requests), requests);
  }

  private void http2(ChannelHandlerContext context) {
    Http2Settings settings =
        new Http2Settings().maxConcurrentStreams(MAX_STREAMS).maxHeaderListSize(2 * MAX_HEAD);
    ChannelInitializer<Channel> streams =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel stream) {
            stream
                .pipeline()
                .addLast(
                    new Http2StreamFrameToHttpObjectCodec(true),
                    new RequestPipeline(connections, client, true));
          }
        };
    context
        .pipeline()
        .addLast(
            Http2FrameCodecBuilder.forServer()
                .initialSettings(settings.initialWindowSize(1 << 20))
                .gracefulShutdownTimeoutMillis(0)
                .decoderEnforceMaxRstFramesPerWindow(0, 0) // Http2Control has that limit.
                .build(),
            new Http2Control(connections, client),
            new Http2MultiplexHandler(streams),
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object control) {
                ReferenceCountUtil.release(control);
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                ConnectionErrors.close(context, cause);
              }
            });
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ConnectionErrors.close(context, cause);
  }
}
