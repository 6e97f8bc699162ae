package dev.skald.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Opens what three nodes of Tidewell on release 0.3.0 left. They completed ten checkouts, and ten
 * more once n3 had been killed. Then four charges were left in doubt, a backup was taken, four more
 * were left in doubt, and n1 and n2 were killed with entries in their logs past any checkpoint.
 */
@Timeout(300)
class ReleasedClusterTest {
  private static final Path DISKS = Path.of("src/test/clusters/0.3.0.zip");
  private static final Path BACKUP = Path.of("src/test/backups/0.3.0");
  private static final String CART =
      "{'customer':'ann','lines':[{'sku':'pen','quantity':1}],'walletAmount':5,'cardAmount':7,'card':'ok','address':{'country':'GB'}}";

  private static final List<String> CALLS_IN_BACKUP =
      List.of(
          "doubted-0 1b15a618ad954a4e1fd9b2b3-0",
          "doubted-1 2c44ea817ef024461427fca9-0",
          "doubted-2 210cf72e55a50909dc6abe8f-0",
          "doubted-3 1cd081a56c3025b30b757b30-0");
  private static final List<String> LATER_CALLS =
      List.of(
          "logged-0 27b3b56f1b5b32ba662d6084-0",
          "logged-1 3fc244ff52cf2aa309dbbe7b-0",
          "logged-2 0fe9adbb44078cadb5139681-0",
          "logged-3 16156efe0eb49124d278a4ad-0");

  private static final List<String> ALL_CALLS =
      Stream.concat(CALLS_IN_BACKUP.stream(), LATER_CALLS.stream()).toList();

  private final List<Process> started = new ArrayList<>();

  /** Nothing listens there. */
  private final String provider = "--provider=http://127.0.0.1:" + RealCluster.freePorts();

  @TempDir Path temp;

  @AfterEach
  void killNodes() {
    started.forEach(node -> node.destroyForcibly().onExit().join());
  }

  @Test
  void twoNodesMigrateAndTheThirdFollowsWhenItReturns() throws Exception {
    Path dir = unpack();
    try (RealCluster cluster = new RealCluster(dir)) {
      JsonNode nodes = cluster.description().path("nodes");
      Process first = start(nodes.get(0));
      start(nodes.get(1));
      assertWhole(cluster, 1001, ALL_CALLS);

      start(nodes.get(2));
      while (Cli.run("status", "--dir", dir).exit() != 0 || !isSafeToStop(cluster)) {
        Thread.sleep(200);
      }
      first.destroyForcibly().onExit().join();

      assertWhole(cluster, 1001, ALL_CALLS);
    }
  }

  @Test
  void itsBackupOpensWholeAndItsChargesKeepTheirKeys() throws Exception {
    Path dir = temp.resolve("restored");
    Cli.succeed(
        "restore",
        "--from",
        Fixtures.copy(BACKUP, temp),
        "--dir",
        dir,
        "--nodes=1",
        "--port",
        RealCluster.freePorts(),
        provider);
    try (RealCluster cluster = new RealCluster(dir)) {
      Cli.succeed("up", "--dir", dir);

      assertWhole(cluster, 1000, CALLS_IN_BACKUP);
    }
  }

  @Test
  void aCopyOfItsFoldersIsRestoredWholeThoughOneIsDamaged() throws Exception {
    Path copy = unpack();
    try (Stream<Path> paths = Files.walk(copy.resolve("n1/data/stores"))) {
      List<Path> tables = paths.filter(path -> path.toString().endsWith(".sst")).toList();
      assertThat(tables).isNotEmpty();
      for (Path table : tables) {
        byte[] bytes = Files.readAllBytes(table);
        bytes[10] ^= 1;
        Files.write(table, bytes);
      }
    }
    Path dir = temp.resolve("restored");
    Cli.succeed(
        "restore",
        "--from-copy",
        copy,
        "--one-stop",
        "--dir",
        dir,
        "--nodes=1",
        "--port",
        RealCluster.freePorts());
    try (RealCluster cluster = new RealCluster(dir)) {
      Cli.succeed("up", "--dir", dir);

      assertWhole(cluster, 1001, ALL_CALLS);
    }
  }

  /** Gives the cluster's folder. */
  private Path unpack() throws IOException {
    Path dir = temp.resolve("cluster");
    Cli.succeed(
        "init",
        "--dir",
        dir,
        "--port",
        RealCluster.freePorts(),
        "--shards=3",
        "--loops=1",
        "--memory=768MiB",
        "--retention=87600h",
        provider);
    for (JsonNode node : Json.tree(Files.readAllBytes(dir.resolve("cluster.json"))).path("nodes")) {
      Archives.replaceData(node, DISKS);
    }
    return dir;
  }

  private static boolean isSafeToStop(RealCluster cluster) throws Exception {
    for (int asked = 0; asked < 3; asked++) {
      if (cluster.send("GET", "/health/safe-to-stop", "").status() != 200) {
        return false;
      }
    }
    return true;
  }

  /** A saga that is past its deadline keeps what it holds until its charge is settled. */
  private static void assertWhole(RealCluster cluster, int deposited, List<String> calls)
      throws Exception {
    for (int i = 0; i < 10; i++) {
      assertThat(cluster.runSaga("checkout/early-" + i, CART)).isEqualTo("completed");
      assertThat(cluster.runSaga("checkout/late-" + i, CART)).isEqualTo("completed");
    }
    String deposit = "/v1/objects/wallet/ann/deposit";
    assertThat(
            cluster
                .insist("POST", deposit, "{'amount':1000}", "Idempotency-Key", "deposit")
                .status())
        .isEqualTo(200);
    JsonNode wallet = cluster.state("wallet/ann");
    assertThat(wallet.path("balance").asInt() + wallet.path("spent").asInt()).isEqualTo(deposited);
    assertThat(wallet.path("spent").asInt()).isBetween(100, 100 + 5 * calls.size());
    assertThat(cluster.state("order/late-9").path("shipment").path("cardAmount").asInt())
        .isEqualTo(7);
    assertThat(
            cluster
                .insist("GET", "/v1/objects/customer/ann/schedules", "")
                .body()
                .findValuesAsString("name"))
        .containsExactly("jubilee");
    while (listedCalls(cluster.dir()).size() < calls.size()) {
      Thread.sleep(100);
    }
    assertThat(listedCalls(cluster.dir())).containsExactlyInAnyOrderElementsOf(calls);
  }

  private static Set<String> listedCalls(Path dir) {
    return Json.tree(Cli.run("stalled", "--json", "--dir", dir).out().getBytes(UTF_8))
        .path("stalled")
        .valueStream()
        .map(work -> work.path("key").asString() + " " + work.path("call").asString())
        .collect(Collectors.toSet());
  }

  private Process start(JsonNode node) throws IOException {
    Process process =
        new ProcessBuilder(node.path("command").valueStream().map(JsonNode::asString).toList())
            .redirectErrorStream(true)
            .redirectOutput(temp.resolve(node.path("name").asString() + ".log").toFile())
            .start();
    started.add(process);
    return process;
  }
}
