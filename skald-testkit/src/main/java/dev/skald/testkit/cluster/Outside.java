package dev.skald.testkit.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.Http;
import dev.skald.core.port.NotSentException;
import dev.skald.core.port.OutgoingHeaders;
import java.io.IOException;
import java.net.ConnectException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.random.RandomGenerator;

/** The HTTP services that a simulated cluster can call, and the way to them. */
public final class Outside {
  /** Takes a request, and answers when it likes, or never. */
  public interface Server {
    CompletionStage<Http.Response> take(Http.Request request);
  }

  private final Cluster cluster;
  private final RandomGenerator random;
  private final Map<String, Server> servers = new HashMap<>();
  private double mishapChance;

  Outside(Cluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
  }

  /** Answers the requests to {@code host}. Any other host refuses connections. */
  public void serve(String host, Server server) {
    servers.put(host.toLowerCase(Locale.ROOT), server);
  }

  /** Sets the chance of each of these: a request is lost, it comes late, its answer is lost. */
  public void setMishapChance(double chance) {
    mishapChance = chance;
  }

  CompletionStage<Http.Response> send(Http.Request request) {
    CompletableFuture<Http.Response> answer = new CompletableFuture<>();
    try {
      request.headers().forEach(OutgoingHeaders::check);
    } catch (IllegalArgumentException forbidden) {
      String why = "the request was not sent: " + forbidden;
      travel(0, () -> answer.completeExceptionally(new NotSentException(why, forbidden)));
      return answer;
    }
    String host = String.valueOf(request.uri().getHost());
    Server server = servers.get(host.toLowerCase(Locale.ROOT));
    if (server == null || mishap()) {
      IOException failure =
          server == null
              ? new NotSentException("no fake service answers for " + host, null)
              : random.nextBoolean()
                  ? new NotSentException("connection refused", null)
                  : new IOException("connection reset");
      travel(0, () -> answer.completeExceptionally(failure));
      return answer;
    }
    boolean answerLost = mishap();
    travel(
        mishap() ? random.nextLong(Network.LONGEST_DELAY_MILLIS) : 0,
        () ->
            server
                .take(request)
                .whenComplete(
                    (response, failure) -> {
                      cluster
                          .trace()
                          .note(
                              () ->
                                  "%s %s %s: %s%s"
                                      .formatted(
                                          request.uri(),
                                          request.headers(),
                                          request.body() instanceof byte[] bytes
                                              ? new String(bytes, UTF_8)
                                              : request.body(),
                                          failure == null ? response.status() : failure,
                                          answerLost ? ", lost" : ""));
                      if (failure != null || answerLost) {
                        Throwable cause =
                            failure instanceof ConnectException refused
                                ? new NotSentException("connection refused", refused)
                                : failure != null ? failure : new IOException("connection reset");
                        travel(0, () -> answer.completeExceptionally(cause));
                      } else {
                        travel(0, () -> answer.complete(response));
                      }
                    }));
    return answer;
  }

  private void travel(long extraMillis, Runnable arrival) {
    cluster.time().arriveAfterMicros(extraMillis * 1000 + random.nextInt(200, 2000), arrival);
  }

  private boolean mishap() {
    return mishapChance > 0 && random.nextDouble() < mishapChance;
  }
}
