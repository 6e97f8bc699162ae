package dev.skald.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.Http;
import dev.skald.testkit.FakeRequest;
import dev.skald.testkit.FakeResponse;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Timeline;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * A provider that applies each key's first request, and counts every effect of every purchase. A
 * GET of {@code /PURCHASE/EFFECT} says whether that has been applied.
 */
final class EffectLedger {
  static final URI ADDRESS = URI.create("http://ledger.test/");

  /** A request's body. Its {@code note} means nothing to the provider. */
  record Order(String purchase, String effect, boolean declined, String note) {}

  private record Seen(String request, int status) {}

  private final Random random;
  private final Map<String, Seen> keys = new HashMap<>();
  private final List<String> applied = new ArrayList<>();

  /** The keys that have come with two different requests. */
  final List<String> reusedKeys = new ArrayList<>();

  /** One request in this many fails, comes late or loses its answer; or none, if it is 0. */
  int mishapEvery = 3;

  EffectLedger(Random random) {
    this.random = random;
  }

  /** Serves a cluster. A restored one meets all that the old one has done. */
  void serve(Cluster cluster) {
    cluster.outside().serve(ADDRESS.getHost(), sent -> take(new FakeRequest(sent), cluster.time()));
  }

  int count(String purchase, String effect) {
    return Collections.frequency(applied, "/" + purchase + "/" + effect);
  }

  private CompletionStage<Http.Response> take(FakeRequest request, Timeline time) {
    CompletableFuture<Http.Response> answer = new CompletableFuture<>();
    switch (mishapEvery == 0 || random.nextInt(mishapEvery) > 0 ? -1 : random.nextInt(5)) {
      case 0 -> answer.complete(FakeResponse.status(429));
      case 1 -> answer.complete(FakeResponse.status(503));
      case 2 -> {
        process(request);
        answer.completeExceptionally(new IOException("reset"));
      }
      case 3 -> {
        process(request);
        answer.complete(FakeResponse.status(500));
      }
      case 4 -> {
        time.afterMillis(random.nextInt(2000), () -> process(request));
        answer.completeExceptionally(new IOException("reset"));
      }
      default -> {
        int status = process(request);
        time.afterMillis(random.nextInt(50), () -> answer.complete(FakeResponse.status(status)));
      }
    }
    return answer;
  }

  private int process(FakeRequest request) {
    if (request.method().equals("GET")) {
      return applied.contains(request.path()) ? 200 : 404;
    }
    String key = request.header("Idempotency-Key").orElseThrow();
    String whole = request.path() + " " + new String(request.body(), UTF_8);
    Seen seen = keys.get(key);
    if (seen == null) {
      Order order = request.json(Order.class);
      seen = new Seen(whole, order.declined ? 402 : 200);
      keys.put(key, seen);
      if (!order.declined) {
        applied.add("/" + order.purchase + "/" + order.effect);
      }
    } else if (!seen.request.equals(whole)) {
      reusedKeys.add(key);
    }
    return seen.status;
  }
}
