package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.json.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Opens what {@link WriteDepot} left with each release, and finishes the kinds of work that a
 * gallery lacks: webhooks' events and signals, a deletion that is put off, a late schedule that was
 * set again, a saga between rounds, an unanswered refund and read, a Kafka record, an index's
 * totals, and handlers' calls.
 */
@Timeout(300)
class ReleasedDepotTest {
  static final Path FOLDERS = Path.of("src/test/depots");

  @AutoClose private final GalleryTill till = new GalleryTill(false);

  @TempDir Path dir;

  ReleasedDepotTest() throws IOException {}

  static List<ReleasedData> releases() throws IOException {
    return ReleasedData.in(FOLDERS);
  }

  @ParameterizedTest
  @MethodSource("releases")
  void theDisksOfKilledNodesOpenWhole(ReleasedData release) throws Exception {
    release.openDisks(dir, Depot.class, till);
    finishAndAudit(release, false, "stored", "logged");
  }

  @ParameterizedTest
  @MethodSource("releases")
  void aBackupInAFolderOpensWhole(ReleasedData release, @TempDir Path temp) throws Exception {
    release.restoreFolder(dir, temp, till);
    finishAndAudit(release, true, "stored");
  }

  @ParameterizedTest
  @MethodSource("releases")
  void aBackupInABucketOpensWhole(ReleasedData release, @TempDir Path store) throws Exception {
    release.restoreBucket(dir, store, till);
    finishAndAudit(release, true, "stored");
  }

  static List<ReleasedData> archives() throws IOException {
    return releases().stream().filter(ReleasedData::hasArchive).toList();
  }

  /** Its base is of an empty cluster, so all the work is replayed. */
  @ParameterizedTest
  @MethodSource("archives")
  void anArchiveOpensWhole(ReleasedData release, @TempDir Path store) throws Exception {
    release.restoreArchive(dir, store, till);
    finishAndAudit(release, true, "stored", "logged");
  }

  private void finishAndAudit(ReleasedData release, boolean restored, String... layers)
      throws Exception {
    long created = Long.parseLong(Files.readString(release.folder().resolve("created")));
    till.ledger.addAll(release.ledger(layers));
    try (RealCluster cluster = new RealCluster(dir)) {
      Cli.succeed("up", "--dir", dir);
      if (restored) {
        Cli.succeed("release-calls", "--same-course", "--despite-changes", "--dir", dir);
      }
      for (String layer : layers) {
        finishSales(cluster, layer, created);
        finishTrials(cluster, layer);
        finishHandlersWork(cluster, layer, !release.hasArchive());
        if (release.hasArchive()) {
          finishReadAndRecord(cluster, layer);
        }
      }
      if (release.hasArchive()) {
        awaitCredits(cluster, 3 * layers.length); // The webhook's, the callback's and the tip.
      }
    }
    assertThat(till.ledger)
        .as("no call got a new key")
        .containsExactlyInAnyOrderElementsOf(release.ledger(layers));
  }

  private void finishSales(RealCluster cluster, String layer, long created) throws Exception {
    pay(cluster, layer + "-credited", created, false);
    assertThat(cluster.state("bin/" + layer + "-credited")).isEqualTo(bin(0, 1, 0, false));
    for (boolean wanted : List.of(true, false)) {
      String sale = layer + (wanted ? "-wanted" : "-unwanted");
      pay(cluster, sale, created, true);
      assertThat(cluster.state("bin/" + sale)).isEqualTo(bin(1, 0, 0, false));
      cluster.insist("POST", "/v1/sagas/sale/" + sale + "/signals/word", String.valueOf(wanted));
      assertThat(cluster.runSaga("sale/" + sale, "''"))
          .isEqualTo(wanted ? "completed" : "compensated");
      // The wanted sale's bin is deleted, and the other's step is undone.
      retryUntil(cluster, "bin/" + sale, bin(0, 0, 0, false));
    }
    assertThat(stalled(cluster, layer + "-unwanted")).as("the unused payment").hasSize(1);
  }

  private void finishTrials(RealCluster cluster, String layer) throws Exception {
    assertThat(cluster.state("bin/" + layer + "-declined")).isEqualTo(bin(1, 0, 0, false));
    Cli.succeed("cancel", "--dir", dir, "trial/" + layer + "-declined");
    Cli.run("retry", "--dir", dir, "trial/" + layer + "-refunding");
    for (String trial : List.of(layer + "-declined", layer + "-refunding")) {
      assertThat(cluster.runSaga("trial/" + trial, "''")).isEqualTo("compensated");
      assertThat(cluster.state("bin/" + trial)).isEqualTo(bin(0, 0, 0, false));
    }
  }

  private void finishReadAndRecord(RealCluster cluster, String layer) throws Exception {
    String appraisal = "appraisal/" + layer + "-paying";
    assertThat(cluster.insist("GET", "/v1/sagas/" + appraisal, "").status()).isEqualTo(200);
    Cli.run("retry", "--dir", dir, appraisal);
    assertThat(cluster.runSaga(appraisal, "''")).isEqualTo("completed");
    assertThat(cluster.insist("GET", "/v1/sagas/" + appraisal, "").body().path("result").asString())
        .isEqualTo(layer + "-paying");

    assertThat(cluster.state("bin/" + layer + "-tipped")).isEqualTo(bin(0, 1, 0, false));
    tip(cluster, layer, "b");
    assertThat(cluster.state("bin/" + layer + "-tipped")).isEqualTo(bin(0, 1, 0, false));
  }

  private static void awaitCredits(RealCluster cluster, int sum) throws Exception {
    while (cluster
            .readAsAdmin("/v1/indexes/bin/credits/totals?value=false")
            .body()
            .path("sum")
            .asInt(-1)
        != sum) {
      Thread.sleep(200);
    }
  }

  private void finishHandlersWork(RealCluster cluster, String layer, boolean sentBoth)
      throws Exception {
    cluster.call("bin/" + layer + "-bell/mend", "{}");
    retryUntil(cluster, "bin/" + layer + "-bell", bin(0, 0, 1, true));

    retryUntil(cluster, "bin/" + layer + "-billed", bin(0, 1, 0, false));
    assertThat(bill(cluster, layer)).as("the first answer").isEqualTo(bin(0, 0, 0, false));
    assertThat(stalled(cluster, layer + "-billed").toString()).contains("declined");
    // Release 0.5.0 sent and saved both requests of one call. Later ones send only the first.
    String keys =
        sentBoth ? " \\(sent under (\\S+), \\1-2\\).*several effects" : ": .*a second was not made";
    assertThat(stalled(cluster, layer + "-billed"))
        .map(work -> work.path("reason").asString())
        .anyMatch(reason -> reason.matches("twoCharges" + keys + ".*"));
  }

  /** A retry makes the work due, even if this clock is behind the one that wrote the data. */
  private void retryUntil(RealCluster cluster, String object, JsonNode state) throws Exception {
    while (!cluster.state(object).equals(state)) {
      Cli.run("retry", "--dir", dir, object);
      Thread.sleep(200);
    }
  }

  private static JsonNode bin(int held, int credits, int rings, boolean mended) {
    return RealCluster.json(
        "{'held':%d,'credits':%d,'rings':%d,'mended':%b}".formatted(held, credits, rings, mended));
  }

  static void pay(RealCluster cluster, String name, long created, boolean sale) throws Exception {
    String event = "{'name':'%s','created':%d,'sale':%b}".formatted(name, created, sale);
    RealCluster.Answer answer =
        cluster.insist("POST", "/v1/webhooks/pay", event, "Signed", "depot");
    assertThat(answer.status()).as("%s", answer.body()).isEqualTo(200);
  }

  /** Gives a bin one Kafka record, as the sink that is named by that letter. */
  static void tip(RealCluster cluster, String layer, String sink) throws Exception {
    String key = "kafka:tips:0:1:5:tip:%s::call".formatted(sink.repeat(16));
    String path = "/v1/objects/bin/" + layer + "-tipped/tip";
    RealCluster.Answer answer = cluster.insist("POST", path, "{}", "Idempotency-Key", key);
    assertThat(answer.status()).as("%s", answer.body()).isEqualTo(200);
  }

  static JsonNode bill(RealCluster cluster, String layer) throws Exception {
    String path = "/v1/objects/bin/" + layer + "-billed/bill";
    RealCluster.Answer answer = cluster.insist("POST", path, "{}", "Idempotency-Key", "bill");
    assertThat(answer.status()).as("%s", answer.body()).isEqualTo(200);
    return answer.body();
  }

  static List<JsonNode> stalled(RealCluster cluster, String keyPrefix) {
    String listing = Cli.run("stalled", "--json", "--dir", cluster.dir()).out();
    List<JsonNode> found = new ArrayList<>();
    for (JsonNode work : Json.tree(listing.getBytes(StandardCharsets.UTF_8)).findParents("key")) {
      if (work.path("key").asString().startsWith(keyPrefix)) {
        found.add(work);
      }
    }
    return found;
  }
}
