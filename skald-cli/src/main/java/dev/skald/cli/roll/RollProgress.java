package dev.skald.cli.roll;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.ClientJson;
import dev.skald.model.json.Json;
import dev.skald.node.config.ConfigException;
import dev.skald.node.security.Secrets;
import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * How far a {@link Roll} has come. It is saved before and after each wave, for {@code --resume}.
 */
public final class RollProgress {
  /** The file's contents. */
  record Saved(int build, List<String> done, List<String> begun) {}

  private static final String ABANDONED = "abandoned-";

  private final Path file;
  private final int build;
  private final Set<String> done;
  private final Set<String> begun;

  private RollProgress(Path file, Saved saved) {
    this.file = file;
    build = saved.build;
    done = new LinkedHashSet<>(saved.done);
    begun = new LinkedHashSet<>(saved.begun);
  }

  /** {@code build} is the number of the installation that an upgrade deploys. */
  static RollProgress fresh(Path dir, String command, int build) {
    return new RollProgress(fileOf(dir, command), new Saved(build, List.of(), List.of()));
  }

  /** A new command replaces an unfinished one, even if it stops before its own first wave. */
  static void abandon(Path dir, String command) throws IOException {
    Path file = fileOf(dir, command);
    if (Folders.exists(file)) {
      Folders.move(file, fileOf(dir, ABANDONED + command));
    }
  }

  /** The nodes that the command which this one replaced had stopped, or may have. */
  static List<String> touchedByAbandoned(Path dir, String command) throws IOException {
    try {
      byte[] json = Files.readAllBytes(fileOf(dir, ABANDONED + command));
      Saved saved = ClientJson.of(Saved.class).read(json);
      return Stream.concat(saved.done.stream(), saved.begun.stream()).toList();
    } catch (NoSuchFileException | BadJsonException unknown) {
      return List.of();
    }
  }

  /** Call it once every node has been dealt with. */
  static void forgetAbandoned(Path dir, String command) throws IOException {
    Files.deleteIfExists(fileOf(dir, ABANDONED + command));
  }

  /** Whether that command may have dealt with only some nodes. */
  public static boolean isHalfDone(Path dir, String command) throws IOException {
    return Folders.exists(fileOf(dir, command)) || Folders.exists(fileOf(dir, ABANDONED + command));
  }

  /** Whether an upgrade to that installation has begun, and may have missed some nodes. */
  public static boolean mayBeDeploying(Path dir, int build) throws IOException {
    for (Path file : List.of(fileOf(dir, "upgrade"), fileOf(dir, ABANDONED + "upgrade"))) {
      try {
        if (ClientJson.of(Saved.class).read(Files.readAllBytes(file)).build == build) {
          return true;
        }
      } catch (NoSuchFileException none) {
        // The other may tell.
      } catch (BadJsonException damaged) {
        return true;
      }
    }
    return false;
  }

  static RollProgress resume(Path dir, String command) throws IOException {
    Path file = fileOf(dir, command);
    if (!Files.exists(file)) {
      throw new ConfigException(
          "There is no unfinished "
              + command
              + " to resume. One that stopped before its first wave must be run again, without --resume");
    }
    try {
      return new RollProgress(file, ClientJson.of(Saved.class).read(Files.readAllBytes(file)));
    } catch (BadJsonException e) {
      throw new ConfigException(file + " is damaged, so leave out --resume: " + e.getMessage(), e);
    }
  }

  private static Path fileOf(Path dir, String command) {
    return dir.resolve("run").resolve(command + ".json");
  }

  int build() {
    return build;
  }

  boolean isDone(String node) {
    return done.contains(node);
  }

  /** Whether it may have been stopped, and was not seen to come back. */
  boolean isBegun(String node) {
    return begun.contains(node);
  }

  void begin(List<String> wave) throws IOException {
    begun.addAll(wave);
    save();
  }

  void finish(List<String> wave) throws IOException {
    wave.forEach(begun::remove);
    done.addAll(wave);
    save();
  }

  void discard() throws IOException {
    Files.deleteIfExists(file);
  }

  private void save() throws IOException {
    Saved saved = new Saved(build, List.copyOf(done), List.copyOf(begun));
    Secrets.write(file, new String(Json.write(saved), UTF_8));
  }
}
