package dev.skald.node.config;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;

/** Reads the files that people edit. */
public final class TextFiles {
  private TextFiles() {}

  /** The file's text, with no byte order mark and with plain line ends. */
  public static String read(Path file) {
    try {
      String text =
          EnvironmentVariables.owns(file)
              ? EnvironmentVariables.text(file)
              : Files.readString(file);
      if (text.indexOf('\0') >= 0) {
        throw new CharacterCodingException();
      }
      return text.replaceFirst("^\uFEFF+", "").replaceAll("\r+\n|\r", "\n");
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + " does not exist", e);
    } catch (CharacterCodingException e) {
      throw new ConfigException(file + " is not UTF-8 text; save it as UTF-8", e);
    } catch (IOException e) {
      throw new ConfigException(file + " can't be read: " + e, e);
    }
  }

  /** As {@link #read}, but refuses a file that every user of the machine can read. */
  public static String readSecret(Path file) {
    if (isPublic(file)) {
      throw new ConfigException(
          file + " is a secret that every user of this machine can read; run chmod o-r on it");
    }
    return read(file);
  }

  private static boolean isPublic(Path file) {
    try {
      PosixFilePermission needed = PosixFilePermission.OTHERS_READ;
      for (Path path = file.toRealPath(); path != null; path = path.getParent()) {
        if (!Files.getPosixFilePermissions(path).contains(needed)) {
          return false;
        }
        needed = PosixFilePermission.OTHERS_EXECUTE;
      }
      return true;
    } catch (IOException | UnsupportedOperationException e) {
      return false; // It is a pipe, or has no such permissions, or reading it will fail too.
    }
  }
}
