package dev.skald.cli.jvm;

import dev.skald.node.backup.ApplicationCode;
import dev.skald.node.config.ConfigException;
import dev.skald.node.storage.folder.Folders;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The code that a cluster runs: the application's class path, then Skald's own. Each installation
 * is a copy in a new folder under {@code DIR/lib}, so that no rebuild can change a running node.
 */
public final class Libraries {
  private final List<Path> application;
  private final List<Path> skald;
  private final @Nullable SpringBootJar springBoot;

  public Libraries(@Nullable String applicationClasspath) throws IOException {
    this(applicationClasspath, System.getProperty("java.class.path"));
  }

  public Libraries(@Nullable String applicationClasspath, String ownClasspath) throws IOException {
    application = applicationClasspath == null ? List.of() : entries(applicationClasspath, true);
    springBoot = application.isEmpty() ? null : SpringBootJar.read(application.getFirst());
    // Such a jar holds its own Skald, and its launcher would prefer any copy on the class path.
    skald = springBoot == null ? inFixedOrder(entries(ownClasspath, false)) : List.of();
  }

  /**
   * Skald's jars come in the order of their folder, which differs between file systems, and an
   * {@code AotCache} fits only one order. Folders of classes stay in front.
   */
  private static List<Path> inFixedOrder(List<Path> entries) {
    return Stream.concat(
            entries.stream().filter(Files::isDirectory),
            entries.stream().filter(entry -> !Files.isDirectory(entry)).sorted())
        .toList();
  }

  public @Nullable SpringBootJar springBoot() {
    return springBoot;
  }

  /** What the application needs, and then the user's own. */
  public List<String> jvmFlags() {
    List<String> flags = new ArrayList<>(springBoot == null ? List.of() : springBoot.jvmFlags());
    flags.addAll(JavaCommand.extraFlags());
    return flags;
  }

  /** Fails now, rather than when a node starts. */
  public void requireClass(String name) throws IOException {
    List<URL> urls = new ArrayList<>();
    for (Path entry : all()) {
      urls.add(entry.toUri().toURL());
    }
    try (URLClassLoader loader = new URLClassLoader(urls.toArray(URL[]::new), null)) {
      if (loader.findResource(name.replace('.', '/') + ".class") == null) {
        String advice = application.isEmpty() ? "name your application's jars with" : "check";
        throw new ConfigException(
            "The class " + name + " was not found; " + advice + " --classpath");
      }
    }
  }

  /** The class path of the originals. */
  public String inPlace() {
    return String.join(File.pathSeparator, all().stream().map(Path::toString).toList());
  }

  /** Tells a node that runs {@link #inPlace} which entries its backups must hold. */
  public String inPlaceFlag() {
    return "-D" + ApplicationCode.ENTRIES_PROPERTY + "=" + application.size();
  }

  private List<Path> all() {
    return Stream.concat(application.stream(), skald.stream()).toList();
  }

  /** Returns the class path of the copy, which is durable by then. */
  public String installIn(Path dir) throws IOException {
    Path lib = Folders.create(dir.resolve("lib"));
    int number;
    try (Stream<Path> earlier = Files.list(lib)) {
      number = 1 + earlier.mapToInt(Libraries::numberOf).max().orElse(0);
    }
    Path home = Files.createDirectory(lib.resolve(String.valueOf(number)));
    try {
      String classpath = copyInto(home);
      Folders.syncAll(home);
      Folders.sync(lib);
      return classpath;
    } catch (IOException | RuntimeException failure) {
      try {
        Folders.delete(home); // It may be what has filled the disk.
      } catch (IOException stays) {
        failure.addSuppressed(stays);
      }
      throw failure;
    }
  }

  private String copyInto(Path home) throws IOException {
    Path shared = Files.createDirectory(home.resolve("skald"));
    List<String> classpath = new ArrayList<>();
    for (Path entry : application) {
      classpath.add(copy(entry, home, ApplicationCode.installedName(entry, classpath.size())));
    }
    for (Path entry : skald) {
      if (Files.isDirectory(entry)) {
        classpath.add(copy(entry, home, "skald-" + classpath.size()));
      } else {
        linkOrCopy(entry, shared.resolve(entry.getFileName()));
      }
    }
    classpath.add(shared + File.separator + "*");
    return String.join(File.pathSeparator, classpath);
  }

  /** The application's entries in each installation of a cluster's folder, by its number. */
  public static NavigableMap<Integer, List<Path>> applicationsIn(Path dir) throws IOException {
    Path lib = dir.resolve("lib");
    List<Path> homes =
        (Folders.exists(lib) ? Folders.names(lib) : List.<String>of())
            .stream().map(lib::resolve).filter(home -> numberOf(home) > 0).toList();
    NavigableMap<Integer, List<Path>> applications = new TreeMap<>();
    for (Path home : homes) {
      applications.put(
          numberOf(home),
          Folders.names(home).stream()
              .filter(ApplicationCode::isInstalledName)
              .map(home::resolve)
              .toList());
    }
    return applications;
  }

  /** The class path of an installation that {@link #applicationsIn} has listed. */
  public static String classpathOf(Path dir, int number) throws IOException {
    Path home = dir.resolve("lib").resolve(String.valueOf(number));
    List<String> classpath = new ArrayList<>();
    for (String name : Folders.names(home)) {
      if (ApplicationCode.isInstalledName(name) || name.matches("skald-[0-9]+")) {
        classpath.add(home.resolve(name).toString());
      }
    }
    classpath.add(home.resolve("skald") + File.separator + "*");
    return String.join(File.pathSeparator, classpath);
  }

  /** The folder of the installation whose class path {@link #installIn} gave. */
  public static Path homeOf(String installed) {
    String shared = installed.substring(installed.lastIndexOf(File.pathSeparator) + 1);
    return Path.of(shared).resolve("../..").normalize();
  }

  /** Later installations have higher numbers. */
  public static int numberOf(String installed) {
    return numberOf(homeOf(installed));
  }

  private static int numberOf(Path home) {
    String name = home.getFileName().toString();
    return name.matches("[0-9]{1,9}") ? Integer.parseInt(name) : 0;
  }

  private static String copy(Path entry, Path home, String name) throws IOException {
    Path target = home.resolve(name);
    Path source = entry.toRealPath();
    if (home.startsWith(source)) {
      throw new ConfigException("The cluster's folder can't be inside " + entry + " (--classpath)");
    }
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        copyWithTime(file, target.resolve(source.relativize(file)));
      }
    }
    return target.toString();
  }

  /** Skald's jars are large and are never rewritten in place, so a hard link is as good. */
  public static void linkOrCopy(Path source, Path target) throws IOException {
    try {
      Files.createLink(target, source.toRealPath());
    } catch (FileSystemException | UnsupportedOperationException e) {
      copyWithTime(source, target);
    }
  }

  /** Copies of the same jars can share an {@code AotCache} only if their times are equal. */
  private static void copyWithTime(Path source, Path target) throws IOException {
    Files.copy(source, target, StandardCopyOption.REPLACE_EXISTING);
    Files.setLastModifiedTime(target, Files.getLastModifiedTime(source));
  }

  private static List<Path> entries(String classpath, boolean mustExist) {
    List<Path> entries = new ArrayList<>();
    for (String entry : classpath.strip().split(File.pathSeparator, -1)) {
      boolean wildcard = entry.endsWith("*");
      Path path = Path.of(wildcard ? entry.substring(0, entry.length() - 1) : entry);
      if (entry.isEmpty() || !Files.exists(path)) {
        if (mustExist) {
          throw new ConfigException("--classpath names \"" + entry + "\", which does not exist");
        }
      } else if (wildcard) {
        entries.addAll(jarsIn(path));
      } else {
        entries.add(path.toAbsolutePath().normalize());
      }
    }
    return entries;
  }

  private static List<Path> jarsIn(Path folder) {
    try (Stream<Path> files = Files.list(folder.toAbsolutePath())) {
      return files.filter(file -> file.toString().endsWith(".jar")).sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
