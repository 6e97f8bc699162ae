package dev.skald.client;

import static java.util.Objects.requireNonNull;

import dev.skald.model.json.AnswerJson;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Sends untyped requests to a cluster, and repeats them on other nodes until they are settled. */
public final class Transport implements AutoCloseable {
  private final ClientOptions options;
  private final HttpClient http;
  private final Router router;
  private final FailureDetector detector;
  private final SagaStreams streams;

  /** The only history of the cluster in which sagas may start, or empty for any. */
  volatile String history = "";

  private final ScheduledExecutorService ticker =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("skald-client-timer").factory());

  // Its idle threads end by themselves, so it is never shut down and never rejects a completion.
  private final Executor executor =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().daemon().name("skald-client-", 1).factory());

  public Transport(ClientOptions options) {
    this.options = options;
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .executor(executor)
            .connectTimeout(options.attemptTimeout().dividedBy(2));
    options.tls().ifPresent(builder::sslContext);
    if (!options.nodes().stream().allMatch(ClientOptions::isHttps)) {
      builder.proxy(HttpClient.Builder.NO_PROXY); // The JVM's proxy could read the token.
    }
    http = builder.build();
    detector =
        new FailureDetector(
            options.nodes().size(),
            node -> exchange(node, HttpCall.of("GET", "health"), new CompletableFuture<>()));
    router = new Router(options, detector, this::attempt, System::nanoTime);
    streams = new SagaStreams(this, options);
    long tick = FailureDetector.TICK_MILLIS;
    ticker.scheduleWithFixedDelay(detector::tick, tick, tick, TimeUnit.MILLISECONDS);
    ticker.scheduleWithFixedDelay(streams::tick, tick, tick, TimeUnit.MILLISECONDS);
  }

  /**
   * Sends a request that is safe to repeat. Gives the body of a 2xx answer, and otherwise fails
   * with a {@link SkaldException}.
   */
  public CompletableFuture<JsonNode> send(HttpCall call) {
    return send(call, deadline() + call.hold().toNanos());
  }

  /** As {@link #send}, for a request that may be repeated only while it has had no effect. */
  public CompletableFuture<JsonNode> sendOnce(HttpCall call) {
    return send(call, deadline() + call.hold().toNanos(), false, 0, false);
  }

  CompletableFuture<JsonNode> send(HttpCall call, long deadline) {
    if (System.nanoTime() - deadline > 0) {
      return CompletableFuture.failedFuture(Answer.QUEUED_TOO_LONG.failure(false, ""));
    }
    return send(call, deadline, true, 0, false);
  }

  private CompletableFuture<JsonNode> send(
      HttpCall call, long deadline, boolean repeatable, int failures, boolean earlierUnknown) {
    router.refreshIfDue();
    return attempt(router.pick(call.hash(), failures), call)
        .thenCompose(
            answer -> {
              if (answer.succeeded()) {
                return CompletableFuture.completedFuture(answer.body());
              }
              long wait = Backoff.nanos(failures, answer.retryAfter());
              if (!answer.worthRetrying()
                  || (answer.unknown() && !repeatable)
                  || System.nanoTime() + wait - deadline > 0) {
                throw call.writes() || (answer.says(410) && call.path().startsWith("/v1/sagas/"))
                    ? answer.failure(earlierUnknown, call.idempotencyKey())
                    : answer.failureOfRead();
              }
              boolean unknown = earlierUnknown || answer.unknown();
              return sleep(wait)
                  .thenCompose(unused -> send(call, deadline, repeatable, failures + 1, unknown));
            });
  }

  /** One attempt on one node. The future never fails. */
  CompletableFuture<Answer> attempt(int node, HttpCall call) {
    CompletableFuture<Answer> outcome = new CompletableFuture<>();
    FailureDetector.Pending pending = () -> outcome.completeExceptionally(new TimeoutException());
    detector.watch(node, pending);
    return exchange(node, call, outcome)
        .whenComplete((answer, failure) -> detector.unwatch(node, pending));
  }

  /** Failing {@code outcome} gives the exchange up. */
  private CompletableFuture<Answer> exchange(
      int node, HttpCall call, CompletableFuture<Answer> outcome) {
    URI base = options.nodes().get(node);
    CountedBody body = new CountedBody(call);
    CompletableFuture<HttpResponse<byte[]>> exchange;
    try {
      exchange = http.sendAsync(request(base, call, body), HttpResponse.BodyHandlers.ofByteArray());
    } catch (RuntimeException e) {
      return CompletableFuture.supplyAsync(
          () -> Answer.local(400, "The request could not be made: " + e.getMessage(), false),
          executor);
    }
    exchange
        .thenAccept(response -> outcome.complete(read(node, response)))
        .whenComplete(
            (unused, failure) -> {
              if (failure != null) {
                outcome.completeExceptionally(failure);
              }
            });
    // HttpRequest.timeout would stop counting at the headers, and a node can pause after those.
    return outcome
        .orTimeout(options.attemptTimeout().plus(call.hold()).toNanos(), TimeUnit.NANOSECONDS)
        .handleAsync(
            (answer, failure) -> {
              if (failure == null) {
                detector.heard(node);
                return body.copies() > 1 ? answer.withUnknown(true) : answer;
              }
              detector.avoid(node);
              exchange.cancel(true);
              Answer none = unanswered(node, failure);
              return body.copies() > 0 ? none.withUnknown(true) : none;
            },
            executor);
  }

  /** Throws IllegalArgumentException if the token can't be sent. */
  CompletableFuture<WebSocket> openStream(int node, String token, WebSocket.Listener listener) {
    URI base = options.nodes().get(node);
    String path = HttpCall.of("GET", "v1", "stream").query("history", history).path();
    String rest = base.toString().substring(base.getScheme().length()) + path;
    return http.newWebSocketBuilder()
        .header("Authorization", "Bearer " + ClientOptions.checkToken(token))
        .connectTimeout(options.attemptTimeout())
        .buildAsync(URI.create((ClientOptions.isHttps(base) ? "wss" : "ws") + rest), listener);
  }

  CompletableFuture<Void> sleep(long nanos) {
    return CompletableFuture.runAsync(
        () -> {}, CompletableFuture.delayedExecutor(nanos, TimeUnit.NANOSECONDS, executor));
  }

  /** When a request that is made now is given up, by {@link System#nanoTime}. */
  long deadline() {
    return System.nanoTime() + options.timeout().toNanos();
  }

  Executor executor() {
    return executor;
  }

  FailureDetector detector() {
    return detector;
  }

  SagaStreams streams() {
    return streams;
  }

  Router router() {
    return router;
  }

  /** Closes the connections at once. */
  @Override
  public void close() {
    ticker.shutdownNow();
    streams.close();
    http.shutdownNow();
  }

  private HttpRequest request(URI base, HttpCall call, CountedBody body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(base + call.path()))
            .method(call.method(), body)
            .header("Authorization", "Bearer " + ClientOptions.checkToken(options.token().get()));
    String path = call.path().split("\\?", 2)[0];
    if (path.contains("%")) {
      request.header("Skald-Path", path); // A proxy that decodes it could make it another key's.
    }
    if (body.contentLength() > 0) {
      request.header("Content-Type", "application/json");
    }
    if (!call.idempotencyKey().isEmpty()) {
      request.header("Idempotency-Key", call.idempotencyKey());
    }
    if (call.hold().isPositive()) {
      request.header("Prefer", "wait=" + call.hold().toSeconds());
    }
    call.trace().forEachHeader(request::header);
    return request.build();
  }

  private Answer read(int node, HttpResponse<byte[]> response) {
    Duration retryAfter =
        response
            .headers()
            .firstValue("Retry-After")
            .filter(seconds -> seconds.matches("\\d{1,6}"))
            .map(seconds -> Duration.ofSeconds(Long.parseLong(seconds)))
            .orElse(Duration.ZERO);
    return read(node, response.statusCode(), response.body(), retryAfter);
  }

  Answer read(int node, int status, byte[] body, Duration retryAfter) {
    JsonNode json = Objects.requireNonNullElse(AnswerJson.tree(body), MissingNode.getInstance());
    return Answer.of(options.nodes().get(node).getAuthority(), status, json, retryAfter);
  }

  Answer silent(int node) {
    return unanswered(node, new TimeoutException());
  }

  Answer unanswered(int index, Throwable failure) {
    URI node = options.nodes().get(index);
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return switch (requireNonNull(cause)) {
      case ConnectException unused -> Answer.local(503, "Could not connect to " + node, false);
      case HttpConnectTimeoutException unused ->
          Answer.local(503, "Could not connect to " + node + " in time", false);
      // The JDK gives this name to any break in a TLS exchange, even one after a request.
      case SSLHandshakeException e ->
          Answer.local(503, "TLS with " + node + " failed: " + e.getMessage(), !distrusted(e));
      case TimeoutException unused -> Answer.local(503, node + " did not answer in time", true);
      default -> Answer.local(503, "The connection to " + node + " broke: " + cause, true);
    };
  }

  /** Whether this client refused the node's certificate, and so sent nothing. */
  private static boolean distrusted(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(CertificateException.class::isInstance);
  }
}
