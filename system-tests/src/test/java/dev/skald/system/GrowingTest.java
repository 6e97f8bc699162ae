package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.node.config.NodeConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A real node joins with new credentials, and takes the place of the directory's first node. */
class GrowingTest {
  private static final int WALLETS = 8;

  @Test
  @Timeout(240)
  void aNewNodeReplacesAFounder(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws Exception {
    Path dir = folder.resolve("cluster");
    try (RealCluster founded = RealCluster.up(dir, "--shards", 2)) {
      for (int i = 0; i < WALLETS; i++) {
        founded.call("wallet/w" + i + "/deposit", "{'amount': 5}");
      }
      assertThat(Cli.run("drain", "n1", "--dir", dir).err()).contains("three active nodes");

      Cli.succeed("add-node", "--dir", dir);
      Cli.succeed("remove-node", "n1", "--dir", dir);

      assertThat(Cli.run("nodes", "--dir", dir).out()).containsPattern("n1 +removed");
      assertThat(dir.resolve("n1/data/stores")).isEmptyDirectory();
      RealCluster grown = new RealCluster(dir);
      assertThat(grown.description().path("nodes").findValuesAsString("name"))
          .containsExactly("n2", "n3", "n4");
      assertThat(Cli.succeed("renew", "--dir", dir).out())
          .contains("n2/node.crt", "n3/node.crt", "n4/node.crt")
          .doesNotContain("n1/node.");
      Cli.succeed("down", "--dir", dir);
      Cli.succeed("up", "--dir", dir);

      // With n2 gone, no shard can answer without the new node.
      grown.kill("n2");
      for (int i = 0; i < WALLETS; i++) {
        assertThat(grown.state("wallet/w" + i).path("balance").asInt()).isEqualTo(5);
      }
    }
  }

  @Test
  @Timeout(480)
  void aGrownClusterIsRestoredWithAsManyShardsForEachNode(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    Path dir = folder.resolve("cluster");
    Path backups = folder.resolve("backups");
    try (RealCluster founded = RealCluster.up(dir, "--shards", 3)) {
      Cli.succeed("add-node", "--dir", dir);
      awaitNodes(founded, "4 shards, settled");
      Cli.succeed("backup", "--dir", dir, "--to", backups);
    }
    Path restored = folder.resolve("restored");
    Cli.succeed("restore", "--from", backups, "--dir", restored, "--port", RealCluster.freePorts());

    assertThat(NodeConfig.load(restored.resolve("n4/node.toml")).shardsPerNode()).isEqualTo(1);
  }

  @Test
  @Timeout(480)
  void commandsNameARemovedNodeThatTheFolderStillLists(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    Path dir = folder.resolve("cluster");
    try (RealCluster cluster = RealCluster.up(dir, "--nodes", 4, "--shards", 2)) {
      // This leaves what an interrupted remove-node does.
      Path file = dir.resolve("cluster.json");
      String withAll = Files.readString(file);
      Cli.succeed("remove-node", "n4", "--dir", dir);
      Files.writeString(file, withAll);

      for (String command : List.of("up", "upgrade", "restart")) {
        assertThat(Cli.run(command, "--dir", dir).err()).contains("skald remove-node n4");
      }
      Cli.succeed("remove-node", "n4", "--dir", dir);
      Cli.succeed("up", "--dir", cluster.dir());
    }
  }

  @Test
  @Timeout(480)
  void aRepeatFinishesTheNodeThatAnUnfinishedRunAdded(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    Path dir = folder.resolve("cluster");
    try (RealCluster cluster = RealCluster.up(dir, "--shards", 2)) {
      // The run lists the node and writes its folder, and then can't start it.
      Path log = Files.createDirectories(dir.resolve("n4/node.log"));
      assertThat(Cli.run("add-node", "--dir", dir).exit()).isNotZero();
      Files.delete(log);

      assertThat(Cli.succeed("add-node", "--dir", dir).out()).contains("had added n4");

      assertThat(Cli.succeed("nodes", "--dir", cluster.dir()).out())
          .containsPattern("n4 +active")
          .doesNotContain("n5");
      assertThat(Cli.succeed("add-node", "--no-start", "--dir", dir).out()).contains("n5");
    }
  }

  private static void awaitNodes(RealCluster cluster, String text) throws InterruptedException {
    while (!Cli.run("nodes", "--dir", cluster.dir()).out().contains(text)) {
      Thread.sleep(200);
    }
  }
}
