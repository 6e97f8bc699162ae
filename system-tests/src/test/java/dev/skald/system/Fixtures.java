package dev.skald.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** What releases have stored, which no test may change. */
final class Fixtures {
  private Fixtures() {}

  /** Copies a folder of backups into {@code temp}, since a restore leaves its mark there. */
  static Path copy(Path backups, Path temp) throws IOException {
    Path copy = temp.resolve("released-backups");
    try (Stream<Path> files = Files.walk(backups)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(backups.relativize(file)));
      }
    }
    return copy;
  }
}
