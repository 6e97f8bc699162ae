package dev.skald.node.outbound;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static java.util.Objects.requireNonNull;

import dev.skald.node.loop.ConnectionErrors;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Connection.PropertyKey;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/2 connection, which carries as many requests at once as the service allows. It takes
 * Netty's frames as they are decoded, since a channel for each stream costs more than a call's
 * whole turn.
 */
final class Http2Connection extends ServiceConnection {
  /** More requests than this use more connections, so that one lost connection costs less. */
  private static final int MOST_STREAMS = 1000;

  private static final int WINDOW_BYTES = 1 << 20;

  /** A request that has been written, and what tells when its parts have gone to the socket. */
  private record Written(OutboundRequest request, ChannelFuture head, ChannelFuture body) {
    boolean isGone() {
      return head.isDone() && body.isDone();
    }
  }

  private final DefaultHttp2Connection streams = new DefaultHttp2Connection(false);
  private final PropertyKey readerKey = streams.newKey();
  private final Http2ConnectionHandler codec;
  private final ChannelHandlerContext context;
  private final List<Written> unflushed = new ArrayList<>();
  private boolean flushDue;

  /** How many requests it takes in its life. */
  private final int life = pool.requestsPerConnection.limit();

  private int sent;
  private int firstId;

  /**
   * {@code onSettings} runs whenever the service sends its settings, which it does first of all.
   */
  Http2Connection(Channel channel, InetAddress address, Pool pool, Runnable onSettings) {
    super(channel, address, pool);
    Frames frames = new Frames(onSettings);
    streams.addListener(frames);
    streams
        .remote()
        .flowController(
            new DefaultHttp2RemoteFlowController(
                streams, new UniformStreamByteDistributor(streams)));
    codec = new CodecBuilder().build(frames);
    channel.pipeline().addLast(new Gate(), codec, new Closer());
    context = channel.pipeline().context(codec);
    try {
      streams
          .local()
          .flowController()
          .incrementWindowSize(streams.connectionStream(), 2 * WINDOW_BYTES - DEFAULT_WINDOW_SIZE);
    } catch (Http2Exception impossible) {
      throw new IllegalStateException(impossible);
    }
    channel.flush();
  }

  @Override
  int mostRequests() {
    return Math.min(MOST_STREAMS, streams.local().maxActiveStreams());
  }

  @Override
  void write(OutboundRequest request) {
    if (++sent == life) {
      retire();
    }
    Http2Headers head = request.message.forHttp2(pool.origin.tls(), pool.authority);
    Http2Stream stream;
    try {
      stream = streams.local().createStream(streams.local().incrementAndGetNextStreamId(), false);
    } catch (Http2Exception unopened) {
      request.fail(unopened);
      retire();
      ended();
      return;
    }
    if (sent == 1) {
      firstId = stream.id();
    }
    stream.setProperty(readerKey, new StreamReader(request, pool));
    request.leavesOn(() -> cancel(stream));
    ByteBuf body = request.message.body();
    boolean headOnly = !body.isReadable();
    Http2ConnectionEncoder encoder = codec.encoder();
    ChannelFuture headGone =
        encoder.writeHeaders(context, stream.id(), head, 0, headOnly, context.newPromise());
    ChannelFuture bodyGone =
        headOnly
            ? headGone
            : encoder.writeData(context, stream.id(), body, 0, true, context.newPromise());
    unflushed.add(new Written(request, headGone, bodyGone));
    flushSoon();
  }

  private void cancel(Http2Stream stream) {
    if (stream.state() != Http2Stream.State.CLOSED) {
      codec.resetStream(context, stream.id(), Http2Error.CANCEL.code(), context.newPromise());
      flushSoon();
    }
  }

  /** All the requests of one round of the loop leave in one write. */
  private void flushSoon() {
    if (!flushDue) {
      flushDue = true;
      pool.caller.loop.atEndOfRound(
          () -> {
            flushDue = false;
            channel.flush();
          });
    }
  }

  private @Nullable StreamReader readerOf(int id) {
    Http2Stream stream = streams.stream(id);
    return stream == null ? null : stream.getProperty(readerKey);
  }

  private final class CodecBuilder
      extends AbstractHttp2ConnectionHandlerBuilder<Http2ConnectionHandler, CodecBuilder> {
    Http2ConnectionHandler build(Frames frames) {
      connection(streams);
      frameListener(frames);
      gracefulShutdownTimeoutMillis(0);
      initialSettings(
          Http2Settings.defaultSettings()
              .pushEnabled(false)
              .maxHeaderListSize(ResponseReader.MAX_HEAD)
              .initialWindowSize(WINDOW_BYTES));
      return build();
    }

    @Override
    protected Http2ConnectionHandler build(
        Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
      return new Http2ConnectionHandler(decoder, encoder, settings) {
        @Override
        protected void onStreamError(
            ChannelHandlerContext context,
            boolean outbound,
            Throwable cause,
            Http2Exception.StreamException error) {
          StreamReader reader = readerOf(error.streamId());
          if (reader != null) {
            reader.fail(cause);
          }
          super.onStreamError(context, outbound, cause, error);
        }
      };
    }
  }

  private final class Frames extends Http2EventAdapter {
    private final Runnable onSettings;

    Frames(Runnable onSettings) {
      this.onSettings = onSettings;
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int id,
        Http2Headers headers,
        int dependency,
        short weight,
        boolean exclusive,
        int padding,
        boolean ends) {
      StreamReader reader = readerOf(id);
      if (reader != null) {
        reader.takeHead(headers);
        endIf(ends, id, reader);
      }
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean ends) {
      int consumed = data.readableBytes() + padding;
      StreamReader reader = readerOf(id);
      if (reader != null) {
        reader.takeData(data);
        endIf(ends, id, reader);
      }
      return consumed;
    }

    private void endIf(boolean ends, int id, StreamReader reader) {
      if (ends) {
        reader.end();
        Http2Stream stream = streams.stream(id);
        if (stream != null && stream.state() == Http2Stream.State.OPEN) {
          cancel(stream); // The service has answered without the rest of the request.
        }
      }
    }

    @Override
    public void onGoAwayReceived(int lastId, long error, ByteBuf debugData) {
      int accepted = lastId < firstId ? 0 : (lastId - firstId) / 2 + 1;
      if (accepted < sent) {
        pool.requestsPerConnection.cutOffAfter(accepted);
      }
      retire();
    }

    @Override
    public void onStreamClosed(Http2Stream stream) {
      StreamReader reader = stream.removeProperty(readerKey);
      if (reader == null) {
        return;
      }
      if (sent == life && requests == 1 && channel.isActive() && !streams.goAwayReceived()) {
        pool.requestsPerConnection.allowed(life);
      }
      reader.closed();
      ended();
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) {
      onSettings.run();
    }
  }

  /** Lies between the codec and the socket, or TLS. */
  private final class Gate extends ChannelDuplexHandler {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      heardAt = HttpCaller.millis();
      context.fireChannelRead(bytes);
    }

    /** Gives the connection up, rather than let out requests that a pause has made too late. */
    @Override
    public void flush(ChannelHandlerContext context) {
      unflushed.removeIf(Written::isGone);
      long sendBy = Long.MAX_VALUE;
      for (Written written : unflushed) {
        sendBy = Math.min(sendBy, written.request.sendBy);
      }
      if (HttpCaller.millis() > sendBy) {
        // Past the other handlers, since TLS would send what it holds before it closed.
        requireNonNull(context.pipeline().firstContext()).close();
      } else {
        context.flush();
        unflushed.removeIf(Written::isGone);
      }
    }
  }

  private static final class Closer extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      ConnectionErrors.close(context, cause);
    }
  }
}
