package dev.skald.system;

import static dev.skald.system.RealCluster.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What an operator does to a cluster, as docs/deployment.md describes it. */
@Timeout(240)
class OperationsTest {
  private static final String CART = ContractTest.cart("c", 1, 100, 0, "ok", "GB");

  @TempDir Path temp;

  @Test
  void aBackupOfAStoppedClusterIsRestoredElsewhere() throws Exception {
    Path original = temp.resolve("my cluster");
    long dueAt;
    try (RealCluster cluster = RealCluster.up(original)) {
      stockUp(cluster);
      assertThat(cluster.runSaga("checkout/before", CART)).isEqualTo("completed");
      assertThat(depositOnce(cluster)).isEqualTo(200);
      dueAt = System.currentTimeMillis() + 3000;
      cluster.call("customer/c/remind", "{'id':'r','at':" + dueAt + "}");
      Cli.succeed("down", "--dir", original);
      // Other tests link to the same jars meanwhile, which tar would take for a change to them.
      shell("cp", "-a", original, temp.resolve("copy"));
      shell("tar", "-cf", temp.resolve("backup.tar"), "-C", temp.resolve("copy"), ".");

      Cli.succeed("up", "--dir", original);
      assertThat(cluster.runSaga("checkout/after", CART)).isEqualTo("completed");
    }
    shell("rm", "-r", original);

    Path restored = Files.createDirectory(temp.resolve("restored"));
    shell("tar", "-xpf", temp.resolve("backup.tar"), "-C", restored);
    try (RealCluster cluster = new RealCluster(restored)) {
      Cli.succeed("up", "--dir", restored);
      assertThat(cluster.insist("GET", "/v1/sagas/checkout/after", "").status()).isEqualTo(404);
      assertThat(cluster.runSaga("checkout/before", CART)).isEqualTo("completed");
      assertThat(depositOnce(cluster)).isEqualTo(200);
      assertThat(cluster.state("wallet/c")).isEqualTo(json("{'balance':907,'spent':100}"));
      while (cluster.state("customer/c").path("remindersFired").asInt() == 0) {
        Thread.sleep(50);
      }
      assertThat(cluster.state("customer/c").path("remindersFired").asInt()).isEqualTo(1);
      assertThat(cluster.runSaga("checkout/later", CART)).isEqualTo("completed");
    }
  }

  @Test
  void nodesAreKilledEmptiedRenewedAndUpgradedWithoutLoss() throws Exception {
    try (RealCluster cluster = RealCluster.up(temp)) {
      stockUp(cluster);
      ProcessHandle survivor = cluster.process("n1");
      cluster.kill("n2");
      assertThat(cluster.runSaga("checkout/one", CART)).isEqualTo("completed");

      String dataDir = cluster.description().path("nodes").path(1).path("dataDir").asString();
      shell("find", dataDir, "-mindepth", 1, "-delete");
      Cli.succeed("up", "--dir", temp);
      assertThat(cluster.process("n1")).isEqualTo(survivor);

      Cli.succeed("renew", "--dir", temp);
      assertThat(Cli.succeed("upgrade", "--dir", temp).out()).contains("n3 runs the new code");
      assertThat(cluster.process("n1")).isNotEqualTo(survivor);
      assertThat(cluster.runSaga("checkout/two", CART)).isEqualTo("completed");
      assertThat(cluster.state("stock/c")).isEqualTo(json("{'available':6,'reserved':4}"));
    }
  }

  @Test
  void aRollingRestartGoesOnOnlyWhileAllIsWell() throws Exception {
    try (RealCluster cluster = RealCluster.up(temp, "--shards", 3)) {
      stockUp(cluster);
      assertThat(Cli.run("restart", "--dir", temp, "--", "false").err())
          .contains("The command for n1 failed");
      Path asked = temp.resolve("{name} at {host}");
      assertThat(Cli.run("restart", "--dir", temp, "--timeout", 5, "--", "touch", asked).err())
          .contains("n1 has not started again");
      assertThat(temp.resolve("n1 at 127.0.0.1")).exists();
      assertThat(temp.resolve("n2 at 127.0.0.1")).doesNotExist();

      assertThat(Cli.run("restart", "--dir", temp, "--resume", "--", "false").err())
          .contains("The command for n1 failed");

      ProcessHandle last = cluster.process("n3");
      Cli.succeed("restart", "--dir", temp);
      assertThat(Cli.run("restart", "--dir", temp, "--resume").err()).contains("no unfinished");
      assertThat(cluster.process("n3")).isNotEqualTo(last);
      assertThat(cluster.runSaga("checkout/one", CART)).isEqualTo("completed");

      cluster.kill("n2");
      assertThat(Cli.run("restart", "--dir", temp, "--timeout", 2, "--", "false").err())
          .contains("no more nodes are restarted");
    }
  }

  @Test
  void upAndDownLeaveAloneANodeThatTheyDidNotStart() throws Exception {
    Path dir = temp.resolve("one");
    Cli.succeed(
        "init",
        "--dir",
        dir,
        "--nodes",
        1,
        "--port",
        RealCluster.freePorts(),
        "--memory",
        "768MiB");
    try (RealCluster cluster = new RealCluster(dir)) {
      JsonNode command = cluster.description().path("nodes").path(0).path("command");
      Process byHand =
          new ProcessBuilder(command.valueStream().map(JsonNode::asString).toList())
              .directory(temp.toFile())
              .redirectErrorStream(true)
              .redirectOutput(temp.resolve("by-hand.log").toFile())
              .start();
      try {
        stockUp(cluster);
        assertThat(Cli.succeed("up", "--dir", dir).out()).contains("one copy");
        // As if a node had died and its process id had been given to another program.
        Files.writeString(dir.resolve("run/n1.pid"), byHand.pid() + "\n");
        Files.writeString(dir.resolve("run/n1.mark"), "stale");
        assertThat(Cli.succeed("down", "--dir", dir).out())
            .isEqualToIgnoringNewLines("Stopped provider.");
        assertThat(cluster.state("stock/c").path("available").asInt()).isEqualTo(10);

        int port = URI.create(cluster.description().at("/provider/http").asString()).getPort();
        Cli clash = Cli.run("up", "--dir", temp.resolve("other"), "--nodes", 1, "--port", port);
        assertThat(clash.err()).contains("n1 needs port " + (port + 10));
      } finally {
        byHand.destroyForcibly().waitFor();
      }
    }
  }

  private static void stockUp(RealCluster cluster) throws Exception {
    cluster.call("stock/c/restock", "{'quantity':10}");
    cluster.call("wallet/c/deposit", "{'amount':1000}");
  }

  private static int depositOnce(RealCluster cluster) throws Exception {
    return cluster
        .insist("POST", "/v1/objects/wallet/c/deposit", "{'amount':7}", "Idempotency-Key", "once")
        .status();
  }

  private static void shell(Object... command) throws Exception {
    Process process =
        new ProcessBuilder(Stream.of(command).map(String::valueOf).toList())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
