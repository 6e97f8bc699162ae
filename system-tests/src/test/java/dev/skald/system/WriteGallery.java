package dev.skald.system;

import static java.util.Objects.requireNonNull;

import dev.skald.node.backup.ObjectStore;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Writes the data of {@link ReleasedGalleryTest}, only when named: see docs/compatibility.md. */
class WriteGallery {
  @TempDir Path temp;

  @Test
  @Timeout(600)
  void write(@TempDir Path store) throws Exception {
    String release = requireNonNull(System.getProperty("release"), "give -Drelease=VERSION");
    Path out = Files.createDirectories(ReleasedGalleryTest.FOLDERS).resolve(release);
    Files.createDirectory(out);
    Path dir = temp.resolve("restored");
    try (GalleryTill till = new GalleryTill(true);
        SeaweedFs server = new SeaweedFs(store)) {
      Path first = backUpFirstCluster(till);
      Cli.succeed("restore", "--from", first, "--dir", dir, "--port", RealCluster.freePorts());
      try (RealCluster cluster = new RealCluster(dir)) {
        Cli.succeed("up", "--dir", dir);
        Cli.succeed("release-calls", "--dir", dir);
        leaveWork(cluster, "recovering");
        Cli.succeed("backup", "--dir", dir, "--to", out.resolve("folder"));
        Cli.succeed(server.withOptions("backup", "--dir", dir, "--to", SeaweedFs.url(release)));
        leaveWork(cluster, "logged");
        for (String node : List.of("n1", "n2", "n3")) {
          cluster.kill(node);
        }
      }
      Archives.saveDisks(dir, out.resolve("disks.zip"));
      Files.write(out.resolve("ledger"), till.ledger);
      try (ObjectStore bucket = ObjectStore.open(server.access(release))) {
        for (String object : bucket.list("")) {
          Path file = out.resolve("bucket").resolve(object);
          Files.createDirectories(file.getParent());
          Files.write(file, server.stored(release + "/" + object));
        }
      }
    }
  }

  private Path backUpFirstCluster(GalleryTill till) throws Exception {
    Path code = temp.resolve("code");
    Path classes = Files.createDirectories(code.resolve("dev/skald/system"));
    try (DirectoryStream<Path> compiled =
        Files.newDirectoryStream(
            Path.of("target/test-classes/dev/skald/system"), "Gallery{,$*}.class")) {
      for (Path file : compiled) {
        Files.copy(file, classes.resolve(file.getFileName()));
      }
    }
    Path backup = temp.resolve("backup");
    try (RealCluster cluster =
        RealCluster.up(
            temp.resolve("first"),
            "--shards=3",
            "--retention=87600h",
            "--main=" + Gallery.class.getName(),
            "--classpath=" + code,
            till.option())) {
      leaveWork(cluster, "restored");
      Cli.succeed("backup", "--dir", cluster.dir(), "--to", backup);
    }
    return backup;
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
