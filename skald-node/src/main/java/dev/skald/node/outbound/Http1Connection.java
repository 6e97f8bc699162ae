package dev.skald.node.outbound;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpUtil;
import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 connection, which carries one request at a time. */
final class Http1Connection extends ServiceConnection {
  private final ResponseReader reader;
  private @Nullable ChannelFuture written;
  private boolean answered;

  Http1Connection(Channel channel, InetAddress address, Pool pool) {
    super(channel, address, pool);
    channel
        .pipeline()
        .addLast(new HttpClientCodec(4096, ResponseReader.MAX_HEAD, 64 << 10), new EndOfRead());
    reader = new ResponseReader(channel, pool, this::answered);
  }

  @Override
  int mostRequests() {
    return 1;
  }

  @Override
  void write(OutboundRequest request) {
    reader.expect(request);
    written =
        request
            .writeTo(channel, pool.forwarder())
            .addListener(
                done -> {
                  if (!done.isSuccess()) {
                    request.fail(done.cause());
                  }
                });
  }

  private void answered(FullHttpResponse response) {
    answered = written != null && written.isSuccess() && HttpUtil.isKeepAlive(response);
    if (!answered) {
      channel.close();
    }
    if (response.headers().containsValue(HttpHeaderNames.UPGRADE, "h2c", true)) {
      pool.offeredHttp2();
    }
  }

  /** Reuse waits for the end of the read, so that stray bytes never answer the next request. */
  private final class EndOfRead extends ChannelInboundHandlerAdapter {
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      context.fireChannelReadComplete();
      if (answered) {
        answered = false;
        ended();
      }
    }
  }
}
