package dev.skald.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** Reads the README and the pages of {@code docs}. */
final class Manual {
  private static final Pattern FENCED = Pattern.compile("(?ms)^```(\\w*)\\n(.*?)^```$");
  private static final Pattern PLACE = Pattern.compile("(?m)^ *// example: (.+)$");

  private static final String IMPORTS =
      """
      import static org.junit.jupiter.api.Assertions.*;
      import dev.skald.api.*; import dev.skald.testkit.*; import org.junit.jupiter.api.Test;
      import java.net.URI; import java.nio.file.Path; import java.time.*; import java.util.*;
      import java.util.concurrent.*;
      """;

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

  /** The pages, and what else a user reads beside them. */
  static List<Path> pagesAndGuides() throws IOException {
    Stream<Path> guides =
        Stream.of(
                "CHANGELOG.md",
                "clients/README.md",
                "clients/protocols.md",
                "clients/python/README.md",
                "clients/typescript/README.md",
                "examples/marketplace/README.md",
                "tidewell/README.md")
            .map(guide -> Path.of("..", guide));
    return Stream.concat(pages().stream(), guides).toList();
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

  /** Compiles the program that holds a page's Java, as {@link ManualTest} describes it. */
  static void compile(Path page, Path folder) throws IOException {
    Path holder =
        Path.of("src/test/manual", page.getFileName().toString().replace(".md", ".java.txt"));
    assertThat(holder).as("the program that holds the Java of %s", page).exists();
    List<String> fragments =
        blocks(page, "java").stream().flatMap(block -> block.fragments().stream()).toList();
    List<String> unused = new ArrayList<>(fragments);
    String program =
        PLACE
            .matcher(Files.readString(holder))
            .replaceAll(
                place -> {
                  List<String> found =
                      fragments.stream()
                          .filter(f -> f.replaceAll("\\s+", " ").startsWith(place.group(1)))
                          .toList();
                  assertThat(found)
                      .as("fragments of %s that start with %s", page, place.group(1))
                      .hasSize(1);
                  unused.removeAll(found);
                  return Matcher.quoteReplacement(found.getFirst());
                });
    assertThat(unused).as("fragments of %s that %s leaves out", page, holder).isEmpty();

    Path source = Files.writeString(folder.resolve("Examples.java"), IMPORTS + program);
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    String[] arguments = {
      "-proc:none",
      "-cp",
      System.getProperty("java.class.path"),
      "-sourcepath",
      "../examples/providers",
      "-d",
      folder.toString(),
      source.toString()
    };
    int exit = ToolProvider.getSystemJavaCompiler().run(null, errors, errors, arguments);
    assertThat(exit).as("%s%n%s", page, errors.toString(UTF_8)).isZero();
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
