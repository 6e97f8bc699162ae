package dev.skald.cli.backup;

import dev.skald.cli.jvm.JavaCommand;
import dev.skald.cli.local.ClusterFile;
import dev.skald.node.backup.ApplicationCode;
import dev.skald.node.backup.BackupStore;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.NodeConfig;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Puts a cluster's settings and its application's code into a backup, and gets the code out. */
final class Origins {
  private Origins() {}

  /**
   * In the middle of an upgrade it saves the newer build, which has been checked to read what the
   * older one stores. So {@code cluster} must have been read after the cut was taken.
   */
  static BackupStore.Origin save(ClusterFile cluster, BackupFolder folder) throws IOException {
    ClusterFile.Node first = cluster.model();
    List<String> command = cluster.byBuild().getLast().command();
    NodeConfig config = NodeConfig.load(Path.of(first.config()));
    ApplicationCode code = ApplicationCode.save(entriesOf(command), folder::add);
    Map<String, String> app = new TreeMap<>(config.app());
    if (cluster.provider() != null) {
      // A restored cluster gets a simulated one of its own, unless this one has been replaced.
      app.remove("provider", cluster.provider().http().toString());
    }
    return new BackupStore.Origin(
        config.cluster(),
        cluster.nodes().size(),
        config.shards(),
        config.inheritable(),
        app,
        code.classpath().isEmpty() ? null : JavaCommand.mainClassOf(command),
        code.classpath(),
        code.files());
  }

  private static List<Path> entriesOf(List<String> command) {
    return ApplicationCode.installedIn(JavaCommand.classpathOf(command));
  }

  /** Whether a cluster has the very files of the application that the backup has. */
  static boolean hasSameCode(BackupStore.Origin origin, ClusterFile cluster) throws IOException {
    Set<String> code = new HashSet<>();
    for (Path entry : entriesOf(cluster.model().command())) {
      try (Stream<Path> files = Files.walk(entry)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          code.add(BackupStore.hashOf(file));
        }
      }
    }
    return code.equals(
        origin.code().values().stream().map(BackupStore::hashIn).collect(Collectors.toSet()));
  }

  /** Writes the application's code under {@code into}, and gives its class path. */
  static String unpack(BackupStore.Origin origin, BackupStore store, Path into) throws IOException {
    for (Map.Entry<String, String> file : origin.code().entrySet()) {
      Path target = into.resolve(file.getKey()).normalize();
      if (!target.startsWith(into) || !copyIntact(store, file.getValue(), target)) {
        throw new ConfigException(
            "The backup's copy of "
                + file.getKey()
                + " is damaged; give the code with --classpath");
      }
    }
    List<String> entries =
        origin.classpath().stream()
            .map(into::resolve)
            .filter(Files::exists)
            .map(Path::toString)
            .toList();
    return String.join(File.pathSeparator, entries);
  }

  private static boolean copyIntact(BackupStore store, String name, Path target)
      throws IOException {
    Files.createDirectories(target.resolveSibling("."));
    try (InputStream in = store.openFile(name)) {
      Files.copy(in, target);
    }
    return BackupStore.hashOf(target).equals(BackupStore.hashIn(name));
  }
}
