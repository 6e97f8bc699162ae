package dev.skald.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.App;
import dev.skald.core.wire.Sha256;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/** Names the code that a process runs, wherever its files are and whenever they were built. */
final class CodeDigest {
  private CodeDigest() {}

  /** It is never 0. Code that can't be read from the class path gets a name that no other has. */
  static long of(App app) {
    List<Path> classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .map(Path::of)
            .toList();
    boolean readable =
        app.services().stream()
            .map(each -> each.type().getModule())
            .allMatch(each -> !each.isNamed() && loadsOnlyFrom(each.getClassLoader(), classPath));
    return readable && !app.services().isEmpty() ? of(classPath) : unique();
  }

  /**
   * Spring Boot's launcher has a loader for the folders and jars inside a jar of the class path.
   */
  static boolean loadsOnlyFrom(ClassLoader loader, List<Path> classPath) {
    return ClassLoader.getSystemClassLoader().equals(loader)
        || (loader instanceof URLClassLoader nested
            && nested.getURLs().length > 0
            && Stream.of(nested.getURLs())
                .allMatch(url -> classPath.stream().anyMatch(jar -> isInside(url, jar)))
            && loadsOnlyFrom(nested.getParent(), classPath));
  }

  private static boolean isInside(URL url, Path jar) {
    try {
      return url.toString()
          .startsWith("jar:nested:" + jar.toRealPath().toUri().getRawPath() + "/!");
    } catch (IOException missing) {
      return false;
    }
  }

  static long of(List<Path> classPath) {
    // As for a class loader, the first file of a name hides the others.
    Map<String, Long> checksums = new TreeMap<>();
    Deque<Path> entries = new ArrayDeque<>(classPath);
    Set<Path> seen = new HashSet<>();
    try {
      for (Path entry; (entry = entries.poll()) != null; ) {
        if (!seen.add(entry.toAbsolutePath().normalize())) {
          continue;
        }
        if (Files.isDirectory(entry)) {
          addFolder(entry, checksums);
        } else if (Files.exists(entry)) {
          addJar(entry, checksums).reversed().forEach(entries::push);
        }
      }
    } catch (IOException | UncheckedIOException | IllegalArgumentException unreadable) {
      return unique();
    }
    MessageDigest digest = Sha256.newDigest();
    checksums.forEach((name, sum) -> digest.update((name + ":" + sum + "\n").getBytes(UTF_8)));
    return ByteBuffer.wrap(digest.digest()).getLong() | 1;
  }

  private static void addFolder(Path folder, Map<String, Long> checksums) throws IOException {
    try (Stream<Path> files = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      for (Path file : files.filter(each -> isCode(each.toString())).toList()) {
        CRC32 crc = new CRC32();
        crc.update(Files.readAllBytes(file));
        checksums.putIfAbsent(folder.relativize(file).toString(), crc.getValue());
      }
    }
  }

  /** Returns the entries that its manifest adds to the class path. */
  private static List<Path> addJar(Path path, Map<String, Long> checksums) throws IOException {
    try (JarFile jar = new JarFile(path.toFile(), false)) {
      jar.stream()
          .filter(entry -> isCode(entry.getName()) || entry.getName().endsWith(".jar"))
          .forEach(entry -> checksums.putIfAbsent(entry.getName(), entry.getCrc()));
      Manifest manifest = jar.getManifest();
      String more =
          manifest == null
              ? null
              : manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
      URI base = path.toRealPath().toUri();
      return Stream.ofNullable(more)
          .flatMap(list -> Stream.of(list.split(" ", -1)))
          .filter(name -> !name.isEmpty())
          .map(base::resolve)
          .filter(uri -> "file".equals(uri.getScheme()))
          .map(Path::of)
          .toList();
    }
  }

  private static boolean isCode(String name) {
    return name.endsWith(".class") && !name.endsWith("module-info.class");
  }

  private static long unique() {
    return new SecureRandom().nextLong() | 1;
  }
}
