package dev.skald.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** JVMs that a test has started, each with a log in one folder. */
final class Programs implements AutoCloseable {
  /** Most of them live for seconds, so the optimising compiler would only slow them down. */
  static final String JVM =
      System.getProperty("programs.jvm", "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC");

  private static final Duration PATIENCE = Duration.ofMinutes(4);

  final Path dir;
  private final List<Process> started = new CopyOnWriteArrayList<>();

  Programs(Path dir) {
    this.dir = dir;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** The entries of this JVM's class path that {@code wanted} takes. */
  static String classPath(Predicate<String> wanted) {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .filter(wanted)
        .collect(Collectors.joining(File.pathSeparator));
  }

  Process start(String name, String classPath, Object... args) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
    command.addAll(List.of(JVM.split(" ")));
    command.addAll(List.of("-Xmx1g", "-cp", classPath));
    Stream.of(args).map(String::valueOf).forEach(command::add);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log(name).toFile()));
    builder.environment().put("SKALD_JAVA_OPTS", JVM);
    Process process = builder.start();
    started.add(process);
    return process;
  }

  void run(String name, String classPath, Object... args) throws Exception {
    int exit = start(name, classPath, args).waitFor();
    assertThat(exit).as("%s", Files.readString(log(name))).isZero();
  }

  private Path log(String name) {
    return dir.resolve(name + ".log");
  }

  /** Waits until the condition holds. A program that is not listening yet is no failure. */
  static void eventually(String what, Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    IOException last = null;
    for (int tries = 1; System.nanoTime() - deadline < 0; tries++) {
      try {
        if (condition.call()) {
          return;
        }
      } catch (IOException down) {
        last = down;
      }
      Thread.sleep(Math.min(tries, 100));
    }
    throw new AssertionError("Waited in vain for " + what, last);
  }

  @Override
  public void close() {
    started.forEach(process -> process.destroyForcibly().onExit().join());
  }
}
