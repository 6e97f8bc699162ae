package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.node.config.NodeConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Five copies and a home, under the operator's commands. */
class FiveReplicasTest {
  @TempDir Path temp;

  @Test
  void aClusterThatHasGrownToFiveServesWithoutTwoAndIsRestoredWithFive() throws Exception {
    Path dir = temp.resolve("cluster");
    Path backups = temp.resolve("backups");
    try (RealCluster cluster =
        RealCluster.up(dir, "--nodes=5", "--shards=2", "--zones=a,b,a,b,c", "--home=a,b")) {
      cluster.call("stock/tea/restock", "{'quantity': 5}");
      assertThat(Cli.succeed("replicas", 5, "--dir", dir).out())
          .contains("is to have 5 replicas", "at home in a, or else b.");
      assertThat(Cli.succeed("home", "b", "--dir", dir).out()).contains("at home in b.");
      while (Cli.run("nodes", "--dir", dir).out().lines().noneMatch(l -> l.endsWith("hosts."))) {
        Thread.sleep(100);
      }

      cluster.kill("n2");
      cluster.kill("n4");
      cluster.call("stock/tea/restock", "{'quantity': 2}");
      assertThat(Cli.succeed("home", "--clear", "--dir", dir).out()).doesNotContain("at home");
      Cli.succeed("backup", "--dir", dir, "--to", backups);
    }

    Path restored = temp.resolve("restored");
    Cli.succeed("restore", "--from", backups, "--dir", restored, "--port", RealCluster.freePorts());
    assertThat(NodeConfig.load(restored.resolve("n1/node.toml")).topology().copies()).isEqualTo(5);
    Cli.succeed("up", "--dir", restored);
    try (RealCluster cluster = new RealCluster(restored)) {
      assertThat(cluster.state("stock/tea").path("available").asInt()).isEqualTo(7);
    }

    Path alone = temp.resolve("alone");
    Cli.succeed("restore", "--from", backups, "--dir", alone, "--nodes=1");
    assertThat(NodeConfig.load(alone.resolve("n1/node.toml")).topology().copies()).isEqualTo(1);
  }

  @Test
  void mistakenOptionsWriteNoCluster() {
    assertRefused("3 or 5 replicas", "--replicas=4");
    assertRefused("at least 5 nodes, not 4", "--replicas=5", "--nodes=4");
    assertRefused("no node has one", "--home=a");
    assertRefused("only these: a, b, c", "--zones=a,b,c", "--home=a,d");
    assertRefused("at most once", "--zones=a,b,c", "--home=a,a");
    assertRefused("only these: a, b, c", "--zones=a, b, c", "--home=a, d");
    assertRefused("differ only in case", "--zones=a,A,b");
  }

  private void assertRefused(String why, Object... options) {
    Path dir = temp.resolve("refused");
    List<Object> args = new ArrayList<>(List.of("init", "--dir", dir));
    args.addAll(List.of(options));
    Cli run = Cli.run(args.toArray());
    assertThat(run.exit()).isNotZero();
    assertThat(run.err()).contains(why);
    assertThat(dir.resolve("authority")).doesNotExist();
  }
}
