package dev.skald.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.dist.Launcher;
import dev.skald.system.Manual.Block;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/**
 * The manual's Java compiles and runs, its commands exist, and its links lead somewhere.
 *
 * <p>A page's examples are fragments, so each page that has Java has a program in {@code
 * src/test/manual} to hold them. There, the line {@code // example: TEXT} stands for the fragment
 * that starts with that text. Blank lines divide a block of code into fragments. The program's
 * {@code Examples.run} is then called with an empty folder.
 */
@Timeout(240)
class ManualTest {
  private static final Pattern PLACE = Pattern.compile("(?m)^ *// example: (.+)$");
  private static final Pattern LINK = Pattern.compile("]\\((?!https?:)([^)#\\s]*)(?:#([^)]*))?\\)");
  private static final Pattern COMMAND =
      Pattern.compile("(?m)^(?:\\$ |taskset .*? )?(?:bin/)?skald (.*)$");
  private static final Pattern WORD = Pattern.compile("'([^']*)'|\"([^\"]*)\"|(\\S+)");

  private static final String IMPORTS =
      """
      import static org.junit.jupiter.api.Assertions.*;
      import dev.skald.api.*; import dev.skald.testkit.*; import org.junit.jupiter.api.Test;
      import java.net.URI; import java.nio.file.Path; import java.time.*; import java.util.*;
      import java.util.concurrent.*;
      """;

  static Stream<Path> pagesWithJava() throws IOException {
    return Manual.pages().stream().filter(page -> !Manual.blocks(page, "java").isEmpty());
  }

  @ParameterizedTest
  @MethodSource("pagesWithJava")
  void itsJavaCompilesAndRuns(Path page, @TempDir Path temp) throws Exception {
    Path holder =
        Path.of("src/test/manual", page.getFileName().toString().replace(".md", ".java.txt"));
    assertThat(holder).as("the program that holds the Java of %s", page).exists();
    List<String> fragments =
        Manual.blocks(page, "java").stream().flatMap(block -> block.fragments().stream()).toList();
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

    Path source = Files.writeString(temp.resolve("Examples.java"), IMPORTS + program);
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    String[] arguments = {
      "-proc:none", "-cp", System.getProperty("java.class.path"), source.toString()
    };
    int exit = ToolProvider.getSystemJavaCompiler().run(null, errors, errors, arguments);
    assertThat(exit).as("%s%n%s", page, errors.toString(UTF_8)).isZero();
    try (URLClassLoader loader =
        new URLClassLoader(new URL[] {temp.toUri().toURL()}, getClass().getClassLoader())) {
      loader.loadClass("Examples").getMethod("run", Path.class).invoke(null, temp);
    }
  }

  /** They are parsed, but not run. {@link GettingStartedTest} runs those of one page. */
  @Test
  void itsCommandsHaveRealNamesAndOptions() throws IOException {
    List<String> wrong = new ArrayList<>();
    int parsed = 0;
    for (Path page : Manual.pages()) {
      for (Block block : Manual.blocks(page, "sh|text|console")) {
        for (MatchResult command :
            COMMAND.matcher(block.text().replace("\\\n", " ")).results().toList()) {
          try {
            Launcher.commandLine()
                .registerConverter(
                    InetAddress.class, name -> InetAddress.getLoopbackAddress()) // No look-ups.
                .parseArgs(
                    words(
                        command
                            .group(1)
                            .replaceAll("\\$\\w+", "1")
                            .replace("SCENARIO", "checkout")));
            parsed++;
          } catch (CommandLine.ParameterException e) {
            wrong.add(page + ": " + command.group() + ": " + e.getMessage());
          }
        }
      }
    }
    assertThat(wrong).isEmpty();
    assertThat(parsed).isGreaterThan(50);
  }

  /** The words of a shell command, up to any comment, redirection or further command. */
  private static String[] words(String command) {
    return WORD.matcher(command)
        .results()
        .takeWhile(word -> !word.group().matches("[#>|&].*"))
        .map(
            word ->
                word.group(1) != null
                    ? word.group(1)
                    : word.group(2) != null ? word.group(2) : word.group())
        .toArray(String[]::new);
  }

  @Test
  void itsLinksAndThoseOfTheAlertsLeadSomewhere() throws IOException {
    List<String> broken = new ArrayList<>();
    for (Path page : Manual.pages()) {
      for (MatchResult link : LINK.matcher(Manual.prose(page)).results().toList()) {
        Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
        if (!Files.exists(target)
            || (link.group(2) != null && !Manual.anchors(target).contains(link.group(2)))) {
          broken.add(page + ": " + link.group());
        }
      }
    }
    assertThat(broken).isEmpty();

    String alerts = Files.readString(Path.of("../deploy/monitoring/alerts.yml"));
    assertThat(
            Pattern.compile("(?<=runbook: )\\S+").matcher(alerts).results().map(MatchResult::group))
        .isNotEmpty()
        .isSubsetOf(Manual.anchors(Path.of("../docs/runbook.md")));
  }
}
