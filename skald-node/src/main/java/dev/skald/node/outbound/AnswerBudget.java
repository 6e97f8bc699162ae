package dev.skald.node.outbound;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Bounds what one loop holds of answers that have partly arrived. Small answers always get through,
 * and so does each service's oldest large one, so that no service can stop another.
 *
 * <p>With half of the budget in use, other HTTP/1.1 answers are left in their sockets. An unread
 * HTTP/2 stream would stop its whole connection, so those go on, and fail once all is in use.
 */
final class AnswerBudget {
  private static final int SMALL_BYTES = 16 << 10;

  private final long limit;

  /** By service, the oldest first. */
  private final Map<String, SequencedSet<Meter>> large = new HashMap<>();

  private final Set<Meter> paused = new LinkedHashSet<>();
  private long held;

  AnswerBudget(long limit) {
    this.limit = limit;
  }

  /** Goes just before the handler that gathers a connection's or a stream's answers. */
  ChannelHandler meter(Channel channel, String service) {
    return new Meter(channel, large.computeIfAbsent(service, unused -> new LinkedHashSet<>()));
  }

  private final class Meter extends ChannelDuplexHandler {
    private final Channel channel;
    private final SequencedSet<Meter> ofService;
    private long own;
    private boolean dropped;

    Meter(Channel channel, SequencedSet<Meter> ofService) {
      this.channel = channel;
      this.ofService = ofService;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof LastHttpContent) {
        release();
      } else if (message instanceof HttpContent part && !dropped) {
        add(context, part.content().readableBytes());
      }
      if (dropped) {
        ReferenceCountUtil.release(message);
      } else {
        context.fireChannelRead(message);
      }
    }

    private void add(ChannelHandlerContext context, int bytes) {
      own += bytes;
      held += bytes;
      if (own <= SMALL_BYTES) {
        return;
      }
      ofService.add(this);
      if (held <= limit / 2 || equals(ofService.getFirst())) {
        return;
      }
      if (!(channel instanceof Http2StreamChannel)) {
        paused.add(this);
        channel.config().setAutoRead(false);
      } else if (held > limit) {
        dropped = true;
        release();
        context.fireExceptionCaught(
            new IOException("its answer was dropped, since too many large ones came at once"));
      }
    }

    /** The handler that gathers the answer would ask for more by itself. */
    @Override
    public void read(ChannelHandlerContext context) {
      if (!paused.contains(this)) {
        context.read();
      }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      release();
    }

    private void release() {
      held -= own;
      own = 0;
      if (ofService.remove(this) && !ofService.isEmpty()) {
        ofService.getFirst().resume();
      }
      resume();
      if (held <= limit / 2 && !paused.isEmpty()) {
        List.copyOf(paused).forEach(Meter::resume);
      }
    }

    private void resume() {
      if (paused.remove(this)) {
        channel.config().setAutoRead(true);
      }
    }
  }
}
