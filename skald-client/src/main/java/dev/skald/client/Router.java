package dev.skald.client;

import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import tools.jackson.databind.JsonNode;

/** Picks a node for each request. A wrong pick costs only a hop, since any node forwards. */
final class Router {
  private static final long REFRESH_NANOS = Duration.ofSeconds(1).toNanos();

  private final ClientOptions options;
  private final IntFunction<CompletableFuture<Answer>> askForRoutes;
  private final Set<Integer> down = ConcurrentHashMap.newKeySet();
  private final Set<Integer> beingAsked = ConcurrentHashMap.newKeySet();

  /** Each node under the URL that the user gave, and under the one that it calls itself. */
  private final Map<String, Integer> nodeByUrl = new ConcurrentHashMap<>();

  private final AtomicLong nextRefresh = new AtomicLong(System.nanoTime());
  private final AtomicInteger nextToAsk = new AtomicInteger();
  private volatile NavigableMap<Integer, String> leaderByFirstHash = new TreeMap<>();

  Router(ClientOptions options, IntFunction<CompletableFuture<Answer>> askForRoutes) {
    this.options = options;
    this.askForRoutes = askForRoutes;
    for (int node = 0; node < size(); node++) {
      nodeByUrl.put(options.nodes().get(node).toString(), node);
    }
  }

  int size() {
    return options.nodes().size();
  }

  /** The leader's node or, after {@code failures}, that many live nodes further on. */
  int pick(int hash, int failures) {
    int first = preferred(hash);
    int live = size() - down.size();
    int skip = failures % Math.max(1, live);
    for (int i = 0; i < size(); i++) {
      int node = (first + i) % size();
      if (!down.contains(node) && skip-- == 0) {
        return node;
      }
    }
    return (first + failures) % size();
  }

  /** A node that failed to answer gets no requests until it answers for its routes. */
  void heardFrom(int node, boolean answered) {
    if (answered) {
      down.remove(node);
    } else {
      down.add(node);
    }
  }

  /**
   * At most once a second, asks one node in turn for the leaders, and tries those that are down.
   */
  void refreshIfDue() {
    long due = nextRefresh.get();
    long now = System.nanoTime();
    if (size() == 1 || now - due < 0 || !nextRefresh.compareAndSet(due, now + REFRESH_NANOS)) {
      return;
    }
    down.forEach(this::ask);
    if (options.routeToLeaders()) {
      ask(Math.floorMod(nextToAsk.getAndIncrement(), size()));
    }
  }

  private int preferred(int hash) {
    Map.Entry<Integer, String> shard = leaderByFirstHash.floorEntry(hash);
    int any = Math.floorMod(hash, size());
    return shard == null ? any : nodeByUrl.getOrDefault(shard.getValue(), any);
  }

  private void ask(int node) {
    if (beingAsked.add(node)) {
      askForRoutes
          .apply(node)
          .thenAccept(answer -> learn(node, answer))
          .whenComplete((unused, failure) -> beingAsked.remove(node));
    }
  }

  private void learn(int node, Answer answer) {
    if (answer.succeeded() && options.routeToLeaders()) {
      nodeByUrl.putIfAbsent(answer.body().path("self").asString("?"), node);
      NavigableMap<Integer, String> leaders = new TreeMap<>();
      for (JsonNode shard : answer.body().path("shards")) {
        leaders.put(shard.path("start").asInt(), shard.path("leader").asString(""));
      }
      leaderByFirstHash = leaders;
    }
  }
}
