package dev.skald.node;

import static dev.skald.node.TestLoops.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Turn;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.config.NodeConfig.Member;
import dev.skald.node.setup.ClusterSetup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.simple.SimpleServiceProvider;

/** What only a process of its own can show: signals, exit statuses and the look-up of names. */
@Timeout(180)
@DisabledOnOs(OS.WINDOWS)
public class ProcessTest {
  public record Thinker(int thoughts) {
    /** Computes until its process has been paused, and then for half of the handler time-out. */
    @Exposed
    public record Think() implements Event<Thinker> {
      @Override
      public Thinker apply(Thinker thinker, Turn<Thinker> turn) {
        long last = System.nanoTime();
        System.out.println("thinking");
        for (long now; (now = System.nanoTime()) - last < 2_000_000_000L; last = now) {
          Thread.onSpinWait();
        }
        for (long woke = System.nanoTime(); System.nanoTime() - woke < 1_000_000_000; ) {
          Thread.onSpinWait();
        }
        return new Thinker(thinker.thoughts + 1);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("slow").object("thinker", new Thinker(0)));
  }

  /** An application that fails while the logging library may still be starting. */
  public static final class FailsEarly extends SimpleServiceProvider {
    private static final CompletableFuture<Boolean> STARTING = new CompletableFuture<>();

    @Override
    public void initialize() {
      STARTING.complete(true);
      new CompletableFuture<>().completeOnTimeout(true, 1, TimeUnit.SECONDS).join();
      super.initialize();
    }

    public static void main(String[] args) {
      Skald.run(
          args,
          config -> {
            STARTING.join();
            throw new NoClassDefFoundError("com/example/Pool");
          });
    }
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

  @Test
  void anApplicationThatFailsAtOnceLeavesItsCauseInTheLog() throws Exception {
    var cluster = ClusterSetup.onLoopback(1, TestLoops.freePorts()).write(dir);
    process =
        launch(
            FailsEarly.class,
            cluster.nodes().getFirst().config(),
            dir.resolve("log"),
            "-Xmx512m",
            "-Dslf4j.provider=" + FailsEarly.class.getName());

    assertThat(process.waitFor()).isEqualTo(1);
    assertThat(log()).contains("NoClassDefFoundError: com/example/Pool");
  }

  @Test
  void aNodeWaitsForItsOwnNameAndFollowsAPeerToANewAddress() throws Exception {
    Path config =
        ClusterSetup.onLoopback(3, TestLoops.freePorts()).write(dir).nodes().getFirst().config();
    List<Member> members = NodeConfig.load(config).nodes();
    String text = Files.readString(config);
    for (Member member : members) {
      text =
          text.replace(member.peer().toString(), member.name() + ".test:" + member.peer().port());
    }
    Path hosts = Files.createFile(dir.resolve("hosts"));
    // Left to itself, this JVM would keep every address for ever.
    process =
        launch(
            ProcessTest.class,
            Files.writeString(config, text),
            dir.resolve("log"),
            "-Xmx512m",
            "-Djdk.net.hosts.file=" + hosts,
            "-Dsun.net.inetaddr.ttl=-1");
    eventually(() -> assertThat(log()).contains("n1.test is unknown"));

    Files.writeString(hosts, "127.0.0.1 n1.test n2.test n3.test\n");
    eventually(() -> assertThat(log()).contains("Can't reach n2"));

    int port = members.get(1).peer().port();
    try (ServerSocket moved = new ServerSocket(port, 1, InetAddress.getByName("127.0.0.2"))) {
      Files.writeString(hosts, "127.0.0.1 n1.test n3.test\n127.0.0.2 n2.test\n");
      moved.setSoTimeout(60_000);
      assertThatNoException().isThrownBy(() -> moved.accept().close());
    }
  }

  private void start(Path config) throws IOException {
    process = launch(ProcessTest.class, config, dir.resolve("log"), "-Xmx512m");
  }

  static Process launch(Class<?> main, Path config, Path log, String... flags) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-XX:TieredStopAtLevel=1");
    command.addAll(List.of(flags));
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), main.getName(), config.toString()));
    return new ProcessBuilder(command)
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
