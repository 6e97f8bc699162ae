package dev.skald.system;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the README and the pages of {@code docs}. */
final class Manual {
  private static final Pattern FENCED = Pattern.compile("(?ms)^```(\\w*)\\n(.*?)^```$");

  /** A fenced block of code. */
  record Block(String text) {
    /** Its parts, each of which starts without indentation after a blank line. */
    List<String> fragments() {
      return List.of(text.split("\\n\\n(?=\\S)", -1));
    }
  }

  private Manual() {}

  static List<Path> pages() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../docs"))) {
      return Stream.concat(Stream.of(Path.of("../README.md")), files.sorted())
          .filter(file -> file.toString().endsWith(".md"))
          .toList();
    }
  }

  /** {@code language} is a regular expression. */
  static List<Block> blocks(Path page, String language) {
    return FENCED
        .matcher(read(page))
        .results()
        .filter(block -> block.group(1).matches(language))
        .map(block -> new Block(block.group(2)))
        .toList();
  }

  static String prose(Path page) {
    return FENCED.matcher(read(page)).replaceAll("");
  }

  /** What a link may name after its {@code #}. */
  static List<String> anchors(Path page) {
    return prose(page)
        .lines()
        .filter(line -> line.startsWith("#"))
        .map(
            heading ->
                heading
                    .toLowerCase(Locale.ROOT)
                    .replaceAll("[^\\w -]", "")
                    .strip()
                    .replace(' ', '-'))
        .toList();
  }

  private static String read(Path page) {
    try {
      return Files.readString(page);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
