package dev.skald.node.outbound;

import dev.skald.api.Http;
import dev.skald.core.port.NotSentException;
import dev.skald.core.usercode.Failure;
import dev.skald.node.http.WholeResponse;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One HTTP request, from when it is asked for until it has an outcome. */
final class OutboundRequest {
  final Origin origin;
  final RequestMessage message;
  final long sendBy;
  final CompletableFuture<Http.Response> outcome = new CompletableFuture<>();
  TimeOuts.@Nullable TimeOut timer;

  /** Completes the outcome on the loop that asked. All else happens on the loop that sends it. */
  private final Executor asker;

  /** Ends the connection or stream on which the service may have it. Without one, it can't have. */
  private @Nullable Runnable abort;

  private boolean ended;

  /** Throws IllegalArgumentException for anything that could be read as another request. */
  OutboundRequest(Http.Request request, long sendBy, Executor asker) {
    this.sendBy = sendBy;
    this.asker = asker;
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

  /**
   * From now on it may have had its effect, whatever the peer says: HAProxy answers REFUSED_STREAM
   * for requests that it has forwarded. See journal/unprocessed-requests.md.
   */
  void leavesOn(Runnable abortCarrier) {
    abort = abortCarrier;
  }

  ChannelFuture writeHttp1(Channel connection, Pool pool) {
    Object encoded = message.forHttp1(connection.alloc(), pool.authority, pool.forwarder());
    leavesOn(connection::close);
    ChannelFuture written = connection.writeAndFlush(encoded);
    if (written.isSuccess()) {
      return written;
    }
    return written.addListener(
        done -> {
          if (!done.isSuccess()) {
            fail(done.cause());
          }
        });
  }

  /** Takes an answer that has all arrived, though its body may go on in the share's file. */
  void answer(WholeResponse start, AnswerBudget.Share share) {
    stopTimer(); // It would close a connection that may by then carry another request.
    share.end(
        start.body(),
        (body, taken) -> {
          Http.Response response =
              CompressedResponse.ifDeclared(
                  new WholeResponse(start.status(), start.headers(), body, start.keepAlive()));
          ended = true;
          asker.execute(
              () -> {
                outcome.complete(response);
                taken.run();
              });
        },
        this::fail);
  }

  void fail(Throwable cause) {
    stopTimer();
    if (ended) {
      return;
    }
    ended = true;
    Runnable carrier = abort;
    Throwable failure = carrier == null ? notSent(cause) : cause;
    if (carrier != null) {
      carrier.run();
    }
    asker.execute(() -> outcome.completeExceptionally(failure));
  }

  static NotSentException notSent(Throwable cause) {
    return new NotSentException("the request was not sent: " + Failure.describe(cause), cause);
  }

  private void stopTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }
}
