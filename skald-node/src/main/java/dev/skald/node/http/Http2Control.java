package dev.skald.node.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.DefaultHttp2GoAwayFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2ResetFrame;

/** What concerns a whole HTTP/2 connection: its orderly end, and cancels by unknown clients. */
final class Http2Control extends ChannelInboundHandlerAdapter implements Connection.Handler {
  /** The time for requests to arrive that left before the client saw the first GOAWAY. */
  private static final int ROUND_TRIP_MILLIS = 300;

  private static final int CHECK_MILLIS = 10;

  /**
   * Cancelling is cheaper for a client than for the node. One with a token may cancel freely, since
   * each of its requests counts against the memory limit until the core has answered it.
   */
  private static final int UNAUTHENTICATED_CANCELS = 200;

  private final Connections connections;
  private final Connection client;
  private int cancels;

  Http2Control(Connections connections, Connection client) {
    this.connections = connections;
    this.client = client;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    client.handlers.add(this);
    if (connections.draining) {
      connections.loop.execute(this::drain);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    context.fireChannelRead(frame);
    if (frame instanceof Http2ResetFrame
        && !client.authenticated
        && ++cancels > UNAUTHENTICATED_CANCELS) {
      client.channel.close();
    }
  }

  /** Ends it as RFC 9113 advises: a GOAWAY that refuses no stream, and later one that is exact. */
  @Override
  public void drain() {
    connections.awaitClose(client);
    client.channel.writeAndFlush(
        new DefaultHttp2GoAwayFrame(Http2Error.NO_ERROR).setExtraStreamIds(Integer.MAX_VALUE));
    connections.loop.after(ROUND_TRIP_MILLIS, this::closeWhenIdle);
  }

  private void closeWhenIdle() {
    if (client.openRequests == 0) {
      client.channel.close();
    } else {
      connections.loop.after(CHECK_MILLIS, this::closeWhenIdle);
    }
  }
}
