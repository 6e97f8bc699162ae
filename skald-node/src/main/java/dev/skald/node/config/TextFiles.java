package dev.skald.node.config;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Reads the files that people edit. */
public final class TextFiles {
  private TextFiles() {}

  /** The file's text, with no byte order mark and with plain line ends. */
  public static String read(Path file) {
    try {
      String text = Files.readString(file);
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
}
