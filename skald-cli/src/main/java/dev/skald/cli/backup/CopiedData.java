package dev.skald.cli.backup;

import dev.skald.cli.local.ClusterFile;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;

/** Finds each node's data folder in a copy of its cluster's, or refuses if that is in doubt. */
final class CopiedData {
  private static final String IDENTITY = "identity.properties";

  private final Path copy;
  private final Path original;
  private final List<Path> folders = new ArrayList<>();

  CopiedData(Path copy, Path original) throws IOException {
    this.copy = copy;
    this.original = original;
    Files.walkFileTree(
        copy,
        new SimpleFileVisitor<Path>() {
          @Override
          public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) {
            if (!Files.exists(folder.resolve(IDENTITY))) {
              return FileVisitResult.CONTINUE;
            }
            folders.add(folder);
            return FileVisitResult.SKIP_SUBTREE;
          }

          // Such as a volume's lost+found.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException unreadable) {
            return FileVisitResult.CONTINUE;
          }
        });
  }

  Path of(ClusterFile.Node node) throws IOException {
    Path chosen = configured(node);
    // SKALD_DATA, which leaves no trace in the copy, may have named another.
    for (Path other : folders) {
      if (folders.contains(chosen)
          && Files.mismatch(chosen.resolve(IDENTITY), other.resolve(IDENTITY)) < 0
          && lastSegmentIn(other).compareTo(lastSegmentIn(chosen)) > 0) {
        throw new ConfigException(
            "%s has later data of %s than %s has. Set \"data\" in %s to the right folder, and take the other out of the copy"
                .formatted(other, node.name(), chosen, node.config()));
      }
    }
    return chosen;
  }

  /** The node obeys its own file. The cluster's says only where its data was at first. */
  private Path configured(ClusterFile.Node node) throws IOException {
    Path first = Path.of(node.dataDir());
    Path file = Path.of(node.config());
    Path data = Folders.exists(file) ? NodeConfig.load(file).data() : first;
    if (data.startsWith(copy)) {
      return data;
    } else if (data.startsWith(original)) {
      return copy.resolve(original.relativize(data));
    }
    Path usual = copy.resolve(node.name()).resolve("data");
    if (!data.equals(first) && Folders.exists(usual)) {
      throw new ConfigException(
          "The data of %s was moved to %s, outside the copy, so %s may be out of date. Put that data in the copy, and set \"data\" in %s to its place there"
              .formatted(node.name(), data, usual, file));
    }
    return usual;
  }

  /** Each start begins a segment, and their names are in order. */
  private static String lastSegmentIn(Path data) throws IOException {
    Path log = data.resolve("log");
    List<String> names = Folders.exists(log) ? Folders.names(log) : List.of();
    return names.reversed().stream().filter(name -> name.endsWith(".log")).findFirst().orElse("");
  }
}
