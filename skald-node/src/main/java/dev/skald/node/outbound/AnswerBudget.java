package dev.skald.node.outbound;

import static dev.skald.node.outbound.ResponseReader.MAX_RESPONSE;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds what one loop holds of answers that have partly arrived. A large answer is read only while
 * there is room for it, and is otherwise left in its socket. Slow answers have room in only three
 * quarters of the budget, which leaves the rest to quick ones.
 *
 * <p>Those that wait may hold all the room, so each service has a few passes, whose holders are
 * read regardless. A pass is kept until its answer ends, which is what bounds the excess.
 *
 * <p>An unread HTTP/2 stream would stop its whole connection, so one that has no room fails. For
 * that reason those streams may always share half a budget, whatever the others hold.
 */
final class AnswerBudget {
  private static final int SMALL_BYTES = 16 << 10;
  private static final int BYTES_A_READ = 64 << 10;

  /** An answer is slow once it has been read for this long. */
  private static final long QUICK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int PASSES = 3;

  /** The last pass is only for an answer that is this many times quicker than every holder. */
  private static final int QUICKER = 4;

  /** In this time, bytes come to count e times less towards an answer's recent pace. */
  private static final double RECENT_NANOS = QUICK_NANOS / 2.0;

  private static final long REVIEW_MILLIS = 200;

  private final long limit;
  private final LongSupplier nanos;

  /** By service. */
  private final Map<String, Set<Meter>> passes = new HashMap<>();

  private final Set<Meter> paused = new LinkedHashSet<>();
  private final Set<Meter> largeStreams = new LinkedHashSet<>();
  private long held;
  private long heldByStreams;
  private boolean reviewDue;

  AnswerBudget(long limit) {
    this(limit, System::nanoTime);
  }

  AnswerBudget(long limit, LongSupplier nanos) {
    this.limit = limit;
    this.nanos = nanos;
  }

  /** Goes just before the handler that gathers a connection's or a stream's answers. */
  ChannelHandler meter(Channel channel, String service) {
    return new Meter(channel, passes.computeIfAbsent(service, unused -> new HashSet<>()));
  }

  /** Gives what room there is to those that have waited longest, and passes to the quickest. */
  private void review() {
    long coming = 0;
    for (Meter answer : List.copyOf(paused)) {
      if (paused.contains(answer) && answer.findsRoom(coming)) {
        coming += BYTES_A_READ;
        answer.resume();
      }
    }
    for (Meter answer : byDuration(paused)) {
      if (paused.contains(answer) && answer.getsPass()) {
        answer.resume();
      }
    }
  }

  private List<Meter> byDuration(Set<Meter> answers) {
    long now = nanos.getAsLong();
    return answers.stream().sorted(Comparator.comparingDouble(one -> one.duration(now))).toList();
  }

  /** The holder of a pass may stall, which no event tells of. */
  private void reviewSoon(EventLoop loop) {
    if (reviewDue || paused.isEmpty()) {
      return;
    }
    reviewDue = true;
    var unused =
        loop.schedule(
            () -> {
              reviewDue = false;
              review();
              reviewSoon(loop);
            },
            REVIEW_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  private final class Meter extends ChannelDuplexHandler {
    private final Channel channel;
    private final boolean stream;
    private final Set<Meter> passHolders;

    /** What the answer's head declares, or zero. */
    private long length;

    private long received;

    /** Its part of {@link #held}: what it has received, or its length once that is set aside. */
    private long charged;

    /** When its body began, moved on by each pause, which is not the service's doing. */
    private long beganAt;

    /** What it had received by {@link #recentAt}, each part weighed by how recent it was then. */
    private double recent;

    /** By {@link #nanosRead}, as is {@link #passAt}. */
    private long recentAt;

    private long passAt;
    private long pausedAt;
    private boolean dropped;

    Meter(Channel channel, Set<Meter> passHolders) {
      this.channel = channel;
      this.passHolders = passHolders;
      stream = channel instanceof Http2StreamChannel;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof LastHttpContent) {
        release();
      } else if (message instanceof HttpResponse head) {
        length =
            Math.clamp(head.headers().getInt(HttpHeaderNames.CONTENT_LENGTH, 0), 0, MAX_RESPONSE);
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
      long now = nanos.getAsLong();
      if (received == 0) {
        beganAt = now;
        recent = 0;
        recentAt = 0;
      }
      recent = recentBytes(now) + bytes;
      recentAt = nanosRead(now);
      received += bytes;
      charge(Math.max(charged, received));
      if (received <= SMALL_BYTES || paused.contains(this)) {
        return;
      }
      if (stream) {
        largeStreams.add(this);
      }
      if (findsRoom(0) || passHolders.contains(this)) {
        return;
      }
      if (stream) { // The one that is furthest on should not be the one to fail.
        byDuration(largeStreams).forEach(Meter::getsPass);
      }
      if (getsPass()) {
        return;
      }
      if (stream) {
        dropped = true;
        release();
        context.fireExceptionCaught(
            new IOException("its answer was dropped, since too many large ones came at once"));
      } else {
        pausedAt = nanos.getAsLong();
        paused.add(this);
        channel.config().setAutoRead(false);
        reviewSoon(channel.eventLoop());
      }
    }

    /**
     * A slow answer takes room for its whole length, if it gives one: many that each had a part of
     * theirs would all have to wait.
     */
    private boolean findsRoom(long coming) {
      if (charged > received) {
        return true;
      }
      if (stream) {
        return held <= limit || heldByStreams <= limit / 2;
      }
      if (nanosRead(nanos.getAsLong()) < QUICK_NANOS) {
        return held + coming <= limit;
      }
      long whole = Math.max(length, received);
      if (held + coming + whole - charged > limit / 4 * 3) {
        return false;
      }
      charge(whole);
      return true;
    }

    private boolean getsPass() {
      long now = nanos.getAsLong();
      if (passHolders.size() < PASSES
          && passHolders.stream().allMatch(holder -> mayOvertake(holder, now))
          && passHolders.add(this)) {
        passAt = nanosRead(now);
      }
      return passHolders.contains(this);
    }

    /**
     * One that was paused early has had no chance to show its pace, so all passes but the last go
     * to it as soon as the holders have proved slow.
     */
    private boolean mayOvertake(Meter holder, long now) {
      boolean overdue = holder.nanosRead(now) - holder.passAt >= QUICK_NANOS;
      return (overdue && passHolders.size() < PASSES - 1)
          || Math.max(holder.duration(now), holder.recentDuration(now)) >= QUICKER * duration(now);
    }

    /** How long the whole would take at its pace so far. A first burst counts as a second's. */
    private double duration(long now) {
      return (double) (QUICK_NANOS + nanosRead(now)) * expectedLength() / received;
    }

    /** How long the whole would take at its recent pace. It grows quickly during a stall. */
    private double recentDuration(long now) {
      return RECENT_NANOS * expectedLength() / recentBytes(now);
    }

    private double recentBytes(long now) {
      return recent * Math.exp((recentAt - nanosRead(now)) / RECENT_NANOS);
    }

    private long expectedLength() {
      return length > 0 ? length : MAX_RESPONSE;
    }

    private long nanosRead(long now) {
      return (paused.contains(this) ? pausedAt : now) - beganAt;
    }

    private void charge(long bytes) {
      held += bytes - charged;
      heldByStreams += stream ? bytes - charged : 0;
      charged = bytes;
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
      boolean large = received > SMALL_BYTES;
      charge(0);
      received = 0;
      if (large) {
        passHolders.remove(this);
        largeStreams.remove(this);
        resume();
        review();
      }
    }

    private void resume() {
      if (paused.remove(this)) {
        beganAt += nanos.getAsLong() - pausedAt;
        channel.config().setAutoRead(true);
      }
    }
  }
}
