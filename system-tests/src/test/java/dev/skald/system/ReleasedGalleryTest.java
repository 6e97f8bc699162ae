package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Opens the disks and the two kinds of backup that {@link WriteGallery} left with each release, and
 * finishes their trees of sagas. The work comes in layers: from before a restore, from its
 * recovery, which is still under way, and, on the disks, from after the last checkpoint.
 */
@Timeout(300)
class ReleasedGalleryTest {
  static final Path FOLDERS = Path.of("src/test/galleries");

  @AutoClose private final GalleryTill till = new GalleryTill(false);

  @TempDir Path dir;

  ReleasedGalleryTest() throws IOException {}

  static List<ReleasedData> releases() throws IOException {
    return ReleasedData.in(FOLDERS);
  }

  @ParameterizedTest
  @MethodSource("releases")
  void theDisksOfKilledNodesOpenWhole(ReleasedData release) throws Exception {
    release.openDisks(dir, Gallery.class, till);
    finishAndAudit(release, "restored", "recovering", "logged");
  }

  @ParameterizedTest
  @MethodSource("releases")
  void aBackupInAFolderOpensWhole(ReleasedData release, @TempDir Path temp) throws Exception {
    release.restoreFolder(dir, temp, till);
    finishAndAudit(release, "restored", "recovering");
  }

  @ParameterizedTest
  @MethodSource("releases")
  void aBackupInABucketOpensWhole(ReleasedData release, @TempDir Path store) throws Exception {
    release.restoreBucket(dir, store, till);
    finishAndAudit(release, "restored", "recovering");
  }

  private void finishAndAudit(ReleasedData release, String... layers) throws Exception {
    till.ledger.addAll(release.ledger(layers));
    List<String> effects = new ArrayList<>();
    try (RealCluster cluster = new RealCluster(dir)) {
      Cli.succeed("up", "--dir", dir);
      assertThat(Cli.run("status", "--dir", dir).out()).contains("RECOVERING");
      Cli.succeed("release-calls", "--same-course", "--despite-changes", "--dir", dir);
      for (String layer : layers) {
        List<String> lent = new ArrayList<>();
        for (String show : shows(layer)) {
          boolean wanted = !show.endsWith("unwanted");
          finish(cluster, layer, show, wanted);
          for (String picture : Gallery.pictures(show)) {
            checkPicture(cluster, layer, picture, wanted ? 1 : 0);
            effects.add("/charge " + picture);
            if (wanted) {
              lent.add(picture);
            } else {
              effects.add("/refund " + picture);
            }
          }
        }
        awaitFound(cluster, "picture/lent?value=" + layer, lent);
      }
      awaitFound(cluster, "show/waiting?value=open", List.of());
    }
    assertThat(till.ledger)
        .as("each effect under one key")
        .map(effect -> effect.substring(0, effect.lastIndexOf(' ')))
        .containsExactlyInAnyOrderElementsOf(effects);
  }

  private void finish(RealCluster cluster, String layer, String show, boolean wanted)
      throws Exception {
    begin(cluster, layer, show); // Repeats have no effect.
    if (show.endsWith("paying")) {
      for (String picture : Gallery.pictures(show)) {
        // Its next attempt is then due, even if this clock is behind the one that wrote the data.
        Cli.run("retry", "--dir", dir, "loan/" + show + "~show.borrow." + picture);
      }
    }
    if (!show.endsWith("ended")) {
      awaitWait(cluster, show);
    }
    cluster.insist("POST", "/v1/sagas/show/" + show + "/signals/open", String.valueOf(wanted));
    assertThat(cluster.runSaga("show/" + show, "'" + layer + "'"))
        .as(show)
        .isEqualTo(wanted ? "completed" : "compensated");
  }

  private static void checkPicture(RealCluster cluster, String owner, String picture, int loans)
      throws Exception {
    assertThat(cluster.state("picture/" + picture))
        .isEqualTo(
            RealCluster.json("{'owner':'%s','purchases':1,'loans':%d}".formatted(owner, loans)));
    JsonNode schedules =
        cluster.insist("GET", "/v1/objects/picture/" + picture + "/schedules", "").body();
    assertThat(schedules.findValuesAsString("name")).containsExactlyInAnyOrder("jubilee", "leap");
  }

  static List<String> shows(String layer) {
    return Stream.of("ended", "waiting", "unwanted", "paying").map(s -> layer + "-" + s).toList();
  }

  static void begin(RealCluster cluster, String layer, String show) throws Exception {
    for (String picture : Gallery.pictures(show)) {
      String buy = "/v1/objects/picture/" + picture + "/buy";
      String body = "{'owner':'" + layer + "'}";
      assertThat(cluster.insist("POST", buy, body, "Idempotency-Key", "buy").status())
          .isEqualTo(200);
    }
    assertThat(cluster.insist("PUT", "/v1/sagas/show/" + show, "'" + layer + "'").status())
        .isIn(200, 202);
  }

  static void awaitWait(RealCluster cluster, String show) throws Exception {
    while (!find(cluster, "show/waiting?value=open").contains(show)) {
      Thread.sleep(50);
    }
  }

  private static void awaitFound(RealCluster cluster, String query, List<String> keys)
      throws Exception {
    while (!find(cluster, query).containsAll(keys)) {
      Thread.sleep(50);
    }
    assertThat(find(cluster, query)).containsExactlyInAnyOrderElementsOf(keys);
  }

  private static List<String> find(RealCluster cluster, String query) throws Exception {
    String bearer = "Bearer " + cluster.description().path("adminToken").asString();
    while (true) {
      RealCluster.Answer page =
          cluster.send(cluster.request("GET", "/v1/indexes/" + query, "", "Authorization", bearer));
      if (page.status() == 200) {
        return page.body().findValuesAsString(query.startsWith("show") ? "id" : "key");
      }
      assertThat(page.status()).as("%s", page.body()).isIn(429, 503);
      Thread.sleep(50);
    }
  }
}
