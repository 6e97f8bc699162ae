package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.node.config.NodeConfig;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Real routers under the operator's commands. */
class RoutersTest {
  @TempDir Path temp;

  @Test
  void aRouterIsAddedRemovedAndRestoredLikeAnyNode() throws Exception {
    Path dir = temp.resolve("cluster");
    Path backups = temp.resolve("backups");
    try (RealCluster cluster =
        RealCluster.up(dir, "--shards", 3, "--routers", 1, "--set-routers", "loops=2")) {
      cluster.call("stock/tea/restock", "{'quantity': 5}");
      assertThat(behindRouters(cluster)).containsExactly(true, true, true, false);

      JsonNode routes = cluster.insist("GET", "/v1/routes", "").body();
      assertThat(routes.findValues("router"))
          .hasSize(3)
          .containsOnly(cluster.description().at("/nodes/3/http"));

      Cli.succeed("add-node", "--dir", dir, "--router");
      assertThat(NodeConfig.load(dir.resolve("n5/node.toml")))
          .matches(added -> added.router() && added.loops() == 2);
      assertThat(Cli.succeed("nodes", "--dir", dir).out().lines())
          .filteredOn(line -> line.contains("router"))
          .extracting(line -> line.substring(0, 2))
          .containsExactly("n4", "n5");

      Cli.succeed("backup", "--dir", dir, "--to", backups);
      Cli.succeed("remove-node", "n4", "--dir", dir);
    }

    Path restored = temp.resolve("restored");
    int port = RealCluster.freePorts();
    Cli.succeed("restore", "--from", backups, "--dir", restored, "--port", port, "--routers", 1);
    Cli.succeed("up", "--dir", restored);
    try (RealCluster cluster = new RealCluster(restored)) {
      assertThat(behindRouters(cluster)).containsExactly(true, true, true, false);
      assertThat(cluster.state("stock/tea").path("available").asInt()).isEqualTo(5);
    }
  }

  @Test
  void aClusterWithNoRoutersDoesNotGrowLargeByMistake() throws Exception {
    Path dir = temp.resolve("cluster");
    try (RealCluster cluster = RealCluster.up(dir, "--shards", 3)) {
      Cli run = Cli.run("add-node", "--dir", dir, "--count", 62, "--no-start");
      assertThat(run.exit()).isNotZero();
      assertThat(run.err()).contains("over 64 nodes needs routers");
      assertThat(cluster.description().path("nodes")).hasSize(3);
    }
  }

  @Test
  void mistakenOptionsWriteNoCluster() {
    assertRefused("A cluster of one node has no routers", "--nodes", 1, "--routers", 1);
    assertRefused("otherwise how many there are", "--routers", "r1.test");
    assertRefused(
        "the routers' machines with --hosts",
        "--hosts=a.test,b.test,c.test",
        "--provider=http://127.0.0.1:1",
        "--routers=2");
    assertRefused("over 64 nodes needs routers", "--nodes", 65);
    assertRefused(
        "over 64 nodes needs routers",
        "--hosts=" + String.join(",", Collections.nCopies(65, "a.test")),
        "--provider=http://127.0.0.1:1");
    assertRefused("--set-routers needs --routers", "--set-routers", "loops=2");
    assertRefused("loops", "--routers", 1, "--set-routers", "loops=0");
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

  /** What each node's health check says, in the order of the nodes. */
  private static List<Boolean> behindRouters(RealCluster cluster) throws Exception {
    List<Boolean> all = new ArrayList<>();
    for (JsonNode node : cluster.description().path("nodes")) {
      URI health = URI.create(node.path("http").asString() + "/health");
      all.add(cluster.send(HttpRequest.newBuilder(health)).body().has("behindRouters"));
    }
    return all;
  }
}
