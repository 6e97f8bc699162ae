package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Writes the data of {@link ReleasedDepotTest}, only when named: see docs/compatibility.md. */
class WriteDepot {
  private final long created = System.currentTimeMillis() + 30_000;

  @Test
  @Timeout(600)
  void write(@TempDir Path temp, @TempDir Path store) throws Exception {
    ReleasedData out = ReleasedData.create(ReleasedDepotTest.FOLDERS);
    Files.writeString(out.folder().resolve("created"), Long.toString(created));
    try (GalleryTill till = new GalleryTill(true);
        SeaweedFs server = new SeaweedFs(store);
        RealCluster cluster =
            ReleasedData.up(
                temp.resolve("depot"), Depot.class, till, ReleasedData.archivingTo(server))) {
      cluster.awaitRestorable(Instant.now());
      leaveWork(cluster, "stored");
      out.saveBackups(cluster, server);
      leaveWork(cluster, "logged");
      cluster.awaitRestorable(Instant.now());
      out.killAndSaveDisks(cluster, till);
      out.saveArchive(server);
    }
  }

  private void leaveWork(RealCluster cluster, String layer) throws Exception {
    ReleasedDepotTest.pay(cluster, layer + "-credited", created, false);
    for (String sale : List.of(layer + "-wanted", layer + "-unwanted")) {
      assertThat(cluster.insist("PUT", "/v1/sagas/sale/" + sale, "''").status()).isEqualTo(202);
      ReleasedDepotTest.pay(cluster, sale, created, true);
    }
    cluster.call("bin/" + layer + "-wanted/condemn", "{}");
    for (String trial : List.of(layer + "-declined", layer + "-refunding")) {
      assertThat(cluster.insist("PUT", "/v1/sagas/trial/" + trial, "''").status()).isEqualTo(202);
    }
    ReleasedDepotTest.bill(cluster, layer);
    cluster.call("bin/" + layer + "-bell/wind", "{'millis':1000}");

    // A deletion, a refund, a schedule and three calls.
    while (ReleasedDepotTest.stalled(cluster, layer).size() < 6) {
      Thread.sleep(500);
    }
    ReleasedDepotTest.tip(cluster, layer, "a");
    assertThat(cluster.insist("PUT", "/v1/sagas/appraisal/" + layer + "-paying", "''").status())
        .isEqualTo(202);
  }
}
