package dev.skald.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.json.Json;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Restores a backup of Tidewell that release 0.2.0 took, from three nodes and after a split. It
 * holds a completed checkout, and one whose charge is in doubt. A third came after the backup.
 */
@Timeout(240)
class ReleasedBackupTest {
  private static final Path BACKUP = Path.of("src/test/backups/0.2.0");
  private static final String CART =
      "{'customer':'ann','lines':[{'sku':'pen','quantity':1}],'walletAmount':5,'cardAmount':7,'card':'ok','address':{'country':'GB'}}";

  /** What the provider saw from the cluster that was backed up. */
  private static final String DOUBTED_KEY = "2b14c6bf22db211e90760ab3-2";

  @Test
  void itOpensWholeAndEachChargeKeepsItsKeyOrIsListed(@TempDir Path temp) throws Exception {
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
        "--provider=http://127.0.0.1:" + RealCluster.freePorts());
    try (RealCluster cluster = new RealCluster(dir)) {
      Cli.succeed("up", "--dir", dir);
      assertThat(cluster.runSaga("checkout/ended", CART)).isEqualTo("completed");
      assertThat(
              cluster
                  .insist(
                      "POST",
                      "/v1/objects/wallet/ann/deposit",
                      "{'amount':100}",
                      "Idempotency-Key",
                      "deposit")
                  .status())
          .isEqualTo(200);
      assertThat(cluster.state("wallet/ann"))
          .isEqualTo(RealCluster.json("{'balance':90,'spent':10}"));
      assertThat(
              cluster
                  .insist("GET", "/v1/objects/customer/ann/schedules", "")
                  .body()
                  .findValuesAsString("name"))
          .containsExactly("jubilee");

      cluster.insist("PUT", "/v1/sagas/checkout/lost", CART);
      while (heldCalls(dir).size() < 2) {
        Thread.sleep(100);
      }
      Map<String, JsonNode> held = heldCalls(dir);
      assertThat(held.get("doubted").path("call").asString()).isEqualTo(DOUBTED_KEY);
      assertThat(held.get("doubted").path("reason").asString()).contains("under another key");
      assertThat(held.get("lost").path("reason").asString()).contains("under another key");
      assertThat(Cli.run("status", "--dir", dir).out())
          .contains("RECOVERING", "a new purchase's too, waits");

      for (Map.Entry<String, JsonNode> call : held.entrySet()) {
        String saga = "checkout/" + call.getKey();
        String key = call.getValue().path("call").asString();
        Cli.succeed("resolve", "--dir", dir, saga, key, "--applied", "--result", "\"ch\"");
        while (!Cli.run("saga", "--dir", dir, saga).out().contains("ready to complete")) {
          Thread.sleep(100);
        }
        Cli.succeed("dismiss", "--dir", dir, saga, "reconcile-decision");
        assertThat(cluster.runSaga(saga, CART)).isEqualTo("completed");
      }
      assertThat(cluster.state("stock/pen"))
          .isEqualTo(RealCluster.json("{'available':7,'reserved':3}"));
      assertThat(cluster.state("wallet/ann"))
          .isEqualTo(RealCluster.json("{'balance':85,'spent':15}"));
    }
  }

  private static Map<String, JsonNode> heldCalls(Path dir) {
    return Json.tree(Cli.run("stalled", "--json", "--dir", dir).out().getBytes(UTF_8))
        .path("stalled")
        .valueStream()
        .collect(Collectors.toMap(row -> row.path("key").asString(), row -> row));
  }
}
