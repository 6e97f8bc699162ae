package dev.skald.node.outbound;

import dev.skald.api.Http;
import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request, from when it is asked for until it has an outcome. */
final class Call {
  final Origin origin;
  final byte[] bytes;
  final boolean head;
  final CompletableFuture<Http.Response> outcome = new CompletableFuture<>();
  @Nullable Future<?> timer;

  /** The connection that is opening for it, or carrying it. */
  @Nullable Channel channel;

  Call(Http.Request request) {
    origin = Origin.of(request.uri());
    bytes = RequestBytes.of(request);
    head = request.method().equals("HEAD");
  }

  void succeed(Http.Response response) {
    stopTimer();
    outcome.complete(response);
  }

  void fail(Throwable cause) {
    stopTimer();
    if (outcome.completeExceptionally(cause) && channel != null) {
      channel.close();
    }
  }

  private void stopTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
