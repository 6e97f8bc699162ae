package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.dist.Launcher;
import dev.skald.system.Manual.Block;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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
 * {@code Examples.run} is then called with an empty folder. It may use the classes of {@code
 * examples/providers}.
 */
@Timeout(240)
class ManualTest {
  private static final Pattern LINK = Pattern.compile("]\\((?!https?:)([^)#\\s]*)(?:#([^)]*))?\\)");
  private static final Pattern COMMAND =
      Pattern.compile("(?m)^(?:\\$ |taskset .*? )?(?:bin/)?skald (.*)$");
  private static final Pattern WORD = Pattern.compile("'([^']*)'|\"([^\"]*)\"|(\\S+)");

  static Stream<Path> pagesWithJava() throws IOException {
    return Manual.pages().stream().filter(page -> !Manual.blocks(page, "java").isEmpty());
  }

  @ParameterizedTest
  @MethodSource("pagesWithJava")
  void itsJavaCompilesAndRuns(Path page, @TempDir Path temp) throws Exception {
    Manual.compile(page, temp);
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
    for (Path page : Manual.pagesAndGuides()) {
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

  @Test
  void itsLinksLeadSomewhereInTheReleaseArchiveToo() throws Exception {
    ReleaseArchive archive = ReleaseArchive.asDescribed();
    List<String> dead = new ArrayList<>();
    for (Path page : Manual.pagesAndGuides()) {
      for (MatchResult link : LINK.matcher(Manual.prose(page)).results().toList()) {
        if (!archive.has(link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1)))) {
          dead.add(page + ": " + link.group());
        }
      }
    }
    assertThat(dead).as("links to what skald-dist/src/archive.xml leaves out").isEmpty();
    assertThat(archive.has(Path.of("../pom.xml")))
        .as("the file by which bin/skald knows a checkout")
        .isFalse();
  }
}
