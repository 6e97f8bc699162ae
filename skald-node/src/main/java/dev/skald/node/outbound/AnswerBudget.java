package dev.skald.node.outbound;

import static dev.skald.node.outbound.ResponseReader.MAX_RESPONSE;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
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
 * rest of a large answer goes to a {@link SpillFile}, so that no answer waits for another.
 */
final class AnswerBudget {
  private static final int SMALL_BYTES = 16 << 10;

  private final long limit;
  private final SpillFile file;
  private final ScheduledExecutorService loop;

  /**
   * They run one to a round, so that each answer's action can read it before the next is loaded.
   */
  private final Queue<Runnable> loads = new ArrayDeque<>();

  private long held;

  AnswerBudget(long limit, SpillFile file, ScheduledExecutorService loop) {
    this.limit = limit;
    this.file = file;
    this.loop = loop;
  }

  Meter newMeter() {
    return new Meter();
  }

  private void scheduleLoad() {
    var unused = loop.schedule(this::loadNext, 1, TimeUnit.MILLISECONDS);
  }

  private void loadNext() {
    Runnable load = loads.remove();
    if (!loads.isEmpty()) {
      scheduleLoad();
    }
    load.run();
  }

  /**
   * Goes just before the handler that gathers a connection's or a stream's answers. The parts that
   * it spills reach that handler empty.
   */
  final class Meter extends ChannelInboundHandlerAdapter {
    private int inMemory;
    private SpillFile.@Nullable Tail tail;
    private boolean failed;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      try {
        if (!failed && message instanceof HttpContent part && part.content().isReadable()) {
          add(part.content());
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

    boolean hasSpilled() {
      return tail != null;
    }

    /** Ends an answer that {@link #hasSpilled}, and later gives its whole body. */
    void load(byte[] start, Consumer<byte[]> onBody, Consumer<IOException> onFailure) {
      SpillFile.Tail rest = requireNonNull(tail);
      int charged = inMemory;
      tail = null;
      inMemory = 0;
      if (loads.isEmpty()) {
        scheduleLoad();
      }
      loads.add(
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
