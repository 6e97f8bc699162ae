package dev.skald.system;

import static java.nio.file.StandardOpenOption.CREATE_NEW;

import dev.skald.node.config.NodeConfig;
import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import tools.jackson.databind.JsonNode;

/** Archives of the disks of a release's nodes. */
final class Archives {
  private Archives() {}

  /** Leaves out RocksDB's own logs, which describe the machine, and the reserve of disk space. */
  static void saveDisks(Path cluster, Path archive) throws IOException {
    try (Stream<Path> files = Files.walk(cluster);
        ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(archive, CREATE_NEW))) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        String name = cluster.relativize(file).toString();
        if (name.matches("n\\d+/data/.*") && !name.matches(".*/(LOG[^/]*|reserve)")) {
          zip.putNextEntry(new ZipEntry(name));
          Files.copy(file, zip);
        }
      }
    }
  }

  /** The archive has no keys or certificates, so a new cluster takes its data over. */
  static void replaceData(JsonNode node, Path archive) throws IOException {
    Path data = Path.of(node.path("dataDir").asString());
    Folders.delete(data);
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      Path stored = zip.getPath(node.path("name").asString(), "data");
      try (Stream<Path> paths = Files.walk(stored)) {
        for (Path path : paths.toList()) {
          Files.copy(path, data.resolve(stored.relativize(path).toString()));
        }
      }
    }
    String cluster = NodeConfig.load(Path.of(node.path("config").asString())).cluster();
    Path identity = data.resolve("identity.properties");
    Files.writeString(
        identity, Files.readString(identity).replaceFirst("skald-(\\w+-)?[0-9a-f]{16}", cluster));
  }
}
