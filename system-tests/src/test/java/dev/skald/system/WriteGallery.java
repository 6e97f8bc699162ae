package dev.skald.system;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Writes the data of {@link ReleasedGalleryTest}, only when named: see docs/compatibility.md. */
class WriteGallery {
  @TempDir Path temp;

  @Test
  @Timeout(600)
  void write(@TempDir Path store) throws Exception {
    ReleasedData out = ReleasedData.create(ReleasedGalleryTest.FOLDERS);
    Path first = temp.resolve("backup");
    Path dir = temp.resolve("restored");
    try (GalleryTill till = new GalleryTill(true)) {
      try (RealCluster cluster = ReleasedData.up(temp.resolve("first"), Gallery.class, till)) {
        leaveWork(cluster, "restored");
        Cli.succeed("backup", "--dir", cluster.dir(), "--to", first);
      }
      Cli.succeed("restore", "--from", first, "--dir", dir, "--port", RealCluster.freePorts());
      try (SeaweedFs server = new SeaweedFs(store);
          RealCluster cluster = new RealCluster(dir)) {
        Cli.succeed("up", "--dir", dir);
        Cli.succeed("release-calls", "--same-course", "--dir", dir);
        leaveWork(cluster, "recovering");
        out.saveBackups(cluster, server);
        leaveWork(cluster, "logged");
        out.killAndSaveDisks(cluster, till);
      }
    }
  }

  private static void leaveWork(RealCluster cluster, String layer) throws Exception {
    for (String show : ReleasedGalleryTest.shows(layer)) {
      ReleasedGalleryTest.begin(cluster, layer, show);
      if (show.endsWith("paying")) {
        // A call is listed once it has failed several times.
        while (!Cli.run("stalled", "--dir", cluster.dir()).out().contains(show)) {
          Thread.sleep(500);
        }
      } else {
        ReleasedGalleryTest.awaitWait(cluster, show);
      }
    }
    cluster.insist("POST", "/v1/sagas/show/" + layer + "-ended/signals/open", "true");
    cluster.runSaga("show/" + layer + "-ended", "'" + layer + "'");
  }
}
