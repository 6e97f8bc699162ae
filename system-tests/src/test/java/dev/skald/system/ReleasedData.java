package dev.skald.system;

import static java.util.Objects.requireNonNull;

import dev.skald.model.json.Json;
import dev.skald.node.backup.ObjectStore;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** What one release left of an application: three killed nodes' disks, and two kinds of backup. */
record ReleasedData(Path folder) {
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
  static RealCluster up(Path dir, Class<?> main, GalleryTill till) throws IOException {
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
    return RealCluster.up(
        dir,
        "--shards=3",
        "--retention=87600h",
        "--main=" + main.getName(),
        "--classpath=" + code,
        till.option());
  }

  void saveBackups(RealCluster cluster, Path store) throws Exception {
    Cli.succeed("backup", "--dir", cluster.dir(), "--to", folder.resolve("folder"));
    try (SeaweedFs server = new SeaweedFs(store)) {
      Cli.succeed(
          server.withOptions("backup", "--dir", cluster.dir(), "--to", SeaweedFs.url("new")));
      try (ObjectStore bucket = ObjectStore.open(server.access("new"))) {
        for (String object : bucket.list("")) {
          Path file = folder.resolve("bucket").resolve(object);
          Files.createDirectories(file.getParent());
          Files.write(file, server.stored("new/" + object));
        }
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
    Path bucket = folder.resolve("bucket");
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
