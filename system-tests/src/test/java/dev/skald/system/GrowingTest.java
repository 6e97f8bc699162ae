package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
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
}
