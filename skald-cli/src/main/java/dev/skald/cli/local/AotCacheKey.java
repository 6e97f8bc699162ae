package dev.skald.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;

/**
 * Names the cache that fits a JDK and a class path. The JVM accepts a cache only for the same jars
 * in the same order, with the same sizes and times, though they may all move to another folder
 * together. The key covers those, and the jars' contents too, since some builds fix all times.
 */
final class AotCacheKey {
  private static final Pattern VERSION = Pattern.compile("JAVA_VERSION=\"(\\d+)");
  private static final int FIRST_JDK = 25;

  private AotCacheKey() {}

  /** It is empty for a JDK before 25, and for a class path with folders. Neither has a cache. */
  static Optional<String> of(Path java, String classpath) throws IOException {
    Path jdk = java.toRealPath().resolve("../..").normalize();
    String release = Files.readString(jdk.resolve("release"));
    Matcher version = VERSION.matcher(release);
    List<Path> jars = expand(classpath);
    if (!version.find()
        || Integer.parseInt(version.group(1)) < FIRST_JDK
        || !jars.stream().allMatch(Files::isRegularFile)) {
      return Optional.empty();
    }
    StringBuilder facts = new StringBuilder(release).append(Files.size(jdk.resolve("lib/modules")));
    Path common = commonFolder(jars);
    for (Path jar : jars) {
      long seconds = Files.getLastModifiedTime(jar).to(TimeUnit.SECONDS);
      facts.append(List.of(common.relativize(jar), Files.size(jar), seconds, checksum(jar)));
    }
    return Optional.of(UUID.nameUUIDFromBytes(facts.toString().getBytes(UTF_8)).toString());
  }

  /** The JVM expands a wildcard in the folder's own order, so this does not sort either. */
  private static List<Path> expand(String classpath) throws IOException {
    List<Path> entries = new ArrayList<>();
    for (String entry : classpath.split(File.pathSeparator, -1)) {
      if (entry.endsWith("*")) {
        try (Stream<Path> files = Files.list(Path.of(entry).resolveSibling(""))) {
          files.filter(file -> file.toString().endsWith(".jar")).forEach(entries::add);
        }
      } else {
        entries.add(Path.of(entry));
      }
    }
    return entries;
  }

  private static Path commonFolder(List<Path> jars) {
    Path folder = jars.getFirst().getParent();
    for (Path jar : jars) {
      while (folder != null && !jar.startsWith(folder)) {
        folder = folder.getParent();
      }
    }
    return folder == null ? Path.of("") : folder;
  }

  private static long checksum(Path file) throws IOException {
    CRC32 sum = new CRC32();
    try (InputStream in = new CheckedInputStream(Files.newInputStream(file), sum)) {
      in.transferTo(OutputStream.nullOutputStream());
    }
    return sum.getValue();
  }
}
