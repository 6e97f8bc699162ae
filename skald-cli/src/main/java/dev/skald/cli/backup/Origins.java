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
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Puts a cluster's settings and its application's code into a backup, and gets the code out. */
final class Origins {
  private Origins() {}

  /**
   * {@code builds} come from {@link RunningCode}. A restore runs the first, which has been checked
   * to read what the others store.
   */
  static BackupStore.Origin save(ClusterFile cluster, List<List<Path>> builds, BackupFolder folder)
      throws IOException {
    NodeConfig config = NodeConfig.load(Path.of(cluster.model().config()));
    ApplicationCode code =
        ApplicationCode.save(builds.isEmpty() ? List.of() : builds.getFirst(), folder::add);
    boolean builtIn = !builds.isEmpty() && code.classpath().isEmpty();
    Map<String, String> app = new TreeMap<>(config.app());
    if (cluster.provider() != null) {
      // A restored cluster gets a simulated one of its own, unless this one has been replaced.
      app.remove("provider", cluster.provider().http().toString());
    }
    return new BackupStore.Origin(
        config.cluster(),
        cluster.holders().size(),
        config.shards(),
        config.inheritable(),
        app,
        builtIn ? null : JavaCommand.mainClassOf(cluster.byBuild().getLast().command()),
        code.classpath(),
        code.files());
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
