package dev.skald.system;

import static dev.skald.tidewell.Checkout.SAGA;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.Json;
import dev.skald.tidewell.Stock;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The shipped alerting rules and dashboard, in a real Prometheus that scrapes a real cluster. */
@Timeout(240)
class AlertsTest {
  private static final Path SHIPPED = Path.of("../deploy/monitoring").toAbsolutePath().normalize();

  /** On a busy machine, a node may really be slow. */
  private static final String ALERTS = "ALERTS{alertname != 'SkaldNodeSlow'}";

  @TempDir Path temp;
  private RealCluster cluster;
  private String prometheus;

  @BeforeAll
  static void needPrometheus() {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(folder -> Files.isExecutable(Path.of(folder, "promtool"))),
        "SKIPPED: the alerts' tests need prometheus and promtool on the PATH");
  }

  /** This covers each rule's timing, in virtual time. */
  @Test
  void eachRuleFiresWhenItShouldAndNotBefore() throws Exception {
    Process promtool =
        new ProcessBuilder("promtool", "test", "rules", "alerts-test.yml")
            .directory(SHIPPED.toFile())
            .redirectErrorStream(true)
            .start();
    String report = new String(promtool.getInputStream().readAllBytes(), UTF_8);
    assertThat(promtool.waitFor()).as(report).isZero();
    assertThat(Files.readString(SHIPPED.resolve("alerts-test.yml")))
        .contains(matches("(?<=alert: )\\w+", "alerts.yml"));
  }

  @Test
  void aDeadNodeAndAFailingProviderRaiseTheirAlerts() throws Exception {
    try (Shop shop = Shop.up(temp.resolve("cluster"))) {
      cluster = shop.cluster();
      Process server = startPrometheus();
      try {
        shop.client().send(new Stock.Restock(10), "secret-key");
        await("count(skald_steady == 1) == 3 unless on () " + ALERTS);

        // A rate needs two scrapes with a checkout between them.
        for (int ended = 1;
            ended <= 20 && query("rate(skald_step_seconds_count[1m]) > 0").isEmpty();
            ended++) {
          shop.client()
              .run(
                  SAGA, "secret-key" + ended, Shop.cart("secret-key", "ZZ"), Duration.ofMinutes(1));
          await("sum(skald_saga_seconds_count{type='checkout'}) >= " + ended);
        }

        shop.setProviderFailing(true);
        shop.client().start(SAGA, "secret-key", Shop.cart("secret-key", "GB"));
        cluster.kill("n3");

        // An alert is pending from when its condition first holds.
        await("ALERTS{alertname='SkaldServiceFailing', service='payments'}");
        assertThat(query(ALERTS).findValuesAsString("alertname"))
            .containsExactlyInAnyOrder("SkaldNodeDown", "SkaldServiceFailing");
        await("sum(skald_sagas_running{type='checkout'}) == 1");
        await("sum(skald_stalled{type='checkout', kind='call'}) == 1");
        await("sum(skald_service_unsettled_calls{service='payments'}) == 1");
        everyMetricAndPanelHasDataAndNoLabelHasAKey(shop);
      } finally {
        server.destroyForcibly().waitFor();
      }
    }
  }

  private void everyMetricAndPanelHasDataAndNoLabelHasAKey(Shop shop) throws Exception {
    while (query("skald_shard_hot_turns{type='stock'}").isEmpty()) {
      Stream.generate(() -> shop.client().async().send(new Stock.Restock(1), "secret-key"))
          .limit(100)
          .toList()
          .forEach(CompletableFuture::join);
    }
    assertThat(query("last_over_time({job='skald'}[5m])").toString()).doesNotContain("secret-key");

    for (String metric : matches("skald_\\w+", "alerts.yml")) {
      assertThat(query(metric)).as(metric).isNotEmpty();
    }
    JsonNode dashboard = Json.tree(Files.readAllBytes(SHIPPED.resolve("dashboard.json")));
    assertThat(dashboard.findValuesAsString("expr")).isNotEmpty();
    for (String panel : dashboard.findValuesAsString("expr")) {
      String filled = panel.replace("$job", "skald").replace("$__rate_interval", "1m");
      await("last_over_time((" + filled + ")[5m:1s])");
    }
  }

  private Process startPrometheus() throws IOException {
    String token =
        Cli.succeed("token", "add", "prometheus", "metrics", "--dir", cluster.dir()).out();
    List<String> targets =
        cluster.description().path("nodes").findValuesAsString("http").stream()
            .map(url -> '"' + URI.create(url).getAuthority() + '"')
            .toList();
    String config =
        """
        global: {scrape_interval: 1s, evaluation_interval: 1s}
        rule_files: ["%s"]
        scrape_configs:
          - job_name: skald
            authorization: {credentials: "%s"}
            static_configs: [{targets: %s}]
        """
            .formatted(SHIPPED.resolve("alerts.yml"), token.strip(), targets);
    prometheus = "127.0.0.1:" + RealCluster.freePorts();
    return new ProcessBuilder(
            "prometheus",
            "--config.file=" + Files.writeString(temp.resolve("prometheus.yml"), config),
            "--storage.tsdb.path=" + temp.resolve("series"),
            "--web.listen-address=" + prometheus)
        .redirectErrorStream(true)
        .redirectOutput(temp.resolve("prometheus.log").toFile())
        .start();
  }

  private void await(String expression) throws Exception {
    long began = System.nanoTime();
    while (true) {
      assertThat(Duration.ofNanos(System.nanoTime() - began))
          .as("waiting for %s", expression)
          .isLessThan(Duration.ofMinutes(2));
      try {
        if (!query(expression).isEmpty()) {
          return;
        }
      } catch (IOException | BadJsonException starting) {
        // It does not listen yet, or says in plain text that it is not ready.
      }
      Thread.sleep(200);
    }
  }

  private JsonNode query(String expression) throws Exception {
    String url =
        "http://" + prometheus + "/api/v1/query?query=" + URLEncoder.encode(expression, UTF_8);
    RealCluster.Answer answer = cluster.send(HttpRequest.newBuilder(URI.create(url)));
    assertThat(answer.status()).as("%s: %s", expression, answer.body()).isEqualTo(200);
    return answer.body().at("/data/result");
  }

  private static List<String> matches(String pattern, String file) throws IOException {
    String text = Files.readString(SHIPPED.resolve(file));
    return Pattern.compile(pattern).matcher(text).results().map(MatchResult::group).toList();
  }
}
