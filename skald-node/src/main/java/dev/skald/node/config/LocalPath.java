package dev.skald.node.config;

import java.nio.file.Path;

/** Reads a path that an operator has typed, as an option or in a node's file. */
public final class LocalPath {
  private LocalPath() {}

  /**
   * Refuses what would silently name another place than was meant: a URL, {@code host:folder}, a
   * {@code ~} that no shell has expanded, and the empty text of an unset variable.
   */
  public static Path parse(String text) {
    if (text.isBlank()) {
      throw new ConfigException("a path must not be empty");
    }
    String first = text.split("/", -1)[0];
    if (first.contains(":") || first.startsWith("~")) {
      throw new ConfigException(
          "%s is not a path on this machine, and Skald uses no other. For a file or folder of that very name, write ./%s"
              .formatted(text, text));
    }
    return Path.of(text);
  }
}
