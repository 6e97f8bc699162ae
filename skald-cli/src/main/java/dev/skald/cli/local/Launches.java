package dev.skald.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * Starts background JVMs and finds them again. A process id alone may have been reused, so each JVM
 * also carries a random mark on its command line. The files that hold these are overwritten in
 * place and never deleted, so that a node can be started again on a full disk.
 */
final class Launches {
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private static final String MARK = "-Dskald.up=";

  private final Path run;

  Launches(Path run) {
    this.run = run;
  }

  /** The process gets this command's environment, and those of {@code kept} that it lacks. */
  Process start(String name, List<String> command, Path log, Map<String, String> kept)
      throws IOException {
    String id = UUID.randomUUID().toString();
    forget(name);
    overwrite(run.resolve(name + ".mark"), id);
    overwrite(spare(name), "\n"); // Any lack of room must show before there is a process.
    List<String> marked = new ArrayList<>(command);
    marked.add(1, mark(id));
    if (Files.isExecutable(SETSID)) {
      marked.addFirst(SETSID.toString()); // Closing the terminal must not stop it.
    }
    ProcessBuilder builder = new ProcessBuilder(marked);
    kept.forEach(builder.environment()::putIfAbsent);
    Process process =
        builder
            .directory(log.toAbsolutePath().resolveSibling("").toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
            .start();
    process.getOutputStream().close();
    try {
      overwrite(spare(name), process.pid() + "\n");
      Files.move(spare(name), run.resolve(name + ".pid"), ATOMIC_MOVE);
    } catch (IOException unrecorded) {
      process.destroyForcibly();
      throw unrecorded;
    }
    return process;
  }

  /** The variables with which it was started. It has none once it has exited. */
  static Map<String, String> environmentOf(ProcessHandle process) {
    Map<String, String> variables = new HashMap<>();
    try {
      byte[] all = Files.readAllBytes(Path.of("/proc/" + process.pid() + "/environ"));
      for (String variable : new String(all, UTF_8).split("\0", -1)) {
        int equals = variable.indexOf('=');
        if (equals > 0) {
          variables.put(variable.substring(0, equals), variable.substring(equals + 1));
        }
      }
    } catch (IOException goneOrAnothers) {
      return Map.of();
    }
    return Map.copyOf(variables);
  }

  private static void overwrite(Path file, String text) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      Channels.newOutputStream(channel).write(text.getBytes(UTF_8));
      channel.truncate(channel.position());
    }
  }

  /** The file of the process id, while there is no process. */
  private Path spare(String name) {
    return run.resolve(name + ".stopped");
  }

  /** The process that was started under that name and with that log, if it still runs. */
  Optional<ProcessHandle> find(String name, Path log) throws IOException {
    Path pidFile = run.resolve(name + ".pid");
    Path markFile = run.resolve(name + ".mark");
    if (!Files.exists(pidFile) || !Files.exists(markFile)) {
      return Optional.empty();
    }
    String pid = Files.readString(pidFile).strip();
    String mark = mark(Files.readString(markFile));
    return pid.matches("\\d{1,18}")
        ? ProcessHandle.of(Long.parseLong(pid))
            .filter(
                process -> {
                  String line = process.info().commandLine().orElse("");
                  return line.contains(mark) || (line.contains(MARK) && worksBeside(process, log));
                })
        : Optional.empty();
  }

  /** A process's working folder follows a rename, which its mark does not, and never a copy. */
  private static boolean worksBeside(ProcessHandle process, Path log) {
    try {
      return Files.isSameFile(Path.of("/proc/" + process.pid() + "/cwd"), log.resolveSibling("."));
    } catch (IOException goneOrAnothers) {
      return false;
    }
  }

  void forget(String name) throws IOException {
    Path pidFile = run.resolve(name + ".pid");
    if (Files.exists(pidFile)) {
      Files.move(pidFile, spare(name), ATOMIC_MOVE);
    }
  }

  /** It depends on the folder too, so that a copy of a folder can't stop the original's nodes. */
  private String mark(String id) {
    return MARK + UUID.nameUUIDFromBytes((run + id).getBytes(UTF_8));
  }
}
