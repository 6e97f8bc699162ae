package dev.skald.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.json.Json;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RouterTest {
  private static final List<URI> NODES =
      List.of(URI.create("https://a.test"), URI.create("https://b.test"));

  private final List<Integer> mapsFetchedAt = new ArrayList<>();
  private int second;

  @Test
  void routesThatDoNotChangeAreFetchedOnceAndKept() {
    Router router = runForAMinute(time -> "same");

    assertThat(mapsFetchedAt).containsExactly(0);
    assertThat(router.pick(0, 0)).isEqualTo(1);
  }

  @Test
  void aLargeMapThatKeepsChangingIsFetchedSeldom() {
    runForAMinute(time -> "v" + time);

    assertThat(mapsFetchedAt).containsExactly(0, 19, 38, 57);
  }

  @Test
  void aShardsRouterIsPreferredToItsLeaderIfTheClientKnowsIt() {
    var shards =
        List.of(
            Map.of("start", 0, "leader", "https://a.test", "router", "https://b.test"),
            Map.of("start", 10, "leader", "https://a.test", "router", "https://unknown.test"));
    Router router =
        new Router(
            ClientOptions.of(NODES, "token"),
            new FailureDetector(NODES.size(), node -> new CompletableFuture<>()),
            (node, call) -> completedFuture(ok(Map.of("shards", shards))),
            () -> 0);

    router.refreshIfDue();

    assertThat(router.pick(0, 0)).isEqualTo(1);
    assertThat(router.pick(11, 0)).isEqualTo(0);
  }

  private Router runForAMinute(IntFunction<String> versionAt) {
    Router router =
        new Router(
            ClientOptions.of(NODES, "token"),
            new FailureDetector(NODES.size(), node -> new CompletableFuture<>()),
            (node, call) -> completedFuture(answer(call, versionAt.apply(second))),
            () -> Duration.ofSeconds(second).toNanos());
    for (; second < 60; second++) {
      router.refreshIfDue();
    }
    return router;
  }

  private Answer answer(HttpCall call, String version) {
    Object body = Map.of("version", version);
    if (!call.path().endsWith("?known=" + version)) {
      mapsFetchedAt.add(second);
      var shards =
          IntStream.range(0, 1800).mapToObj(i -> Map.of("start", i, "leader", "https://b.test"));
      body = Map.of("version", version, "shards", shards.toList());
    }
    return ok(body);
  }

  private static Answer ok(Object body) {
    return new Answer(
        200, Json.tree(Json.write(body)), false, Duration.ZERO, Answer.Source.SKALD, "");
  }
}
