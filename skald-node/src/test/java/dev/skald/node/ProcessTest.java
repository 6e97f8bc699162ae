package dev.skald.node;

import static dev.skald.node.TestLoops.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Turn;
import dev.skald.node.setup.ClusterSetup;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** What only a process of its own can show: signals and exit statuses. */
@Timeout(180)
@DisabledOnOs(OS.WINDOWS)
public class ProcessTest {
  public record Thinker(int thoughts) {
    /** Computes for half of the handler time-out. */
    @Exposed
    public record Think() implements Event<Thinker> {
      @Override
      public Thinker apply(Thinker thinker, Turn<Thinker> turn) {
        var clock = ManagementFactory.getThreadMXBean();
        System.out.println("thinking");
        long end = clock.getCurrentThreadCpuTime() + 1_000_000_000;
        while (clock.getCurrentThreadCpuTime() < end) {
          for (int i = 0; i < 100_000; i++) {
            Thread.onSpinWait();
          }
        }
        return new Thinker(thinker.thoughts + 1);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("slow").object("thinker", new Thinker(0)));
  }

  @TempDir Path dir;
  private Process process;

  @AfterEach
  void stop() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }

  @Test
  void aPauseDoesNotFoolTheWatchdogAndSigtermLetsTheRequestFinish() throws Exception {
    var cluster =
        ClusterSetup.onLoopback(1, TestLoops.freePorts()).set("handlerTimeout", "2s").write(dir);
    var node = cluster.nodes().getFirst();
    start(node.config());
    try (HttpClient client = HttpClient.newHttpClient()) {
      eventually(() -> assertThat(log()).contains("keeps one copy"));
      HttpRequest think =
          HttpRequest.newBuilder(node.http().resolve("/v1/objects/thinker/a/think"))
              .header("Authorization", "Bearer " + cluster.token())
              .POST(HttpRequest.BodyPublishers.ofString("{}"))
              .build();
      var paused = client.sendAsync(think, HttpResponse.BodyHandlers.discarding());
      eventually(() -> assertThat(log()).contains("thinking"));
      signal("STOP");
      Thread.sleep(2500);
      signal("CONT");
      signal("TERM");

      assertThat(paused.get().statusCode()).isEqualTo(200);
    }
    assertThat(process.waitFor()).isEqualTo(128 + 15);
    assertThat(log())
        .contains("n1 is stopping")
        .doesNotContain("abandoned", cluster.token(), cluster.adminToken());
  }

  @Test
  void aMistakeInTheConfigurationIsOneLineAndStatusTwo() throws Exception {
    start(Files.writeString(dir.resolve("node.toml"), "colour = 'red'"));
    assertThat(process.waitFor()).isEqualTo(2);
    assertThat(log()).contains("colour is not a known key").hasLineCount(1);
  }

  private void start(Path config) throws IOException {
    process = launch(ProcessTest.class, config, dir.resolve("log"), "-Xmx512m");
  }

  static Process launch(Class<?> main, Path config, Path log, String heap) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            heap,
            "-cp",
            System.getProperty("java.class.path"),
            main.getName(),
            config.toString())
        .redirectErrorStream(true)
        .redirectOutput(log.toFile())
        .start();
  }

  private void signal(String name) throws Exception {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor())
        .isZero();
  }

  private String log() throws IOException {
    return Files.readString(dir.resolve("log"));
  }
}
