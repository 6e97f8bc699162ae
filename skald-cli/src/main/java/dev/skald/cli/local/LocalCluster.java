package dev.skald.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.cli.local.ClusterFile.Program;
import dev.skald.node.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** A cluster's processes on this machine. Only one command at a time may hold it. */
public final class LocalCluster implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration GRACE = Duration.ofSeconds(20);
  private static final int POLLS_A_LOOK_FOR_REMOVED = 20;
  private static final int LOG_TAIL_BYTES = 2000;

  private final ClusterFile file;
  private final Path dir;
  private final FileChannel lock;
  private final Launches launches;

  /** The environments of the programs that this command has stopped, by name. */
  private final Map<String, Map<String, String>> environments = new ConcurrentHashMap<>();

  private LocalCluster(ClusterFile file, FileChannel lock, Path run) {
    this.file = file;
    this.dir = Path.of(file.dir());
    this.lock = lock;
    this.launches = new Launches(run);
  }

  public static LocalCluster lock(Path folder) throws IOException {
    Path run = Files.createDirectories(Path.of(ClusterFile.read(folder).dir(), "run"));
    FileChannel lock =
        FileChannel.open(run.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    lock.lock();
    return new LocalCluster(ClusterFile.read(folder), lock, run); // As the last holder left it.
  }

  public ClusterFile file() {
    return file;
  }

  public boolean startedByUp(Program program) throws IOException {
    return find(program).isPresent();
  }

  private Optional<ProcessHandle> find(Program program) throws IOException {
    return launches.find(program.name(), program.log(dir));
  }

  /** Starts those that aren't running. If one of them exits, stops the others that it started. */
  public void start(List<? extends Program> programs, Duration timeout)
      throws IOException, InterruptedException {
    if (file.separateHosts()) {
      throw new ConfigException(
          "This cluster's nodes run on their own machines; see docs/deployment.md");
    }
    List<Program> missing = new ArrayList<>();
    for (Program program : programs) {
      if (!startedByUp(program) && !Probe.runsAlready(program, file.token())) {
        missing.add(program);
      }
    }
    Map<Program, Map<String, String>> kept = new LinkedHashMap<>();
    for (Program program : missing) {
      kept.put(program, environmentFor(program));
    }
    Map<Program, Process> started = new LinkedHashMap<>();
    for (Program program : missing) {
      started.put(
          program,
          launches.start(
              program.name(),
              program.command(),
              program.log(dir),
              kept.getOrDefault(program, Map.of())));
    }
    await(programs, started, timeout);
  }

  /**
   * The application's secrets and the backups' settings may have been given only to {@code up}. So
   * a program keeps the variables that it had, and a node that was down takes a running node's.
   */
  private Map<String, String> environmentFor(Program program) throws IOException {
    Map<String, String> own = environments.get(program.name());
    if (own != null) {
      return own;
    }
    for (Program node : file.nodes()) {
      Optional<ProcessHandle> running = find(node);
      if (running.isPresent()) {
        return Launches.environmentOf(running.get());
      }
    }
    return Map.of();
  }

  private void await(
      List<? extends Program> programs, Map<Program, Process> started, Duration timeout)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    for (Program awaited : programs) {
      for (int polls = 1; !Probe.healthy(awaited); polls++) {
        for (Map.Entry<Program, Process> entry : started.entrySet()) {
          if (!entry.getValue().isAlive()) {
            stop(List.copyOf(started.keySet()));
            throw new IOException(entry.getKey().name() + " exited. " + logTail(entry.getKey()));
          }
        }
        if (polls % POLLS_A_LOOK_FOR_REMOVED == 0) {
          requireNotRemoved(List.of(awaited));
        }
        if (System.nanoTime() - deadline > 0) {
          throw new IOException(
              "%s is not ready after %d s. %s"
                  .formatted(awaited.name(), timeout.toSeconds(), logTail(awaited)));
        }
        Thread.sleep(POLL);
      }
    }
  }

  /** Fails if {@code up} has started one of these, and it is a node that will never be ready. */
  public void requireNotRemoved(List<? extends Program> programs) throws IOException {
    List<String> removed = Probe.removedNodes(file);
    for (Program program : programs) {
      if (removed.contains(program.name()) && startedByUp(program)) {
        throw new IOException(
            "%1$s has been removed from the cluster, but this folder still lists it. Run: skald remove-node %1$s --dir %2$s"
                .formatted(program.name(), dir));
      }
    }
  }

  /** Asks those that {@code up} started to stop, kills any that won't, and returns their names. */
  public List<String> stop(List<? extends Program> programs)
      throws IOException, InterruptedException {
    List<String> names = new ArrayList<>();
    for (Program program : programs) {
      Optional<ProcessHandle> running = find(program);
      if (running.isPresent()) {
        environments.putIfAbsent(program.name(), Launches.environmentOf(running.get()));
        running.get().destroy();
        names.add(program.name());
      }
    }
    long deadline = System.nanoTime() + GRACE.toNanos();
    for (Program program : programs) {
      while (startedByUp(program)) {
        long overdue = System.nanoTime() - deadline;
        if (overdue > GRACE.toNanos()) {
          throw new IOException(program.name() + " can't be stopped; is it another user's?");
        } else if (overdue > 0) {
          find(program).ifPresent(ProcessHandle::destroyForcibly);
        }
        Thread.sleep(POLL);
      }
      launches.forget(program.name());
    }
    return names;
  }

  private String logTail(Program program) throws IOException {
    return tail(program.log(dir));
  }

  static String tail(Path log) throws IOException {
    if (!Files.exists(log)) {
      return "It has no log here.";
    }
    try (InputStream in = Files.newInputStream(log)) {
      long skipped = in.skip(Math.max(0, Files.size(log) - LOG_TAIL_BYTES));
      String tail = new String(in.readNBytes(LOG_TAIL_BYTES), UTF_8);
      return log
          + " ends with:\n"
          + tail.substring(skipped == 0 ? 0 : tail.indexOf('\n') + 1).strip();
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
