package dev.skald.node;

import static dev.skald.node.TestLoops.LOOPBACK;
import static dev.skald.node.TestLoops.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Keyed;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.model.json.Json;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.setup.ClusterSetup;
import dev.skald.node.storage.folder.Folders;
import dev.skald.node.storage.folder.StorageException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Whole nodes, in this process. */
@Timeout(180)
public class SkaldTest {
  public record Counter(int count) {
    @Exposed
    public record Add(int amount) implements Event<Counter> {
      @Override
      public Counter apply(Counter counter, Turn<Counter> turn) {
        while (amount < 0) {
          Thread.interrupted();
          LockSupport.park();
        }
        return new Counter(counter.count + amount);
      }
    }

    /** Reads for ever, unless the runtime stops it. */
    @Exposed
    public record Pry() implements Event<Counter> {
      static final CompletableFuture<RuntimeException> STOPPED = new CompletableFuture<>();

      @Override
      public Counter apply(Counter counter, Turn<Counter> turn) {
        try {
          while (!STOPPED.isDone()) {
            turn.page(new Keyed<>("notes", String.class), "", 1);
          }
        } catch (RuntimeException e) {
          STOPPED.complete(e);
        }
        return counter;
      }
    }

    @Exposed
    public record Order() implements Event<Counter> {
      @Override
      public Counter apply(Counter counter, Turn<Counter> turn) {
        turn.call(new Supplier.Ask());
        return counter;
      }
    }

    public record Bump() implements Step<Counter> {
      @Override
      public Counter apply(Counter counter, Turn<Counter> turn) {
        return new Counter(counter.count + 1);
      }

      @Override
      public Counter undo(Counter counter, Turn<Counter> turn) {
        return new Counter(counter.count - 1);
      }
    }
  }

  public record Supplier() {
    /** Never returns from its continuation. */
    public record Ask() implements Action<Supplier, Counter> {
      @Override
      public CompletionStage<Counter> run(Supplier supplier, Attempt attempt) {
        return attempt.blocking(() -> -1).thenApply(Ask::hang);
      }

      @SuppressWarnings("LoopConditionChecker")
      private static Counter hang(int amount) {
        while (amount < 0) {
          Thread.interrupted();
          LockSupport.park();
        }
        return new Counter(amount);
      }
    }
  }

  private static final App APP =
      App.named("counting")
          .object("counter", new Counter(0))
          .service(
              Service.of("supplier", Supplier.class, new Supplier())
                  .withKeyLifetime(Duration.ofHours(3)))
          .saga(
              Saga.of(
                  "bump",
                  String.class,
                  plan -> plan.step("up", (key, done) -> new Counter.Bump().to(key))));

  @TempDir Path dir;
  private final HttpClient client = HttpClient.newHttpClient();
  private final List<Skald> nodes = new ArrayList<>();

  @AfterEach
  void stop() {
    client.close();
    nodes.parallelStream().forEach(Skald::close);
  }

  @Test
  void anEmbeddedNodeKeepsItsDataAndTakesUpNewTokens() throws Exception {
    try (Skald first = Skald.embedded(APP, dir, 0)) {
      assertThat(add(first, "a", 5)).isEqualTo(200);
      String version = get(first, "/v1/routes").path("version").asString();
      assertThat(get(first, "/v1/routes?known=" + version).has("shards")).isFalse();
      assertThat(get(first, "/v1/routes?known=other").has("shards")).isTrue();
      assertThat(get(first, "/v1/routes").findValuesAsString("leader"))
          .containsOnly(first.uri().toString());
      assertThatThrownBy(() -> Skald.embedded(APP, dir, 0)).isInstanceOf(StorageException.class);
    }
    try (ServerSocket taken = new ServerSocket(0, 1, LOOPBACK)) {
      assertThatThrownBy(() -> Skald.embedded(APP, dir, taken.getLocalPort()))
          .isInstanceOf(ConfigException.class)
          .hasMessageContaining("Can't listen for clients");
    }
    Files.delete(dir.resolve("n1/node.crt")); // It has no peers, so this may as well have expired.
    try (Skald again = Skald.embedded(APP, dir, 0)) {
      Files.writeString(dir.resolve("n1/admin.tokens"), "a-new-token-0123456789");
      eventually(() -> assertThat(again.adminToken()).isEqualTo("a-new-token-0123456789"));
      assertThat(get(again, "/v1/objects/counter/a").at("/state/count").intValue()).isEqualTo(5);
    }
  }

  @Test
  void noMangledBatchTroublesTheNode() throws Exception {
    Skald node = start(ClusterSetup.onLoopback(1, TestLoops.freePorts())).getFirst();
    String batch =
        """
        [{"type":"counter","key":"k","handler":"add","idempotencyKey":"i","after":"j",
          "body":{"amount":1}}]""";
    List<String> odd =
        List.of(
            "\\ud800",
            "\\u0000",
            "\\",
            "\"",
            "é",
            "😀",
            "}",
            "[",
            ",",
            "1e999",
            "x".repeat(70_000));
    for (int at = 0; at < batch.length(); at++) {
      for (String insert : odd) {
        String mangled = new StringBuilder(batch).insert(at, insert).toString();
        HttpResponse<String> response = send(node, "POST", "/v1/batch", mangled);
        assertThat(Json.mapper().readTree(response.body()).findValues("status"))
            .as("%.200s", mangled)
            .isNotEmpty()
            .allMatch(status -> status.intValue() < 500);
      }
    }
  }

  @Test
  void aHandlerThatNeverReturnsStallsOnlyItsObject() throws Exception {
    Skald node = start(ClusterSetup.onLoopback(1, TestLoops.freePorts())).getFirst();
    assertThat(add(node, "stuck", -1)).isGreaterThanOrEqualTo(500);

    assertThat(add(node, "other", 1)).isEqualTo(200);
    assertThat(get(node, "/v1/admin/node").at("/stats/abandonedThreads").intValue()).isEqualTo(1);
    assertThat(get(node, "/v1/admin/stalled").at("/stalled/0/key").asString()).isEqualTo("stuck");
  }

  @Test
  void aContinuationThatNeverReturnsStallsOnlyItsObject() throws Exception {
    Skald node = start(ClusterSetup.onLoopback(1, TestLoops.freePorts())).getFirst();
    send(node, "POST", "/v1/objects/counter/stuck/order", "");

    eventually(
        () ->
            assertThat(get(node, "/v1/admin/stalled").toString())
                .contains("stuck", "did not return"));
    assertThat(add(node, "other", 1)).isEqualTo(200);
    assertThat(get(node, "/v1/admin/node").at("/stats/abandonedThreads").intValue()).isEqualTo(1);
  }

  @Test
  void anAbandonedHandlerCanNoLongerTouchItsShard() throws Exception {
    Skald node = start(ClusterSetup.onLoopback(1, TestLoops.freePorts())).getFirst();
    try {
      assertThat(send(node, "POST", "/v1/objects/counter/spy/pry", "").statusCode()).isEqualTo(503);
      assertThat(Counter.Pry.STOPPED.get(2, TimeUnit.MINUTES)).hasMessageContaining("given up");
    } finally {
      Counter.Pry.STOPPED.cancel(false);
    }
    assertThat(add(node, "other", 1)).isEqualTo(200);
  }

  @Test
  void aClusterShowsItselfAndOutlivesANodeThatRetires() throws Exception {
    start(ClusterSetup.onLoopback(3, TestLoops.freePorts()).shards(3));
    Skald first = nodes.getFirst();
    for (Skald node : nodes) {
      eventually(() -> assertThat(add(node, "a", 1)).isEqualTo(200));
    }
    assertThat(get(first, "/v1/admin/cluster?nodes=n2").path("nodes"))
        .extracting(view -> view.path("name").asString())
        .containsExactly("n2");
    assertThat(get(first, "/v1/admin/cluster").findValues("reachable"))
        .extracting(JsonNode::asBoolean)
        .containsExactly(true, true, true);
    assertThat(get(first, "/v1/admin/locate/counter/a").get("nodes")).hasSize(3);
    assertThat(get(first, "/v1/openapi.json").toString()).contains("/v1/objects/counter/");
    assertThat(send(first, "GET", "/metrics", "").body())
        .contains("skald_http_request_seconds_bucket{route=\"call\"", "skald_shard_turns_total{");
    assertThat(send(first, "POST", "/v1/admin/assume-lost/n3", "").statusCode()).isEqualTo(409);

    nodes.getLast().close();
    assertThat(get(first, "/v1/admin/cluster").findValues("reachable"))
        .extracting(JsonNode::asBoolean)
        .containsExactly(true, true, false);
    eventually(
        () ->
            assertThat(get(first, "/v1/routes").findValuesAsString("leader"))
                .hasSize(3)
                .doesNotContain(nodes.getLast().uri().toString()));
    assertThat(get(first, "/v1/objects/counter/a").at("/state/count").intValue()).isEqualTo(3);
    assertThat(send(first, "POST", "/v1/admin/assume-lost/n3", "").body())
        .contains("\"told\":[\"n1\",\"n2\"]");
  }

  @Test
  void aSampledSagasSpansReachTheCollector() throws Exception {
    List<String> exported = new CopyOnWriteArrayList<>();
    HttpServer collector = HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0);
    collector.createContext(
        "/v1/traces",
        exchange -> {
          exported.add(new String(exchange.getRequestBody().readAllBytes(), ISO_8859_1));
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    collector.start();
    try {
      String address = "http://127.0.0.1:" + collector.getAddress().getPort();
      start(ClusterSetup.onLoopback(1, TestLoops.freePorts()).set("traces", address));
      String trace = "4bf92f3577b34da6a3ce929d0e0e4736";
      String parent = "00-" + trace + "-00f067aa0ba902b7-01";
      send(
          nodes.getFirst(),
          "PUT",
          "/v1/sagas/bump/s1",
          "\"a\"",
          "traceparent",
          parent,
          "tracestate",
          "vendor=kept");

      String id = new String(HexFormat.of().parseHex(trace), ISO_8859_1);
      eventually(
          () ->
              assertThat(String.join("", exported))
                  .contains(id, "counting", "bump/s1", "vendor=kept"));
    } finally {
      collector.stop(0);
    }
  }

  @Test
  void aNodeWhoseStoreCannotBeWrittenIsNotHealthyThoughItsLogCan() throws Exception {
    try (Skald node = Skald.embedded(APP, dir, 0)) {
      Path scratch = dir.resolve("n1/data/scratch");
      // Checkpoints are built in this folder, which a store makes again if it is missing.
      eventually(
          () ->
              assertThatNoException()
                  .isThrownBy(
                      () -> {
                        Folders.delete(scratch);
                        Files.createFile(scratch);
                      }));
      assertThat(add(node, "a", 5)).isEqualTo(200);
      eventually(
          () ->
              assertThat(get(node, "/v1/admin/node").findValuesAsString("trouble"))
                  .anyMatch(trouble -> trouble.startsWith("the store")));

      eventually(() -> assertThat(send(node, "GET", "/health", "").statusCode()).isEqualTo(503));
      assertThat(send(node, "GET", "/health/steady", "").statusCode()).isEqualTo(503);

      Files.delete(scratch);
      eventually(() -> assertThat(node.healthy()).isTrue());
    }
  }

  private List<Skald> start(ClusterSetup setup) {
    for (var node : setup.set("loops", "2").set("memory", "768MiB").write(dir).nodes()) {
      nodes.add(Skald.start(NodeConfig.load(node.config()), APP));
    }
    eventually(() -> assertThat(nodes).allMatch(Skald::healthy));
    return nodes;
  }

  private int add(Skald node, String key, int amount) throws IOException, InterruptedException {
    String path = "/v1/objects/counter/" + key + "/add";
    String body = "{\"amount\":" + amount + "}";
    return send(node, "POST", path, body, "Idempotency-Key", node.uri() + body).statusCode();
  }

  private JsonNode get(Skald node, String path) throws IOException, InterruptedException {
    HttpResponse<String> response = send(node, "GET", path, "");
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.mapper().readTree(response.body());
  }

  private HttpResponse<String> send(
      Skald node, String method, String path, String body, String... header)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(node.uri().resolve(path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + node.adminToken());
    if (header.length > 0) {
      request.headers(header);
    }
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
