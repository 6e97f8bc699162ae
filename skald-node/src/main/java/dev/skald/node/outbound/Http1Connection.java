package dev.skald.node.outbound;

import dev.skald.node.http.ResponseDecoder;
import dev.skald.node.http.WholeResponse;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 connection, which carries one request at a time. */
final class Http1Connection extends ServiceConnection implements ResponseDecoder.Receiver {
  private static final AsciiString KEEP_ALIVE = AsciiString.cached("keep-alive");

  private final ResponseReader reader;
  private @Nullable ChannelFuture written;
  private boolean askedOnlyForHead;
  private boolean answered;

  Http1Connection(Channel channel, InetAddress address, Pool pool) {
    super(channel, address, pool);
    if (!pool.origin.tls()) {
      channel.config().setAllocator(pool.caller.spareBuffer);
    }
    HttpDecoderConfig sizes =
        new HttpDecoderConfig().setMaxHeaderSize(ResponseReader.MAX_HEAD).setMaxChunkSize(64 << 10);
    channel.pipeline().addLast(new ResponseDecoder(sizes, pool.caller.heads, this));
    reader = new ResponseReader(channel, pool, this::answered);
  }

  @Override
  int mostRequests() {
    return 1;
  }

  @Override
  void write(OutboundRequest request) {
    reader.expect(request);
    askedOnlyForHead = request.isHead();
    written = request.writeHttp1(channel, pool);
  }

  @Override
  public boolean askedOnlyForHead() {
    return askedOnlyForHead;
  }

  @Override
  public void take(WholeResponse response) {
    reader.take(response);
  }

  private void answered(WholeResponse response) {
    long reusable = KeepAlive.reusableMillis(response.headers().first(KEEP_ALIVE));
    if (reusable > 0 && reusable != KeepAlive.NO_HINT) {
      pool.keepAliveFor(reusable);
    }
    answered = written != null && written.isSuccess() && response.keepAlive() && reusable > 0;
    if (!answered) {
      channel.close();
    }
    if (response.headers().lists(HttpHeaderNames.UPGRADE, "h2c")) {
      pool.offeredHttp2();
    }
  }

  /** Reuse waits for the end of the read, so that stray bytes never answer the next request. */
  @Override
  public void readEnded() {
    if (answered) {
      answered = false;
      heardAt = HttpCaller.millis();
      ended();
    }
  }
}
