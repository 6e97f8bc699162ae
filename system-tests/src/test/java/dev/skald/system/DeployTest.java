package dev.skald.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.skald.model.json.Json;
import dev.skald.system.RealCluster.Answer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Releases of the example bank, right and wrong, on three nodes with work in flight. */
@Timeout(300)
class DeployTest {
  private static final String LACKS_PLAN = "this build lacks version 1 of its plan";

  @TempDir Path temp;
  private HttpServer clearing;
  private RealCluster cluster;
  private final Map<String, Long> paymentsByKey = new ConcurrentHashMap<>();
  private volatile boolean clearingDown;
  private int transfers;
  private int moved;

  @BeforeEach
  void startClearingHouse() throws IOException {
    clearing = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    clearing.createContext("/", this::clear);
    clearing.start();
  }

  @AfterEach
  void stop() {
    clearing.stop(0);
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void workInFlightSurvivesGoodReleasesAndWaitsOutBadOnes() throws Exception {
    BankBuild second = BankBuild.original().withAddedField().withNewPlan();
    Path secondClasses = second.compileIn(temp);
    startWithThreeWiresAwaitingApproval();

    rollOutDuringTransfers(secondClasses);
    assertThat(moved).as("transfers completed").isEqualTo(transfers);
    assertThat(cluster.state("account/idle").path("currency").asString()).isEqualTo("EUR");
    assertThat(cluster.runSaga("wire/new", wire("ann", 1))).isEqualTo("completed");
    assertThat(saga("wire/a").path("step").asString()).isEqualTo("approval");
    assertThat(listing("running", "sagas"))
        .hasSize(3)
        .allMatch(saga -> saga.path("version").asInt() == 1);
    assertThat(approve("a").status()).isEqualTo(200);
    awaitCompleted("wire/a");
    assertThat(saga("wire/a").path("result").asString()).isEqualTo("ref");

    // The third release has a migration, and drops the old plan too soon.
    clearingDown = true;
    assertThat(approve("b").status()).isEqualTo(200);
    Path third = second.withMigration().withoutOldPlan().compileIn(temp);
    assertThat(upgrade(third, "--timeout=4").err()).contains("plan 1 of wire", "needed by 2");
    rollOutDuringTransfers(third, "--force");
    clearingDown = false;
    assertThat(cluster.state("account/idle").path("cents").asInt()).isEqualTo(1000);
    assertThat(saga("wire/c").path("stalled").asString()).contains(LACKS_PLAN);
    Cli.succeed("retry", "wire/b", "--dir", cluster.dir());
    awaitStalled("b", LACKS_PLAN);
    cluster.call("account/cy/deposit", "{'amount':5}");

    // Rolling back brings the plan, but can't read the accounts that have been migrated since.
    assertThat(upgrade(secondClasses).err()).contains("migration 1 of the state of account");
    assertThat(upgrade(secondClasses, "--force").exit()).isZero();
    Answer deposit = cluster.insist("POST", "/v1/objects/account/cy/deposit", "{'amount':7}");
    assertThat(deposit.status()).isEqualTo(500);
    assertThat(deposit.body().path("detail").asString()).contains("migration");
    assertThat(approve("c").status()).isEqualTo(200);
    awaitStalled("cy", "migration");
    awaitStalled("b", "migration");
    awaitStalled("c", "migration");

    Cli.succeed("down", "--dir", cluster.dir());
    Path mended = second.withMigration().compileIn(temp);
    Cli.succeed("upgrade", "--dir", cluster.dir(), "--classpath", mended);
    Cli.succeed("up", "--dir", cluster.dir());
    for (String wire : List.of("wire/b", "wire/c")) {
      Cli.succeed("retry", wire, "--dir", cluster.dir());
      awaitCompleted(wire);
    }
    assertThat(paymentsByKey.values()).containsExactlyInAnyOrder(1L, 10L, 20L, 40L);
    assertAtRest("ann", 1000 - 1 - moved);
    assertAtRest("bob", 1000 + moved);
    assertAtRest("cy", 1000 - 10 - 20 - 40 + 5);
    assertThat(listing("stalled", "stalled")).isEmpty();
  }

  private void startWithThreeWiresAwaitingApproval() throws Exception {
    cluster =
        RealCluster.up(
            temp.resolve("cluster"),
            "--shards=3",
            "--main=dev.skald.bank.Bank",
            "--classpath=" + BankBuild.original().compileIn(temp),
            "--app=clearing=http://127.0.0.1:" + clearing.getAddress().getPort());
    for (String account : List.of("ann", "bob", "cy", "idle")) {
      cluster.call("account/" + account + "/open", "{'owner':'" + account + "'}");
      cluster.call("account/" + account + "/deposit", "{'amount':1000}");
    }
    for (var wire : Map.of("a", 10, "b", 20, "c", 40).entrySet()) {
      String path = "/v1/sagas/wire/" + wire.getKey();
      assertThat(cluster.insist("PUT", path, wire("cy", wire.getValue())).status()).isEqualTo(202);
    }
    await(() -> cluster.state("account/cy").path("balance").asInt() == 930);
  }

  private Cli upgrade(Path classes, String... options) {
    List<Object> args =
        new ArrayList<>(List.of("upgrade", "--dir", cluster.dir(), "--classpath", classes));
    args.addAll(List.of(options));
    return Cli.run(args.toArray());
  }

  private void rollOutDuringTransfers(Path classes, String... options) throws Exception {
    CompletableFuture<Cli> upgrade = CompletableFuture.supplyAsync(() -> upgrade(classes, options));
    try {
      while (!upgrade.isDone()) {
        transfer();
        Thread.sleep(250);
      }
    } finally {
      upgrade.join();
    }
    assertThat(upgrade.join().out()).as(upgrade.join().err()).contains("n3 runs the new code");
    assertThat(transfer()).isEqualTo("completed");
  }

  private String transfer() throws Exception {
    String end = cluster.runSaga("transfer/" + transfers++, "{'from':'ann','to':'bob','amount':1}");
    moved += end.equals("completed") ? 1 : 0;
    return end;
  }

  private static String wire(String from, int amount) {
    return "{'from':'" + from + "','iban':'SE1','amount':" + amount + "}";
  }

  private Answer approve(String wire) throws Exception {
    return cluster.insist(
        "POST", "/v1/sagas/wire/" + wire + "/signals/approval", "{'granted':true}");
  }

  private JsonNode saga(String saga) throws Exception {
    return cluster.insist("GET", "/v1/sagas/" + saga, "").body();
  }

  /** Asks again if a shard was between leaders, and so is missing from the list. */
  private List<JsonNode> listing(String command, String field) throws InterruptedException {
    while (true) {
      Cli run = Cli.run(command, "--json", "--dir", cluster.dir());
      if (run.exit() == 0) {
        return Json.tree(run.out().getBytes(UTF_8)).path(field).valueStream().toList();
      }
      Thread.sleep(100);
    }
  }

  private void awaitCompleted(String saga) throws Exception {
    await(() -> saga(saga).path("status").asString().startsWith("comp"));
    assertThat(saga(saga).path("status").asString()).isEqualTo("completed");
  }

  private void awaitStalled(String key, String reason) throws Exception {
    await(
        () ->
            listing("stalled", "stalled").stream()
                .filter(row -> row.path("key").asString().equals(key))
                .anyMatch(row -> row.path("reason").asString().contains(reason)));
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(100);
    }
  }

  private void assertAtRest(String key, int cents) throws Exception {
    JsonNode account = cluster.state("account/" + key);
    assertThat(account.path("cents").asInt()).as(key).isEqualTo(cents);
    assertThat(account.path("underWay").asInt()).as(key).isZero();
  }

  private void clear(HttpExchange exchange) throws IOException {
    try (exchange) {
      JsonNode body = Json.tree(exchange.getRequestBody().readAllBytes());
      if (clearingDown) {
        exchange.sendResponseHeaders(503, -1);
        return;
      }
      if (body.has("amount")) {
        String key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
        paymentsByKey.put(key, body.path("amount").asLong());
      }
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(Json.write("ref"));
    }
  }
}
