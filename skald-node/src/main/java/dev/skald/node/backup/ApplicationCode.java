package dev.skald.node.backup;

import dev.skald.model.json.Json;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The application's own entries of a node's class path, as a backup holds them.
 *
 * @param classpath the entries' names, in order
 * @param files the backup's name for each of their files, by its relative path
 */
public record ApplicationCode(List<String> classpath, Map<String, String> files) {
  /** With this system property, {@code skald node} says how many entries come before Skald's. */
  public static final String ENTRIES_PROPERTY = "skald.applicationEntries";

  /** Starts the name of an installed entry. Earlier releases wrote it in the locale's digits. */
  private static final String NUMBER = "\\p{Nd}{3,}-";

  /** Puts a file in a backup, and gives its name there. */
  public interface Saver {
    String add(Path file) throws IOException;
  }

  public static ApplicationCode save(List<Path> entries, Saver saver) throws IOException {
    List<String> classpath = new ArrayList<>();
    Map<String, String> code = new TreeMap<>();
    for (Path entry : entries) {
      String name = installedName(entry, classpath.size());
      classpath.add(name);
      Path root = entry.toRealPath();
      try (Stream<Path> files = Files.walk(root)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          code.put(Path.of(name).resolve(root.relativize(file)).toString(), saver.add(file));
        }
      }
    }
    return new ApplicationCode(classpath, code);
  }

  /** A hash of the {@link #contents} of these entries. */
  public static long hashOf(List<Path> entries) throws IOException {
    List<Path> present = entries.stream().filter(Files::exists).toList();
    return Json.fingerprint(Json.write(save(present, BackupStore::hashOf).contents()));
  }

  /**
   * Each file's hash, by its entry's position and its path within that. The order decides which of
   * two classes is loaded, but neither the entries' names nor empty entries decide anything.
   */
  private Map<String, String> contents() {
    Set<String> filled =
        files.keySet().stream().map(ApplicationCode::entryOf).collect(Collectors.toSet());
    List<String> entries = classpath.stream().filter(filled::contains).toList();
    Map<String, String> contents = new TreeMap<>();
    files.forEach(
        (path, name) -> {
          String entry = entryOf(path);
          contents.put(
              entries.indexOf(entry) + path.substring(entry.length()), BackupStore.hashIn(name));
        });
    return contents;
  }

  private static String entryOf(String path) {
    return path.split("/", 2)[0];
  }

  /** As the files were at the first call, which a node makes when it starts. */
  public static long hashOfThisProcess() {
    return AtStart.HASH;
  }

  private static final class AtStart {
    static final long HASH = hashOfOwnFiles();
  }

  /** Code that can't be read in full counts as new every time. */
  static long hashOfOwnFiles() {
    try {
      return hashOf(ofThisProcess());
    } catch (IOException | UncheckedIOException unreadable) {
      return ThreadLocalRandom.current().nextLong();
    }
  }

  /** An entry's name in a cluster's folder, or in a backup. It may come from either. */
  public static String installedName(Path entry, int position) {
    String name = entry.getFileName().toString().replaceFirst("^" + NUMBER, "");
    return String.format(Locale.ROOT, "%03d-%s", position, name);
  }

  public static boolean isInstalledName(String entryName) {
    return entryName.matches(NUMBER + ".*");
  }

  /** The application's entries in a class path that was installed in a cluster's folder. */
  public static List<Path> installedIn(String classpath) {
    return entriesOf(classpath)
        .filter(entry -> isInstalledName(String.valueOf(entry.getFileName())))
        .toList();
  }

  /** Empty if the {@code skald} command did not make this process's command line. */
  public static List<Path> ofThisProcess() {
    String classpath = System.getProperty("java.class.path");
    Integer count = Integer.getInteger(ENTRIES_PROPERTY);
    return count == null ? installedIn(classpath) : entriesOf(classpath).limit(count).toList();
  }

  private static Stream<Path> entriesOf(String classpath) {
    return Stream.of(classpath.split(File.pathSeparator, -1)).map(Path::of);
  }
}
