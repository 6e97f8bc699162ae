package dev.skald.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.skald.cli.jvm.JavaCommand;
import dev.skald.node.config.Memory;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses real JVMs, with a tiny program in place of both the training and the node. */
class AotCacheTest {
  private static final String MAIN = Program.class.getName();
  private static final String FROM_CACHE = MAIN + " source: shared objects file";
  private static final FileTime BUILT = FileTime.fromMillis(1_700_000_000_000L);

  @TempDir Path temp;
  private final List<String> said = new ArrayList<>();

  static final class Program {
    interface Unused {}

    private Program() {}

    public static void main(String[] args) {
      System.out.println("It ran.");
    }
  }

  @BeforeEach
  void needsJdk25() {
    assumeTrue(Runtime.version().feature() >= 25);
  }

  @Test
  void clustersShareOneTrainingAndSurviveWhatHappensToItsCache() throws Exception {
    caches(MAIN).addTo(cluster("first", 3));
    ClusterFile second = caches(MAIN).addTo(cluster("second", 3));
    assertThat(said).singleElement().asString().startsWith("Training");
    List<String> command = second.nodes().getLast().command();
    assertThat(run(command)).contains(FROM_CACHE, "It ran.");

    Path home = temp.resolve("second/lib/1");
    Path jar = home.resolve("skald/program.jar");
    Files.setLastModifiedTime(jar, FileTime.fromMillis(0));
    assertThat(run(command))
        .as("after a jar changed")
        .contains("It ran.")
        .doesNotContain(FROM_CACHE);
    Files.setLastModifiedTime(jar, BUILT);

    Path cache;
    try (var files = Files.list(home)) {
      cache = files.filter(Files::isRegularFile).findAny().orElseThrow();
    }
    byte[] sound = Files.readAllBytes(cache);
    byte[] damaged = sound.clone();
    Arrays.fill(damaged, sound.length / 4, sound.length / 2, (byte) 7);
    for (byte[] bytes : List.of(damaged, Arrays.copyOf(sound, sound.length / 2), new byte[0])) {
      Files.delete(cache);
      Files.write(cache, bytes);
      assertThat(run(command)).contains("It ran.").doesNotContain(FROM_CACHE);
    }
    Files.delete(cache);
    assertThat(run(command)).contains("It ran.").doesNotContain(FROM_CACHE);

    String next = temp.resolve("second/lib/2/skald/*").toString();
    assertThat(second.withClasspath(next).nodes().getLast().command())
        .noneMatch(word -> word.contains("AOTCache"));
  }

  @Test
  void aJarThatDiffersOnlyInItsContentsHasAnotherKey() throws IOException {
    List<String> command = cluster("a", 3).nodes().getFirst().command();
    Path java = Path.of(command.getFirst());
    String before = AotCacheKey.of(java, JavaCommand.classpathOf(command)).orElseThrow();
    Path jar = temp.resolve("a/lib/1/skald/program.jar");
    Files.write(jar, new byte[(int) Files.size(jar)]);
    Files.setLastModifiedTime(jar, BUILT);
    assertThat(AotCacheKey.of(java, JavaCommand.classpathOf(command)).orElseThrow())
        .isNotEqualTo(before);
  }

  @Test
  void aFailedTrainingLeavesTheClusterAsItWas() throws Exception {
    ClusterFile cluster = cluster("a", 3);
    assertThat(caches("NoSuchClass").addTo(cluster)).isEqualTo(cluster);
    assertThat(said.getLast()).contains("more slowly", "failed-training.log");
    try (var files = Files.list(temp.resolve("cache"))) {
      assertThat(files).containsExactly(temp.resolve("cache/failed-training.log"));
    }
  }

  @Test
  void nothingIsTrainedForNodesThatWouldNotUseIt() throws Exception {
    ClusterFile cluster = cluster("a", 3);
    Path jdk21 = Files.createDirectories(temp.resolve("jdk21/bin"));
    Files.writeString(jdk21.resolveSibling("release"), "JAVA_VERSION=\"21.0.5\"\n");
    Path java21 = Files.createFile(jdk21.resolve("java"));
    for (ClusterFile unfit :
        List.of(
            cluster("single", 1),
            cluster.withClasspath(temp.toString()),
            cluster.withNodeCommands(old -> JavaCommand.withFlags(old, List.of("-Xshare:off"))),
            cluster.withNodeCommands(old -> List.of("" + java21, "-cp", "" + java21, MAIN, "x")))) {
      assertThat(caches(MAIN).addTo(unfit)).isEqualTo(unfit);
    }
    List<String> command = cluster.nodes().getFirst().command();
    assertThat(caches(MAIN).addIfMade(command)).isEqualTo(command);
    assertThat(said).isEmpty();
  }

  private AotCache caches(String trainingClass) {
    return new AotCache(trainingClass, Map.of("SKALD_CACHE", temp + "/cache"), said::add);
  }

  private ClusterFile cluster(String name, int nodes) throws IOException {
    Path jars = Files.createDirectories(temp.resolve(name + "/lib/1/skald"));
    try (var jar = new ZipOutputStream(Files.newOutputStream(jars.resolve("program.jar")))) {
      for (Class<?> type : List.of(Program.class, Program.Unused.class)) {
        ZipEntry entry = new ZipEntry(type.getName().replace('.', '/') + ".class");
        entry.setTime(BUILT.toMillis());
        jar.putNextEntry(entry);
        try (InputStream code = type.getResourceAsStream("/" + entry.getName())) {
          code.transferTo(jar);
        }
      }
    }
    Files.setLastModifiedTime(jars.resolve("program.jar"), BUILT);
    List<String> command =
        JavaCommand.node(
            new Memory(Memory.LEAST), 1, List.of("-Xlog:class+load"), jars + "/*", MAIN, temp);
    var node = new ClusterFile.Node("n", URI.create("http://127.0.0.1:1"), "", "", command, false);
    String dir = temp.resolve(name).toString();
    return new ClusterFile(1, dir, "", "", "", false, Collections.nCopies(nodes, node), null);
  }

  private static String run(List<String> command) throws Exception {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
