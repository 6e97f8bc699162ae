package dev.skald.system;

import static java.util.Objects.requireNonNull;

import dev.skald.model.json.Json;
import dev.skald.node.backup.ObjectStore;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * What one release left of an application: three killed nodes' disks, two kinds of backup, and
 * perhaps an archive.
 */
record ReleasedData(Path folder) {
  private static final String BUCKET = "bucket";
  private static final String ARCHIVE = "continuous";

  static List<ReleasedData> in(Path releases) throws IOException {
    try (Stream<Path> folders = Files.list(releases)) {
      return folders.sorted().map(ReleasedData::new).toList();
    }
  }

  static ReleasedData create(Path releases) throws IOException {
    String release = requireNonNull(System.getProperty("release"), "give -Drelease=VERSION");
    return new ReleasedData(
        Files.createDirectory(Files.createDirectories(releases).resolve(release)));
  }

  /** Starts a cluster whose only code is {@code main}, since its backups hold that code. */
  static RealCluster up(Path dir, Class<?> main, GalleryTill till, String... more)
      throws IOException {
    Path code = dir.resolveSibling("code");
    Path classes = Files.createDirectories(code.resolve("dev/skald/system"));
    try (DirectoryStream<Path> compiled =
        Files.newDirectoryStream(
            Path.of("target/test-classes/dev/skald/system"),
            main.getSimpleName() + "{,$*}.class")) {
      for (Path file : compiled) {
        Files.copy(file, classes.resolve(file.getFileName()));
      }
    }
    List<String> options =
        new ArrayList<>(
            List.of(
                "--shards=3",
                "--retention=87600h",
                "--main=" + main.getName(),
                "--classpath=" + code,
                till.option()));
    options.addAll(List.of(more));
    return RealCluster.up(dir, options.toArray());
  }

  static String[] archivingTo(SeaweedFs server) {
    return new String[] {
      "--set=backup.to=" + SeaweedFs.url(ARCHIVE),
      "--set=backup.endpoint=" + server.endpoint,
      "--set=backup.key=" + server.keyFile,
      "--set=backup.credentials=" + server.credentialsFile,
      "--set=backup.every=1h",
      "--set=backup.continuous=true"
    };
  }

  /** Releases before 0.6.0 had no archive, reads or ordered indexes. */
  boolean hasArchive() {
    return Files.isDirectory(folder.resolve(ARCHIVE));
  }

  void saveBackups(RealCluster cluster, SeaweedFs server) throws Exception {
    Cli.succeed("backup", "--dir", cluster.dir(), "--to", folder.resolve("folder"));
    Cli.succeed(
        server.withOptions("backup", "--dir", cluster.dir(), "--to", SeaweedFs.url(BUCKET)));
    download(server, BUCKET);
  }

  void saveArchive(SeaweedFs server) throws Exception {
    download(server, ARCHIVE);
  }

  private void download(SeaweedFs server, String prefix) throws Exception {
    try (ObjectStore bucket = ObjectStore.open(server.access(prefix))) {
      for (String object : bucket.list("")) {
        Path file = folder.resolve(prefix).resolve(object);
        Files.createDirectories(file.getParent());
        Files.write(file, server.stored(prefix + "/" + object));
      }
    }
  }

  void killAndSaveDisks(RealCluster cluster, GalleryTill till) throws IOException {
    for (String node : List.of("n1", "n2", "n3")) {
      cluster.kill(node);
    }
    Archives.saveDisks(cluster.dir(), folder.resolve("disks.zip"));
    Files.write(folder.resolve("ledger"), till.ledger);
  }

  /** Makes a stopped cluster in {@code dir}, of today's build of {@code main} and these disks. */
  void openDisks(Path dir, Class<?> main, GalleryTill till) throws IOException {
    Cli.succeed(
        "init",
        "--dir=" + dir,
        "--port=" + RealCluster.freePorts(),
        "--shards=3",
        "--loops=1",
        "--memory=768MiB",
        "--retention=87600h",
        "--main=" + main.getName(),
        "--classpath=" + Path.of("target/test-classes").toAbsolutePath(),
        till.option());
    for (JsonNode node : Json.tree(Files.readAllBytes(dir.resolve("cluster.json"))).path("nodes")) {
      Archives.replaceData(node, folder.resolve("disks.zip"));
    }
  }

  void restoreFolder(Path dir, Path temp, GalleryTill till) throws Exception {
    Cli.succeed(restore(Fixtures.copy(folder.resolve("folder"), temp), dir, till));
  }

  void restoreBucket(Path dir, Path store, GalleryTill till) throws Exception {
    uploadAndRestore(folder.resolve(BUCKET), dir, store, till);
  }

  void restoreArchive(Path dir, Path store, GalleryTill till) throws Exception {
    uploadAndRestore(folder.resolve(ARCHIVE), dir, store, till);
  }

  private static void uploadAndRestore(Path bucket, Path dir, Path store, GalleryTill till)
      throws Exception {
    try (SeaweedFs server = new SeaweedFs(store);
        Stream<Path> objects = Files.walk(bucket)) {
      for (Path object : objects.filter(Files::isRegularFile).toList()) {
        server.store("old/" + bucket.relativize(object), Files.readAllBytes(object));
      }
      Cli.succeed(server.withOptions(restore(SeaweedFs.url("old"), dir, till)));
    }
  }

  /** The lines of the till's ledger that belong to these layers of work. */
  List<String> ledger(String... layers) throws IOException {
    return Files.readAllLines(folder.resolve("ledger")).stream()
        .filter(effect -> Stream.of(layers).anyMatch(effect::contains))
        .toList();
  }

  private static Object[] restore(Object backup, Path dir, GalleryTill till) {
    return new Object[] {
      "restore",
      "--from=" + backup,
      "--dir=" + dir,
      "--nodes=1",
      "--port=" + RealCluster.freePorts(),
      till.option()
    };
  }
}
