package dev.skald.node.outbound;

import dev.skald.api.Http;
import dev.skald.core.port.NotSentException;
import dev.skald.core.usercode.Failure;
import dev.skald.node.http.WholeResponse;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One HTTP request, from when it is asked for until it has an outcome. */
final class OutboundRequest {
  final Origin origin;
  final CompletableFuture<Http.Response> outcome = new CompletableFuture<>();
  TimeOuts.@Nullable TimeOut timer;

  private final RequestMessage message;
  private final long sendBy;

  /** The connection or stream on which the service may have got it. Without one, it can't have. */
  private @Nullable Channel carrier;

  private boolean turnedAway;

  /** Throws IllegalArgumentException for anything that could be read as another request. */
  OutboundRequest(Http.Request request, long sendBy) {
    this.sendBy = sendBy;
    origin = Origin.of(request.uri());
    message = new RequestMessage(request);
  }

  boolean isHead() {
    return message.isHead();
  }

  /** Whether it may no longer leave. After a pause, its timer would fire only once it had. */
  boolean tooLate() {
    return HttpCaller.millis() > sendBy;
  }

  ChannelFuture writeHttp1(Channel connection, Pool pool) {
    return write(
        connection, message.forHttp1(connection.alloc(), pool.authority, pool.forwarder()));
  }

  ChannelFuture writeHttp2(Channel stream, Pool pool) {
    return write(stream, message.forHttp2(pool.authority));
  }

  /** From now on it may have reached the service. */
  private ChannelFuture write(Channel channel, Object encoded) {
    carrier = channel;
    ChannelFuture written = channel.writeAndFlush(encoded);
    if (written.isSuccess()) {
      return written;
    }
    return written.addListener(
        done -> {
          if (!done.isSuccess() && channel.equals(carrier)) {
            fail(done.cause());
          }
        });
  }

  /**
   * The service has said that it did not process this, and never will. That is routine once, as
   * when it ends a connection, so the request is written again at no cost to its call.
   */
  void unprocessed(Pool pool, String how) {
    carrier = null;
    if (turnedAway || outcome.isDone()) {
      fail(new IOException(origin + " " + how));
    } else {
      turnedAway = true;
      pool.addAgain(this);
    }
  }

  void succeed(WholeResponse response) {
    stopTimer();
    outcome.complete(CompressedResponse.ifDeclared(response));
  }

  void fail(Throwable cause) {
    stopTimer();
    if (carrier == null) {
      outcome.completeExceptionally(notSent(cause));
    } else if (outcome.completeExceptionally(cause)) {
      carrier.close();
    }
  }

  static NotSentException notSent(Throwable cause) {
    return new NotSentException("the request was not sent: " + Failure.describe(cause), cause);
  }

  void stopTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }
}
