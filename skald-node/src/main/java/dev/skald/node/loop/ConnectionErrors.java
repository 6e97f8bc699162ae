package dev.skald.node.loop;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameStreamException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes connections that have failed, and says why without letting anyone fill the log. */
public final class ConnectionErrors {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionErrors.class);
  private static final long QUIET_NANOS = Duration.ofSeconds(10).toNanos();

  /** Anyone can cause these, by hanging up or by breaking the protocol. */
  private static final List<Class<?>> OF_THE_OTHER_END =
      List.of(
          IOException.class,
          DecoderException.class,
          PrematureChannelClosureException.class,
          Http2Exception.class,
          Http2FrameStreamException.class);

  private static final AtomicLong QUIET_UNTIL = new AtomicLong(System.nanoTime());

  private ConnectionErrors() {}

  /** An exception's message may quote a token, so only that of an {@link Error} is logged. */
  public static void close(ChannelHandlerContext context, Throwable cause) {
    Object remote = context.channel().remoteAddress();
    String kind = cause.getClass().getName();
    if (OF_THE_OTHER_END.stream().anyMatch(type -> type.isInstance(cause))) {
      LOG.debug("Closing the connection with {}: {}", remote, kind);
    } else if (isTimeToLog()) {
      LOG.error(
          "Closing the connection with {} for an error. No other is logged for 10 s",
          remote,
          cause instanceof Error ? cause : withoutMessage(cause));
    }
    context.close();
  }

  private static boolean isTimeToLog() {
    long now = System.nanoTime();
    long until = QUIET_UNTIL.get();
    return now - until >= 0 && QUIET_UNTIL.compareAndSet(until, now + QUIET_NANOS);
  }

  private static Throwable withoutMessage(Throwable cause) {
    Throwable bare = new Throwable(cause.getClass().getName());
    bare.setStackTrace(cause.getStackTrace());
    return bare;
  }
}
