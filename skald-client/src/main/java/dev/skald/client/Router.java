package dev.skald.client;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Picks a node for each request. A wrong pick costs only a hop, since any node forwards. */
final class Router {
  private static final long REFRESH_NANOS = Duration.ofSeconds(1).toNanos();

  /** A large map is often changing, so each of this many shards fetched skips one refresh. */
  private static final int SHARDS_A_REFRESH = 100;

  private final ClientOptions options;
  private final BiFunction<Integer, HttpCall, CompletableFuture<Answer>> send;
  private final FailureDetector detector;
  private final Set<Integer> beingAsked = ConcurrentHashMap.newKeySet();

  /** Each node under the URL that the user gave, and under the one that it calls itself. */
  private final Map<String, Integer> nodeByUrl = new ConcurrentHashMap<>();

  private final LongSupplier nanos;
  private final AtomicLong nextRefresh;

  /** It starts anywhere, so that clients that start together ask different nodes. */
  private final AtomicInteger nextToAsk =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(1 << 20));

  private volatile Routes routes = new Routes("", new int[0], new String[0], new String[0]);

  /** Each shard's first hash, in order, and the URLs of its leader and of that one's router. */
  private record Routes(String version, int[] starts, String[] leaders, String[] routers) {}

  Router(
      ClientOptions options,
      FailureDetector detector,
      BiFunction<Integer, HttpCall, CompletableFuture<Answer>> send,
      LongSupplier nanos) {
    this.nanos = nanos;
    nextRefresh = new AtomicLong(nanos.getAsLong());
    this.options = options;
    this.detector = detector;
    this.send = send;
    for (int node = 0; node < size(); node++) {
      nodeByUrl.put(options.nodes().get(node).toString(), node);
    }
  }

  int size() {
    return options.nodes().size();
  }

  /**
   * The leader's router, or else its node, unless that is passed over or has failed this request.
   * Then any other in order.
   */
  int pick(int hash, int failures) {
    int first = preferred(hash);
    if (failures == 0 && !passedOver(first)) {
      return first;
    }
    int[] others =
        IntStream.range(1, size())
            .map(i -> (first + i) % size())
            .filter(node -> !passedOver(node))
            .toArray();
    if (others.length == 0) {
      return detector.avoided(first) ? (first + failures) % size() : first;
    }
    // By the hash, so that one node's requests spread over all the others.
    return others[(hash + failures) % others.length];
  }

  /** At most once a second, asks one node in turn whether the leaders have changed. */
  void refreshIfDue() {
    long due = nextRefresh.get();
    long now = nanos.getAsLong();
    if (size() > 1
        && options.routeToLeaders()
        && now - due >= 0
        && nextRefresh.compareAndSet(due, now + REFRESH_NANOS)) {
      int node = nextToAsk.getAndIncrement();
      for (int i = 1; i < size() && passedOver(Math.floorMod(node, size())); i++) {
        node = nextToAsk.getAndIncrement();
      }
      ask(Math.floorMod(node, size()));
    }
  }

  /**
   * An operator's commands do no routing, and so still reach a cluster that has lost its routers.
   */
  private boolean passedOver(int node) {
    return options.routeToLeaders() ? detector.passedOver(node) : detector.avoided(node);
  }

  private int preferred(int hash) {
    Routes known = routes;
    int found = Arrays.binarySearch(known.starts, hash);
    int shard = found >= 0 ? found : -found - 2;
    if (shard < 0) {
      return hash % size();
    }
    Integer router = nodeByUrl.get(known.routers[shard]);
    return router != null ? router : nodeByUrl.getOrDefault(known.leaders[shard], hash % size());
  }

  private void ask(int node) {
    if (beingAsked.add(node)) {
      send.apply(node, HttpCall.of("GET", "v1", "routes").query("known", routes.version))
          .thenAccept(answer -> learn(node, answer))
          .whenComplete((unused, failure) -> beingAsked.remove(node));
    }
  }

  private void learn(int node, Answer answer) {
    if (answer.succeeded()) {
      nodeByUrl.putIfAbsent(answer.body().path("self").asString("?"), node);
    }
    if (answer.succeeded() && answer.body().has("shards")) {
      List<JsonNode> shards = answer.body().path("shards").valueStream().toList();
      nextRefresh.addAndGet(REFRESH_NANOS * (shards.size() / SHARDS_A_REFRESH));
      routes =
          new Routes(
              answer.body().path("version").asString(""),
              shards.stream().mapToInt(shard -> shard.path("start").asInt()).toArray(),
              urlsOf(shards, "leader"),
              urlsOf(shards, "router"));
    }
  }

  private static String[] urlsOf(List<JsonNode> shards, String field) {
    return shards.stream().map(shard -> shard.path(field).asString("")).toArray(String[]::new);
  }
}
