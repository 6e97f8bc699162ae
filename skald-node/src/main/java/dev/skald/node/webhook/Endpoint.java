package dev.skald.node.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.Webhook;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.webhook.EventDelivery;
import dev.skald.model.deploy.Agreement;
import dev.skald.model.wire.Format;
import dev.skald.node.http.Answer;
import dev.skald.node.http.Headers;
import dev.skald.node.http.Rejection;
import dev.skald.node.http.Router;
import dev.skald.node.thread.TimedTask;
import dev.skald.node.webhook.Translator.Deliver;
import dev.skald.node.webhook.Translator.Next;
import dev.skald.node.webhook.Translator.Reply;
import io.netty.util.AsciiString;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one webhook for all of a node's loops. The application's verifier and mapping run on its
 * own few threads, so that neither a flood of forgeries nor code that hangs can hold up a loop.
 */
public final class Endpoint {
  private static final Logger LOG = LoggerFactory.getLogger(Endpoint.class);
  private static final int THREADS = 4;
  private static final int MAX_WAITING = 1024;

  private final String name;
  private final @Nullable Instant drainedAt;
  private final Translator<?> translator;
  private final Supplier<Agreement> agreement;
  private final Duration timeout;
  private final ThreadPoolExecutor threads;

  Endpoint(
      Webhook<?> webhook,
      Translator<?> translator,
      Supplier<Agreement> agreement,
      Duration timeout) {
    this.agreement = agreement;
    name = webhook.name();
    drainedAt = webhook.drainedAt();
    this.translator = translator;
    this.timeout = timeout;
    threads =
        new ThreadPoolExecutor(
            THREADS,
            THREADS,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_WAITING),
            Thread.ofPlatform().name("skald-webhook-" + name + "-", 1).daemon().factory());
  }

  /** Serves a request that came to {@code loop}, on which alone it calls {@code core}. */
  public Router.Action serve(
      Headers headers, Executor loop, BiConsumer<Request, Consumer<Response>> core) {
    return (body, done) -> {
      Consumer<Answer> logged = answer -> done.accept(log(answer));
      translateAside(headers, body)
          .thenAccept(n -> loop.execute(() -> follow(n, loop, core, logged)));
    };
  }

  private CompletableFuture<Next> translateAside(Headers headers, byte[] body) throws Rejection {
    CompletableFuture<Next> next = new CompletableFuture<>();
    TimedTask task = new TimedTask(() -> next.complete(translate(headers, body)));
    try {
      threads.execute(task);
    } catch (RejectedExecutionException full) {
      throw new Rejection(429, "This webhook has too many requests under way");
    }
    return next.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(
            late -> {
              task.timeOut();
              return new Reply(Answer.problem(503, "The webhook's code did not finish in time"));
            });
  }

  private Next translate(Headers headers, byte[] body) {
    try {
      return translator.translate(
          header -> String.join(",", headers.all(AsciiString.of(header))), body, Instant.now());
    } catch (Throwable e) {
      LOG.error("The code of the webhook {} failed", name, e);
      return new Reply(Answer.problem(500, "The webhook's code failed; see the node's log"));
    }
  }

  private void follow(
      Next next,
      Executor loop,
      BiConsumer<Request, Consumer<Response>> core,
      Consumer<Answer> done) {
    switch (next) {
      case Reply(var answer) -> done.accept(answer);
      case Deliver(var event) ->
          new EventDelivery(
                  event,
                  (request, then) -> loop.execute(() -> core.accept(request, then)),
                  response -> done.accept(Answer.of(response)))
              .start(agreement.get().keys(), agreement.get().writes(Format.V7), drainedAt);
    }
  }

  /** Leaves out what strangers and overload cause, which the metrics count. */
  private Answer log(Answer answer) {
    int status = answer.status();
    if (status >= 400 && status <= 500 && status != 401 && status != 429) {
      LOG.warn("The webhook {} did not take an event: {}", name, new String(answer.body(), UTF_8));
    }
    return answer;
  }

  void close() {
    threads.shutdownNow();
  }
}
