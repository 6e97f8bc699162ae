package dev.skald.verify.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A process that can be started, killed and paused any number of times. */
public final class Child {
  private final String name;
  private final ProcessBuilder builder;
  private final List<String> deaths = new CopyOnWriteArrayList<>();
  private volatile @Nullable Process process;
  private boolean retired;

  Child(String name, List<String> command, Path log) {
    this.name = name;
    builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
  }

  public String name() {
    return name;
  }

  /** Does nothing if it is running. */
  public synchronized void start() {
    if (running() || retired) {
      return;
    }
    noteDeath();
    try {
      process = builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException("Can't start " + name + ": " + e.getMessage(), e);
    }
  }

  /** SIGKILL, to it and all that it started. Returns once it is gone. */
  public synchronized void kill() {
    noteDeath();
    Process victim = process;
    process = null;
    if (victim != null) {
      List<ProcessHandle> descendants = victim.descendants().toList();
      victim.destroyForcibly();
      descendants.forEach(ProcessHandle::destroyForcibly);
      victim.onExit().join();
    }
  }

  /** SIGTERM, and a new start once it has gone. */
  public synchronized void restartGently() {
    Process old = process;
    process = null;
    if (old != null) {
      old.destroy();
      old.onExit().join();
    }
    start();
  }

  /** Kills it for good, even if another thread is about to start it. */
  synchronized void retire() {
    retired = true;
    kill();
  }

  public void pause() {
    signal("STOP");
  }

  public void resume() {
    signal("CONT");
  }

  private void signal(String signal) {
    Process target = process;
    if (target == null || !target.isAlive()) {
      return;
    }
    List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$@\"", "sh", signal));
    command.add(Long.toString(target.pid()));
    target.descendants().forEach(child -> command.add(Long.toString(child.pid())));
    try {
      if (new ProcessBuilder(command).start().onExit().join().exitValue() != 0) {
        throw new IllegalStateException("Can't send SIG" + signal + " to " + name);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Can't signal " + name, e);
    }
  }

  public boolean running() {
    Process current = process;
    return current != null && current.isAlive();
  }

  /** Describes each time that it ended without being killed from here. */
  public synchronized List<String> deaths() {
    noteDeath();
    return List.copyOf(deaths);
  }

  private void noteDeath() {
    Process current = process;
    if (current != null && !current.isAlive()) {
      deaths.add(name + " exited by itself, with code " + current.exitValue());
      process = null;
    }
  }

  /** NaN unless it is running. */
  public double cpuSeconds() {
    Process current = process;
    return current == null
        ? Double.NaN
        : current.info().totalCpuDuration().map(d -> d.toMillis() / 1e3).orElse(Double.NaN);
  }

  /** The part of that which its JVM's present compiler threads have used. It needs Linux. */
  public double compilerSeconds() {
    Process current = process;
    if (current == null) {
      return Double.NaN;
    }
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + current.pid() + "/task"))) {
      return threads.mapToLong(Child::nanosIfCompiler).sum() / 1e9;
    } catch (IOException e) {
      return Double.NaN;
    }
  }

  private static long nanosIfCompiler(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).matches("(?s)C[12] Compiler.*")
          ? Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0])
          : 0;
    } catch (IOException ended) {
      return 0;
    }
  }

  /** Resident memory. NaN unless it is running on Linux. */
  public double residentMebibytes() {
    Process current = process;
    if (current == null) {
      return Double.NaN;
    }
    try {
      return Files.readAllLines(Path.of("/proc/" + current.pid() + "/status")).stream()
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToDouble(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1024.0)
          .findFirst()
          .orElse(Double.NaN);
    } catch (IOException e) {
      return Double.NaN;
    }
  }
}
