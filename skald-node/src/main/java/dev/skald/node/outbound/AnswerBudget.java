package dev.skald.node.outbound;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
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
import java.util.concurrent.TimeUnit;

/**
 * Bounds what one loop holds of answers that have partly arrived. Small answers always get through,
 * and so does one large one of each service, so that no service can stop another. That is the
 * oldest, unless it arrives slowly.
 *
 * <p>With half of the budget in use, other HTTP/1.1 answers are left in their sockets. An unread
 * HTTP/2 stream would stop its whole connection, so those go on, and fail once all is in use.
 */
final class AnswerBudget {
  private static final int SMALL_BYTES = 16 << 10;

  // An answer that brings less than this in this time lets the next have its turn.
  private static final int LEAST_BYTES_A_TURN = 64 << 10;
  private static final long TURN_MILLIS = 200;

  private final long limit;

  /** By service. */
  private final Map<String, Line> large = new HashMap<>();

  private final Set<Meter> paused = new LinkedHashSet<>();
  private long held;

  AnswerBudget(long limit) {
    this.limit = limit;
  }

  /** Goes just before the handler that gathers a connection's or a stream's answers. */
  ChannelHandler meter(Channel channel, String service) {
    return new Meter(channel, large.computeIfAbsent(service, unused -> new Line()));
  }

  /** One service's large answers. It is the first one's turn. */
  private final class Line {
    final SequencedSet<Meter> answers = new LinkedHashSet<>();
    private boolean watching;

    /** Those that wait hold the budget, so none of it comes free while a slow one has the turn. */
    void watch(EventLoop loop) {
      if (watching) {
        return;
      }
      watching = true;
      Meter first = answers.getFirst();
      long before = first.own;
      var unused =
          loop.schedule(
              () -> {
                watching = false;
                if (answers.stream().noneMatch(paused::contains)) {
                  return;
                }
                if (first.equals(answers.getFirst()) && first.own - before < LEAST_BYTES_A_TURN) {
                  answers.addLast(first);
                  answers.getFirst().resume();
                }
                watch(loop);
              },
              TURN_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }

  private final class Meter extends ChannelDuplexHandler {
    private final Channel channel;
    private final Line line;
    private long own;
    private boolean dropped;

    Meter(Channel channel, Line line) {
      this.channel = channel;
      this.line = line;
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
      line.answers.add(this);
      if (held <= limit / 2 || equals(line.answers.getFirst())) {
        return;
      }
      if (!(channel instanceof Http2StreamChannel)) {
        paused.add(this);
        channel.config().setAutoRead(false);
        line.watch(channel.eventLoop());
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
      if (line.answers.remove(this) && !line.answers.isEmpty()) {
        line.answers.getFirst().resume();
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
