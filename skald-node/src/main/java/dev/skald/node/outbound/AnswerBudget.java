package dev.skald.node.outbound;

import static dev.skald.node.outbound.ResponseReader.MAX_RESPONSE;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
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
  private static final int BYTES_A_PASS = 1 << 20;

  /** A use of the file, which waits for a pass that has room for its bytes. */
  private record Turn(int bytes, Runnable work) {}

  private final long limit;
  private final SpillFile file;
  private final ScheduledExecutorService loop;
  private final Queue<Turn> turns = new ArrayDeque<>();
  private boolean passDue;
  private long held;

  /** Large answers that wait for another loop to take them. */
  private final AtomicLong onTheirWay = new AtomicLong();

  AnswerBudget(long limit, SpillFile file, ScheduledExecutorService loop) {
    this.limit = limit;
    this.file = file;
    this.loop = loop;
  }

  Meter newMeter() {
    return new Meter();
  }

  /** For an HTTP/2 stream. That never waits for a turn, since it would stop its connection. */
  Share newShare() {
    return new Share();
  }

  private void enqueue(int bytes, Runnable work) {
    if (!passDue) {
      schedulePass();
    }
    turns.add(new Turn(bytes, work));
  }

  private void schedulePass() {
    passDue = true;
    var unused = loop.schedule(this::runPass, 1, TimeUnit.MILLISECONDS);
  }

  private void runPass() {
    int left = onTheirWay.get() < limit ? BYTES_A_PASS : 0;
    while (left > 0 && !turns.isEmpty()) {
      Turn turn = turns.remove();
      left -= turn.bytes;
      turn.work.run();
    }
    passDue = false;
    if (!turns.isEmpty()) {
      schedulePass();
    }
  }

  /** Takes a whole body, and what to run, on any thread, once the loop that asked has it. */
  interface Taker {
    void take(byte[] body, Runnable taken);
  }

  /** What one answer at a time holds. */
  final class Share {
    private int inMemory;
    private SpillFile.@Nullable Tail tail;

    /** Counts the bytes, or consumes them if they spill. */
    void add(ByteBuf bytes) throws IOException {
      if (inMemory + (tail == null ? 0 : tail.size()) + bytes.readableBytes() > MAX_RESPONSE) {
        throw new TooLongFrameException();
      }
      if (tail == null && (inMemory < SMALL_BYTES || held + onTheirWay.get() < limit)) {
        inMemory += bytes.readableBytes();
        held += bytes.readableBytes();
        return;
      }
      if (tail == null) {
        tail = file.newTail();
      }
      tail.append(bytes);
    }

    /** Ends an answer that has all arrived. If it has spilled, its whole body is given later. */
    void end(byte[] start, Taker taker, Consumer<IOException> onFailure) {
      SpillFile.Tail rest = tail;
      if (rest == null) {
        release();
        handOver(start, taker);
        return;
      }
      int charged = inMemory;
      tail = null;
      inMemory = 0;
      // It ends its pass, so that its action can read it before the next is loaded.
      enqueue(
          BYTES_A_PASS,
          () -> {
            held -= charged;
            try (rest) {
              handOver(rest.readAfter(start), taker);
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
  }

  private void handOver(byte[] body, Taker taker) {
    int bytes = body.length;
    if (bytes <= SMALL_BYTES) {
      taker.take(body, () -> {});
    } else {
      onTheirWay.addAndGet(bytes);
      taker.take(body, () -> onTheirWay.addAndGet(-bytes));
    }
  }

  /**
   * Goes just before the handler that gathers an HTTP/1.1 connection's answers. The parts that it
   * spills reach that handler empty.
   */
  final class Meter extends ChannelDuplexHandler {
    final Share share = new Share();
    private boolean failed;
    private boolean paused;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      try {
        if (!failed && message instanceof HttpContent part && part.content().isReadable()) {
          share.add(part.content());
          if (share.tail != null && !paused) {
            setPaused(context.channel(), true);
            enqueue(BYTES_A_READ, () -> setPaused(context.channel(), false));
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

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      share.release();
    }
  }
}
