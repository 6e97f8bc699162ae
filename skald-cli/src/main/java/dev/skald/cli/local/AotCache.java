package dev.skald.cli.local;

import dev.skald.cli.jvm.JavaCommand;
import dev.skald.cli.jvm.Libraries;
import dev.skald.node.Training;
import dev.skald.node.config.ConfigException;
import dev.skald.node.storage.folder.Folders;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Makes and keeps the JVM's ahead-of-time caches, which hold a node's classes ready to use and
 * profiles of its code. One {@link Training} run makes the cache for a JDK and a set of jars, and
 * all clusters of this user share it. A cache only saves time, so no failure here stops a command.
 */
public final class AotCache {
  private static final String SUFFIX = "-skald.aot";
  private static final String USE = "-XX:AOTCache=";

  /** Without this the JVM would crash on a damaged cache, instead of doing without it. */
  private static final String VERIFY = "-XX:+VerifySharedSpaces";

  /** With these flags, the JVM would ignore our cache or refuse to start. */
  private static final Pattern CONFLICT =
      Pattern.compile(
          "-Xshare|-XX:[+-]?(AOT|SharedArchive|SharedClassList|DumpLoadedClassList|ArchiveClasses"
              + "|AutoCreateShared)|-XX:\\+UseZGC|-XX:-UseComp(ressed|act)");

  private static final int KEPT = 8;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final Path folder;
  private final String trainingClass;
  private final Map<String, String> environment;
  private final Consumer<String> say;

  /** The caches of the user who runs this tool. */
  public AotCache(Consumer<String> say) {
    this(Training.class.getName(), System.getenv(), say);
  }

  public AotCache(String trainingClass, Map<String, String> environment, Consumer<String> say) {
    this.trainingClass = trainingClass;
    this.environment = environment;
    this.say = say;
    String caches =
        environment.getOrDefault("XDG_CACHE_HOME", System.getProperty("user.home") + "/.cache");
    folder = Path.of(environment.getOrDefault("SKALD_CACHE", caches + "/skald")).toAbsolutePath();
  }

  /** Gives a cluster's nodes a cache, which is kept beside the code that it was made for. */
  public ClusterFile addTo(ClusterFile cluster) throws InterruptedException {
    // A single node is for development, where a quick upgrade is worth more than a quick start.
    if (cluster.separateHosts() || cluster.nodes().size() == 1) {
      return cluster;
    }
    List<String> first = cluster.nodes().getFirst().command();
    Optional<Path> shared = make(first);
    if (shared.isEmpty()) {
      return cluster;
    }
    Path own = Libraries.homeOf(JavaCommand.classpathOf(first)).resolve(shared.get().getFileName());
    try {
      Libraries.linkOrCopy(shared.get(), own);
      Folders.sync(own);
      Folders.sync(own.resolveSibling("."));
    } catch (IOException e) {
      doWithout(e);
      return cluster;
    }
    return cluster.withNodeCommands(command -> conflicts(command) ? command : with(command, own));
  }

  /** Adds the cache to a node's command if there is one already. It never trains. */
  List<String> addIfMade(List<String> command) {
    try {
      return fileFor(command)
          .filter(Files::isReadable)
          .map(file -> with(command, file))
          .orElse(command);
    } catch (IOException | UncheckedIOException e) {
      return command;
    }
  }

  /** Finds or makes the cache for a node's command. It is empty if that node can't have one. */
  Optional<Path> make(List<String> command) throws InterruptedException {
    try {
      Optional<Path> file = fileFor(command);
      if (file.isPresent() && !Files.exists(file.get())) {
        Folders.createPrivate(folder);
        train(command, file.get());
        deleteOld();
      }
      return file;
    } catch (IOException | UncheckedIOException | ConfigException e) {
      doWithout(e);
      return Optional.empty();
    }
  }

  /** Takes our cache out of a command, as is necessary when its class path changes. */
  static List<String> without(List<String> command) {
    return command.stream()
        .filter(word -> !word.equals(VERIFY) && !(word.startsWith(USE) && word.endsWith(SUFFIX)))
        .toList();
  }

  private static List<String> with(List<String> command, Path file) {
    return JavaCommand.withFlags(command, List.of(USE + file, VERIFY));
  }

  private void doWithout(Exception cause) {
    say.accept("Nodes will start more slowly, because their cache can't be made: " + cause);
  }

  private boolean conflicts(List<String> command) {
    Stream<String> inherited =
        Stream.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS")
            .map(name -> environment.getOrDefault(name, ""));
    return Stream.concat(command.stream(), inherited).anyMatch(CONFLICT.asPredicate());
  }

  private Optional<Path> fileFor(List<String> command) throws IOException {
    // Spring Boot's launcher finds Skald inside its own jar, where the training can't.
    if (conflicts(command) || JavaCommand.runsSpringBootJar(command)) {
      return Optional.empty();
    }
    return AotCacheKey.of(Path.of(command.getFirst()), JavaCommand.classpathOf(command))
        .map(key -> folder.resolve(key + SUFFIX));
  }

  private void train(List<String> node, Path file) throws IOException, InterruptedException {
    Path work = Files.createTempDirectory(folder, "training");
    try {
      say.accept("Training the JVM, so that nodes start fast. This is done once for each build.");
      Training.prepare(work);
      Path made = work.resolve("made.aot");
      Path log = work.resolve("training.log");
      // JDK 25.0.3 checks a cache against the jars only if it read a class from one of them while
      // it assembled the cache. Otherwise it would go on running old code after a jar is replaced.
      Path extraClasses = work.resolve("extra-classes");
      Files.writeString(extraClasses, trainingClass.replace('.', '/') + "$Unused\n");
      ProcessBuilder builder =
          new ProcessBuilder(JavaCommand.training(node, trainingClass, made, extraClasses, work))
              .directory(work.toFile())
              .redirectErrorStream(true)
              .redirectOutput(log.toFile());
      builder.environment().clear(); // It may name the user's proxies, folders, tokens or agents.
      Process process = builder.start();
      try {
        if (!process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
            || process.exitValue() != 0
            || !Files.exists(made)) {
          Path kept = folder.resolve("failed-training.log");
          Folders.move(log, kept);
          throw new IOException("the training failed; see " + kept);
        }
      } finally {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly().waitFor();
      }
      Folders.sync(made);
      Folders.move(made, file);
    } finally {
      Folders.delete(work);
    }
  }

  /** Clusters keep their own link to a cache, so deleting it here does not affect them. */
  private void deleteOld() {
    List<File> caches = new ArrayList<>();
    try (Stream<Path> files = Files.list(folder)) {
      FileTime abandoned = FileTime.from(Instant.now().minus(Duration.ofDays(1)));
      for (Path file : files.toList()) {
        String name = file.getFileName().toString();
        if (name.endsWith(SUFFIX)) {
          caches.add(file.toFile());
        } else if (name.matches("training\\d+")
            && Files.getLastModifiedTime(file).compareTo(abandoned) < 0) {
          Folders.delete(file);
        }
      }
      caches.sort(Comparator.comparingLong(File::lastModified).reversed());
      for (File old : caches.stream().skip(KEPT).toList()) {
        Files.deleteIfExists(old.toPath());
      }
    } catch (IOException e) {
      say.accept("Old caches in " + folder + " can't be deleted: " + e);
    }
  }
}
