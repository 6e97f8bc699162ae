package dev.skald.cli.roll;

import dev.skald.cli.jvm.JavaCommand;
import dev.skald.cli.jvm.Libraries;
import dev.skald.cli.local.ClusterFile;
import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.Json;
import dev.skald.node.config.NodeConfig;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Finds the build that wrote a stopped cluster's data. Code that is installed during a stop gets a
 * note of that build, which holds until any node's data folder is written again.
 */
final class LastRun {
  private static final String FILE = "last-run.json";

  /** {@code build} is an installation's number, and {@code stamps} are by the nodes' names. */
  record Note(int build, Map<String, Long> stamps) {}

  private LastRun() {}

  /** A node with the code that last ran. With no note that holds, that is the installed code. */
  static ClusterFile.Node nodeOf(ClusterFile stopped) throws IOException {
    ClusterFile.Node node = stopped.byBuild().getFirst();
    try {
      Path file = Libraries.homeOf(JavaCommand.classpathOf(node.command())).resolve(FILE);
      Note note = Json.read(Files.readAllBytes(file), Note.class);
      if (stampsOf(stopped).equals(note.stamps())) {
        String ran = Libraries.classpathOf(Path.of(stopped.dir()), note.build());
        return stopped.withClasspath(ran).node(node.name());
      }
      return node;
    } catch (IOException | BadJsonException noteOrCodeIsLost) {
      return node;
    }
  }

  /** Call it before the cluster's file names {@code installed}. */
  static void noteIn(String installed, ClusterFile stopped) throws IOException {
    int build = Libraries.numberOf(JavaCommand.classpathOf(nodeOf(stopped).command()));
    Files.write(
        Libraries.homeOf(installed).resolve(FILE),
        Json.mapper().writeValueAsBytes(new Note(build, stampsOf(stopped))));
  }

  private static Map<String, Long> stampsOf(ClusterFile stopped) throws IOException {
    Map<String, Long> stamps = new TreeMap<>();
    for (ClusterFile.Node node : stopped.nodes()) {
      stamps.put(node.name(), stampOf(node));
    }
    return stamps;
  }

  /** Changes with any write to the node's data, even if the clock went back. It must be stopped. */
  static long stampOf(ClusterFile.Node node) throws IOException {
    var times =
        new SimpleFileVisitor<Path>() {
          long sum;

          @Override
          public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) {
            return visitFile(folder, attributes);
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            sum += attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS);
            return FileVisitResult.CONTINUE;
          }

          // The folder may hold what is not the node's, such as a volume's lost+found.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException unreadable) {
            return FileVisitResult.CONTINUE;
          }
        };
    Path data = node.loadConfig().map(NodeConfig::data).orElse(Path.of(node.dataDir()));
    Files.walkFileTree(data, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, times);
    return times.sum;
  }
}
