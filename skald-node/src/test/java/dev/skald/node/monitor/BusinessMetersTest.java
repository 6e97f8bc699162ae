package dev.skald.node.monitor;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.model.catalog.Catalog;
import dev.skald.node.Skald;
import dev.skald.node.TestLoops;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.setup.ClusterSetup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a node's metrics and traces say of sagas, steps and services. */
@Timeout(180)
class BusinessMetersTest {
  record Bank() {
    record Pay(int amount) implements ExternalStep<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return amount < 0
            ? CompletableFuture.failedFuture(new Refusal("no"))
            : CompletableFuture.completedFuture("paid");
      }

      @Override
      public CompletionStage<?> undo(Bank bank, String result, Attempt attempt) {
        return CompletableFuture.completedFuture(result);
      }
    }
  }

  private static final App APP =
      App.named("shop")
          .saga(order(1))
          .saga(order(2))
          .service(Service.of("bank", Bank.class, new Bank()).withKeyLifetime(Duration.ofHours(3)));

  private static Saga<Integer, String> order(int version) {
    return Saga.of(
        "order",
        version,
        Integer.class,
        plan -> {
          plan.awaitSignal("review", Boolean.class, Duration.ofDays(1));
          plan.step("deposit", (amount, done) -> new Bank.Pay(1));
          return plan.step("rest", (amount, done) -> new Bank.Pay(amount));
        });
  }

  @Test
  void aNodeCountsEachOutcomeAndTracesAWait(@TempDir Path dir) throws Exception {
    CompletableFuture<String> spanOfWait = new CompletableFuture<>();
    HttpServer collector =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    collector.createContext(
        "/v1/traces",
        exchange -> {
          String spans = new String(exchange.getRequestBody().readAllBytes(), ISO_8859_1);
          if (spans.contains("review")) {
            var headers = exchange.getRequestHeaders();
            spanOfWait.complete(headers.get("Authorization") + headers.getFirst("api-key") + spans);
          }
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    collector.start();
    var setup =
        ClusterSetup.onLoopback(1, TestLoops.freePorts())
            .set("traces", "http://ann:p%40ss@127.0.0.1:" + collector.getAddress().getPort())
            .set("tracesHeaders", "team=a, api-key=Key%20a+b%2C==")
            .set("loops", "2")
            .set("memory", "768MiB")
            .write(dir);
    try (Skald node = Skald.start(NodeConfig.load(setup.nodes().getFirst().config()), APP)) {
      for (String amount : List.of("1", "2", "-1")) {
        String saga = "/v1/sagas/order/o" + amount;
        send(node, "PUT", saga, amount);
        send(node, "POST", saga + "/signals/review", "true");
        send(node, "GET", saga, "");
      }

      assertThat(
              send(node, "GET", "/metrics", "")
                  .lines()
                  .filter(line -> line.matches("skald_(saga|step|attempt)_seconds_count.*"))
                  .filter(line -> !line.contains("failed"))
                  .map(line -> line.replaceAll("skald_|_seconds_count|\\w+=|\"", "")))
          .containsExactlyInAnyOrder(
              "saga{completed,order} 2",
              "saga{compensated,order} 1",
              "step{applied,review,order} 3",
              "step{applied,deposit,order} 3",
              "step{undone,deposit,order} 1",
              "step{applied,rest,order} 2",
              "step{refused,rest,order} 1",
              "attempt{applied,bank} 6",
              "attempt{refused,bank} 1");
      assertThat(spanOfWait.get()).startsWith("[Basic YW5uOnBAc3M=]Key a+b,==").contains("applied");
    } finally {
      collector.stop(0);
    }
  }

  @Test
  void threadsAddUpAndABucketIncludesItsBound() throws InterruptedException {
    Catalog catalog = new Catalog(APP);
    int completed = requireNonNull(catalog.saga("order", 1)).measureOfEnd(true);
    try (Metrics metrics = new Metrics(catalog::measures)) {
      for (long millis : new long[] {-5, 1, 2, 65_536, 65_537, 262_144, 1L << 32, 1L << 40}) {
        Thread.ofPlatform().start(() -> metrics.durations().add(completed, millis)).join();
      }

      String bucket = "skald_saga_seconds_bucket{outcome=\"completed\",type=\"order\",le=";
      assertThat(metrics.scrape(0, List.of()).replace(bucket, "").replace("\"", "").lines())
          .contains(
              "0.001} 2",
              "0.002} 3",
              "32.768} 3",
              "65.536} 4",
              "262.144} 6",
              "4294967.296} 7",
              "+Inf} 8");
    }
  }

  /** Repeats the request until the node has started. A GET waits for its saga's end. */
  private static String send(Skald node, String method, String path, String body)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(node.uri().resolve(path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + node.adminToken())
            .header("Prefer", method.equals("GET") ? "wait=60" : "wait=0")
            .header("traceparent", "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01")
            .build();
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpResponse<String> answer;
      do {
        answer = client.send(request, HttpResponse.BodyHandlers.ofString());
      } while (answer.statusCode() == 429 || answer.statusCode() == 503);
      assertThat(answer.statusCode()).as(answer.body()).isLessThan(300);
      return answer.body();
    }
  }
}
