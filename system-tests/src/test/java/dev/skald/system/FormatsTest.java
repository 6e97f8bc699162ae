package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.wire.Format;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Rolls a loaded cluster from this release to one with the next format version. This release
 * rejects every batch that is stamped with that version, so writing one too soon would stop a node.
 */
@Timeout(240)
class FormatsTest {
  private static final int OLD = Format.newest();
  private static final int CLIENTS = 4;
  private static final int FUNDS = 1_000_000;

  @TempDir Path temp;

  @Test
  void aNewFormatIsUsedOnlyOnceEveryNodeHasItAndThenOlderReleasesAreKeptOut() throws Exception {
    Path older = BankBuild.original().compileIn(temp);
    Path newer = BankBuild.original().withNextFormat().compileIn(temp);
    Path dir = temp.resolve("cluster");
    try (RealCluster cluster =
            RealCluster.up(
                dir,
                "--shards=3",
                "--main=dev.skald.bank.Bank",
                "--classpath=" + older,
                "--app=clearing=http://127.0.0.1:1");
        ExecutorService threads = Executors.newCachedThreadPool()) {
      for (String account : List.of("ann", "bob")) {
        cluster.call("account/" + account + "/open", "{'owner':'" + account + "'}");
      }
      cluster.call("account/ann/deposit", "{'amount':" + FUNDS + "}");

      Future<Cli> upgrade =
          threads.submit(() -> Cli.run("upgrade", "--dir", dir, "--classpath", newer));
      CompletableFuture<Void> over = new CompletableFuture<>();
      List<Future<Integer>> clients = new ArrayList<>();
      for (int client = 0; client < CLIENTS; client++) {
        String prefix = "transfer/" + client + "-";
        clients.add(threads.submit(() -> transferUntil(over, new RealCluster(dir), prefix)));
      }
      Set<Long> upgradedNodesSeen = new HashSet<>();
      try {
        while (!upgrade.isDone()) {
          JsonNode view = builds(cluster);
          long upgraded =
              view.path("nodes")
                  .valueStream()
                  .filter(node -> node.path("format").asInt() > OLD)
                  .count();
          upgradedNodesSeen.add(upgraded);
          assertThat(view.path("format").asInt())
              .as("%s", view)
              .isEqualTo(upgraded == 3 ? OLD + 1 : OLD);
          Thread.sleep(100);
        }
      } finally {
        over.complete(null);
      }
      assertThat(upgrade.get().exit()).as(upgrade.get().err()).isZero();
      assertThat(upgradedNodesSeen).contains(1L, 2L);
      assertThat(builds(cluster).path("format").asInt()).isEqualTo(OLD + 1);

      int moved = 0;
      for (Future<Integer> client : clients) {
        moved += client.get();
      }
      assertThat(cluster.state("account/ann").path("balance").asInt()).isEqualTo(FUNDS - moved);
      assertThat(cluster.state("account/bob").path("balance").asInt()).isEqualTo(moved);

      assertThat(Cli.run("upgrade", "--dir", dir, "--classpath", older, "--force").err())
          .contains("can't read format " + (OLD + 1));
      Cli.succeed("down", "--dir", dir);
      Cli.succeed("upgrade", "--dir", dir, "--classpath", older);
      assertThat(Cli.run("up", "--dir", dir).err()).contains("has moved to format " + (OLD + 1));
    }
  }

  /** Every transfer must complete. Gives their number. */
  private static int transferUntil(Future<?> over, RealCluster cluster, String prefix)
      throws Exception {
    int count = 0;
    do {
      assertThat(cluster.runSaga(prefix + count++, "{'from':'ann','to':'bob','amount':1}"))
          .isEqualTo("completed");
      Thread.sleep(10);
    } while (!over.isDone());
    return count;
  }

  private static JsonNode builds(RealCluster cluster) throws Exception {
    String bearer = "Bearer " + cluster.description().path("adminToken").asString();
    while (true) {
      try {
        RealCluster.Answer answer =
            cluster.send(cluster.request("GET", "/v1/admin/builds", "", "Authorization", bearer));
        if (answer.status() == 200) {
          return answer.body();
        }
      } catch (IOException nodeIsDown) {
        // The next attempt goes to the next node.
      }
      Thread.sleep(50);
    }
  }
}
