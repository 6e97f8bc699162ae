package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.dist.Launcher;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of docs/getting-started.md in a shell, from its second step on. */
class GettingStartedTest {
  /** In place of the first step, which would install into the developer's Maven repository. */
  private static final String TOOLS =
      """
      set -euo pipefail
      skald() {
        [[ $1 == up && ! -e cluster ]] && set -- "$@" --port "$PORT" --memory 768MiB --loops 1 --shards 3
        "$JDK/bin/java" -XX:TieredStopAtLevel=1 -cp "$SKALD" %s "$@"
      }
      mvn() {
        "$JDK/bin/javac" -proc:none -cp "$SKALD" -d target/classes src/main/java/com/example/*.java
        "$JDK/bin/jar" cf target/app.jar -C target/classes .
      }
      """
          .formatted(Launcher.class.getName());

  @Test
  @Timeout(300)
  void theEscrowSurvivesTheDeathOfItsNode(@TempDir Path temp) throws Exception {
    int port = RealCluster.freePorts();
    String commands =
        Manual.blocks(Path.of("../docs/getting-started.md"), "sh").stream()
            .skip(1)
            .map(Manual.Block::text)
            .collect(Collectors.joining());
    String moved =
        Pattern.compile(":90(\\d0)")
            .matcher(commands)
            .replaceAll(url -> ":" + (port + Integer.parseInt(url.group(1))));
    Path log = temp.resolve("log");
    ProcessBuilder shell =
        new ProcessBuilder(
                "bash", Files.writeString(temp.resolve("script"), TOOLS + moved).toString())
            .directory(Files.createDirectory(temp.resolve("checkout")).toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    shell.environment().put("JDK", System.getProperty("java.home"));
    shell.environment().put("SKALD", System.getProperty("java.class.path"));
    shell.environment().put("PORT", Integer.toString(port));
    Process running = shell.start();
    try {
      assertThat(running.waitFor()).as(Files.readString(log)).isZero();
      assertThat(Files.readString(log))
          .contains("escrow/e1 is completed")
          .containsPattern("\"balance\" ?: 30");
    } finally {
      running.destroyForcibly();
      Cli.run("down", "--dir", temp.resolve("shop/cluster"));
    }
  }
}
