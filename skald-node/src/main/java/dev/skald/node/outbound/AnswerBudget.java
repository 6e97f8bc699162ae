package dev.skald.node.outbound;

import static dev.skald.node.outbound.ResponseReader.MAX_RESPONSE;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory that one loop holds of answers that have partly arrived. Once that is full, the
 * rest of a large answer goes to a {@link SpillFile}, so that no answer waits for another to end.
 * Those take turns at the file, since a round that read all their sockets could last for seconds.
 */
final class AnswerBudget {
  private static final int SMALL_BYTES = 16 << 10;
  private static final int BYTES_A_READ = 64 << 10;
  private static final int BYTES_A_ROUND = 1 << 20;

  /** A use of the file, which waits for a round that has room for its bytes. */
  private record Turn(int bytes, Runnable work) {}

  private final long limit;
  private final SpillFile file;
  private final ScheduledExecutorService loop;
  private final Queue<Turn> turns = new ArrayDeque<>();
  private boolean roundDue;
  private long held;

  AnswerBudget(long limit, SpillFile file, ScheduledExecutorService loop) {
    this.limit = limit;
    this.file = file;
    this.loop = loop;
  }

  Meter newMeter() {
    return new Meter();
  }

  private void enqueue(int bytes, Runnable work) {
    if (!roundDue) {
      scheduleRound();
    }
    turns.add(new Turn(bytes, work));
  }

  private void scheduleRound() {
    roundDue = true;
    var unused = loop.schedule(this::runRound, 1, TimeUnit.MILLISECONDS);
  }

  private void runRound() {
    for (int left = BYTES_A_ROUND; left > 0 && !turns.isEmpty(); ) {
      Turn turn = turns.remove();
      left -= turn.bytes;
      turn.work.run();
    }
    roundDue = false;
    if (!turns.isEmpty()) {
      scheduleRound();
    }
  }

  /**
   * Goes just before the handler that gathers a connection's or a stream's answers. The parts that
   * it spills reach that handler empty.
   */
  final class Meter extends ChannelDuplexHandler {
    private int inMemory;
    private SpillFile.@Nullable Tail tail;
    private boolean failed;
    private boolean paused;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      try {
        if (!failed && message instanceof HttpContent part && part.content().isReadable()) {
          add(part.content());
          if (tail != null) {
            awaitTurn(context.channel());
          }
        }
      } catch (IOException | TooLongFrameException cause) {
        failed = true;
        context.fireExceptionCaught(cause);
      }
      if (failed) {
        ReferenceCountUtil.release(message);
      } else {
        context.fireChannelRead(message);
      }
    }

    private void add(ByteBuf bytes) throws IOException {
      if (tail == null && (inMemory < SMALL_BYTES || held < limit)) {
        inMemory += bytes.readableBytes();
        held += bytes.readableBytes();
        return;
      }
      if (tail == null) {
        tail = file.newTail();
      }
      if (inMemory + tail.size() + bytes.readableBytes() > MAX_RESPONSE) {
        throw new TooLongFrameException();
      }
      tail.append(bytes);
    }

    /** An unread HTTP/2 stream would stop its connection, which limits its own reads anyway. */
    private void awaitTurn(Channel channel) {
      if (!paused && !(channel instanceof Http2StreamChannel)) {
        setPaused(channel, true);
        enqueue(BYTES_A_READ, () -> setPaused(channel, false));
      }
    }

    private void setPaused(Channel channel, boolean paused) {
      this.paused = paused;
      channel.config().setAutoRead(!paused);
    }

    /** The handler that gathers the answer would ask for more by itself. */
    @Override
    public void read(ChannelHandlerContext context) {
      if (!paused) {
        context.read();
      }
    }

    boolean hasSpilled() {
      return tail != null;
    }

    /** Ends an answer that {@link #hasSpilled}, and later gives its whole body. */
    void load(byte[] start, Consumer<byte[]> onBody, Consumer<IOException> onFailure) {
      SpillFile.Tail rest = requireNonNull(tail);
      int charged = inMemory;
      tail = null;
      inMemory = 0;
      // It ends its round, so that its action can read it before the next is loaded.
      enqueue(
          BYTES_A_ROUND,
          () -> {
            held -= charged;
            try (rest) {
              onBody.accept(rest.readAfter(start));
            } catch (IOException cause) {
              onFailure.accept(cause);
            }
          });
    }

    /** Ends any other answer. */
    void release() {
      held -= inMemory;
      inMemory = 0;
      if (tail != null) {
        tail.close();
        tail = null;
      }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      release();
    }
  }
}
