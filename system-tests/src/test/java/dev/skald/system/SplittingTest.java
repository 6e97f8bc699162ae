package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real stores are cloned while writes go on, and the halves outlive their processes. */
class SplittingTest {
  private static final int WALLETS = 16;

  @Test
  @Timeout(240)
  void everyWriteSurvivesTwoSplitsAndATotalCrash(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
    Path dir = folder.resolve("cluster");
    try (RealCluster cluster = RealCluster.up(dir, "--shards", 1)) {
      int rounds = 0;
      for (int shard : List.of(0, 1 << 29)) {
        int before = shards(cluster);
        depositInEach(cluster);
        rounds++;
        // The directory declines until the shard's leader has reported.
        while (Cli.run("split", shard, "--dir", dir).exit() != 0) {
          Thread.sleep(200);
        }
        for (; shards(cluster) == before; rounds++) {
          depositInEach(cluster);
        }
      }
      assertThat(Cli.run("split", 7, "--dir", dir).err()).contains("There is no shard 7");
      for (String node : List.of("n1", "n2", "n3")) {
        cluster.kill(node);
      }
      Cli.succeed("up", "--dir", dir);

      depositInEach(cluster);
      assertThat(shards(cluster)).isEqualTo(3);
      for (int i = 0; i < WALLETS; i++) {
        assertThat(cluster.state("wallet/w" + i).path("balance").asInt()).isEqualTo(rounds + 1);
      }
    }
  }

  private static void depositInEach(RealCluster cluster) throws Exception {
    for (int i = 0; i < WALLETS; i++) {
      cluster.call("wallet/w" + i + "/deposit", "{'amount': 1}");
    }
  }

  /** The fewest that any node knows of. */
  private static int shards(RealCluster cluster) throws Exception {
    int fewest = Integer.MAX_VALUE;
    for (int node = 0; node < 3; node++) {
      fewest =
          Math.min(fewest, cluster.insist("GET", "/v1/routes", "").body().path("shards").size());
    }
    return fewest;
  }
}
