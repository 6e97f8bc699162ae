package dev.skald.cli.local;

import dev.skald.node.config.ConfigException;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.setup.ClusterSetup;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Puts a cluster's settings and its application's code into a backup, and gets the code out. */
final class Origins {
  private Origins() {}

  /**
   * In the middle of an upgrade it saves the newer build, which has been checked to read what the
   * older one stores. So {@code cluster} must have been read after the cut was taken.
   */
  static BackupFolder.Origin save(ClusterFile cluster, BackupFolder folder) throws IOException {
    ClusterFile.Node first = cluster.model();
    List<String> command = cluster.byBuild().getLast().command();
    NodeConfig config = NodeConfig.load(Path.of(first.config()));
    List<String> classpath = new ArrayList<>();
    Map<String, String> code = new TreeMap<>();
    for (Path entry : Libraries.applicationIn(JavaCommand.classpathOf(command))) {
      classpath.add(entry.getFileName().toString());
      try (Stream<Path> files = Files.walk(entry)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          code.put(
              entry.getFileName().resolve(entry.relativize(file)).toString(), folder.add(file));
        }
      }
    }
    Map<String, String> app = new TreeMap<>(config.app());
    if (cluster.provider() != null) {
      // A restored cluster gets a simulated one of its own, unless this one has been replaced.
      app.remove("provider", cluster.provider().http().toString());
    }
    return new BackupFolder.Origin(
        config.cluster(),
        cluster.nodes().size(),
        config.shards(),
        ClusterSetup.settingsIn(Path.of(first.config())),
        app,
        classpath.isEmpty() ? null : JavaCommand.mainClassOf(command),
        classpath,
        code);
  }

  /** Whether a cluster has the very files of the application that the backup has. */
  static boolean hasSameCode(BackupFolder.Origin origin, ClusterFile cluster) throws IOException {
    Set<String> code = new HashSet<>();
    for (Path entry : Libraries.applicationIn(JavaCommand.classpathOf(cluster.model().command()))) {
      try (Stream<Path> files = Files.walk(entry)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          code.add(BackupFolder.nameOf(file));
        }
      }
    }
    return code.equals(Set.copyOf(origin.code().values()));
  }

  /** Writes the application's code under {@code into}, and gives its class path. */
  static String unpack(BackupFolder.Origin origin, BackupFolder folder, Path into)
      throws IOException {
    for (Map.Entry<String, String> file : origin.code().entrySet()) {
      Path source = folder.file(file.getValue());
      Path target = into.resolve(file.getKey()).normalize();
      if (!target.startsWith(into) || !BackupFolder.nameOf(source).equals(file.getValue())) {
        throw new ConfigException(
            "The backup's copy of "
                + file.getKey()
                + " is damaged; give the code with --classpath");
      }
      Files.createDirectories(target.resolveSibling("."));
      Files.copy(source, target);
    }
    List<String> entries =
        origin.classpath().stream()
            .map(into::resolve)
            .filter(Files::exists)
            .map(Path::toString)
            .toList();
    return String.join(File.pathSeparator, entries);
  }
}
