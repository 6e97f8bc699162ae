package dev.skald.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LaunchesTest {
  /** Prints two variables. */
  static final class Printer {
    public static void main(String[] args) {
      System.out.println(System.getenv("STRIPE_KEY") + " " + System.getenv("PATH"));
    }
  }

  @Test
  void aProcessKeepsTheVariablesThatThisCommandLacks(@TempDir Path run) throws Exception {
    ProcessBuilder first = new ProcessBuilder("cat");
    first.environment().putAll(Map.of("STRIPE_KEY", "made=up", "PATH", "/former"));
    Process old = first.start();
    Map<String, String> kept = Launches.environmentOf(old.toHandle());
    old.destroy();
    List<String> command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Printer.class.getName());

    new Launches(run).start("n1", command, run.resolve("log"), kept).waitFor();

    assertThat(Files.readString(run.resolve("log"))).contains("made=up " + System.getenv("PATH"));
  }
}
