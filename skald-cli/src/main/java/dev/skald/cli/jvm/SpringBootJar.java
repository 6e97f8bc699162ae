package dev.skald.cli.jvm;

import dev.skald.node.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * An application packaged by Spring Boot. Its libraries, Skald among them, are nested inside it,
 * where only its own launcher can load them.
 *
 * @param launcher the class that the JVM must run
 * @param startClass the application's own main class
 */
public record SpringBootJar(String launcher, String startClass, boolean hasLogback) {
  /** Null if the class path's entry is anything else. */
  static @Nullable SpringBootJar read(Path entry) throws IOException {
    if (!Files.isRegularFile(entry)) {
      return null;
    }
    try (JarFile jar = new JarFile(entry.toFile())) {
      Manifest manifest = jar.getManifest();
      Attributes main = manifest == null ? new Attributes() : manifest.getMainAttributes();
      if (main.getValue("Start-Class") == null || main.getValue("Main-Class") == null) {
        return null;
      }
      if (!holds(jar, "skald-node")) {
        throw new ConfigException(
            entry + " is a Spring Boot jar without Skald; add the dependency dev.skald:skald-node");
      }
      return new SpringBootJar(
          main.getValue("Main-Class"), main.getValue("Start-Class"), holds(jar, "logback-classic"));
    } catch (ZipException e) {
      throw new ConfigException(entry + " is not a jar (--classpath)", e);
    }
  }

  private static boolean holds(JarFile jar, String library) {
    return jar.stream().map(JarEntry::getName).anyMatch(name -> name.contains("/lib/" + library));
  }

  /** Skald brings a logger of its own, and Spring Boot won't start if SLF4J picks that one. */
  List<String> jvmFlags() {
    return hasLogback
        ? List.of(
            "-Dslf4j.provider=ch.qos.logback.classic.spi.LogbackServiceProvider",
            "-Dslf4j.internal.verbosity=WARN")
        : List.of();
  }
}
