package dev.skald.node.outbound;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.AsciiString;
import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 connection, which carries one request at a time. */
final class Http1Connection extends ServiceConnection {
  private static final AsciiString KEEP_ALIVE = AsciiString.cached("keep-alive");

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
    written = request.writeTo(channel, pool.forwarder());
  }

  private void answered(FullHttpResponse response) {
    long reusable = KeepAlive.reusableMillis(response.headers().get(KEEP_ALIVE));
    if (reusable > 0 && reusable != KeepAlive.NO_HINT) {
      pool.keepAliveFor(reusable);
    }
    answered =
        written != null && written.isSuccess() && HttpUtil.isKeepAlive(response) && reusable > 0;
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
        heardAt = HttpCaller.millis();
        ended();
      }
    }
  }
}
