package dev.skald.node;

import static dev.skald.node.TestLoops.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.jna.Pointer;
import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import dev.skald.model.json.Json;
import dev.skald.node.loop.LoopThread;
import dev.skald.node.setup.ClusterSetup;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** A stored event whose handler misbehaves on whichever real process runs it. */
@Timeout(300)
public class PoisonTest {
  public enum Poison {
    NONE,
    HANGS,
    IS_SLOW_ONCE,
    IS_ALWAYS_SLOW,
    ASKS_FOR_TOO_MUCH,
    FILLS_THE_HEAP,
    FILLS_THE_HEAP_GRADUALLY,
    FILLS_A_THIRD_AT_ONCE,
    EXITS,
    EXITS_IN_BLOCKING_CODE,
    HALTS,
    CRASHES_IN_BLOCKING_CODE,
    LEAKS_FROM_OTHER_THREADS,
    LEAKS_IN_BLOCKING_CODE
  }

  public record Taster(int tastes) {
    private static final AtomicInteger SLOW_RUNS = new AtomicInteger();

    /** Commits the event before anything runs it. */
    @Exposed
    public record Serve(Poison poison) implements Event<Taster> {
      @Override
      public Taster apply(Taster taster, Turn<Taster> turn) {
        turn.send(new Taste(poison), poison.name());
        return taster;
      }
    }

    public record Taste(Poison poison) implements Event<Taster> {
      @Override
      public Taster apply(Taster taster, Turn<Taster> turn) {
        System.out.println("tasting " + poison);
        List<long[]> held = new ArrayList<>();
        switch (poison) {
          case NONE -> {}
          case HANGS -> sleep(Long.MAX_VALUE / 2);
          case IS_SLOW_ONCE -> {
            if (SLOW_RUNS.getAndIncrement() == 0) {
              returnLate();
            }
          }
          case IS_ALWAYS_SLOW -> returnLate();
          case ASKS_FOR_TOO_MUCH -> held.add(new long[1 << 30]);
          case EXITS -> exit();
          case EXITS_IN_BLOCKING_CODE -> turn.call(new Lab.Analyse());
          case HALTS -> Runtime.getRuntime().halt(1);
          case CRASHES_IN_BLOCKING_CODE -> turn.call(new Lab.Probe());
          case LEAKS_FROM_OTHER_THREADS -> CompletableFuture.runAsync(Lab::leak).join();
          case LEAKS_IN_BLOCKING_CODE -> turn.call(new Lab.Culture());
          case FILLS_THE_HEAP -> fill(held, Long.MAX_VALUE);
          case FILLS_THE_HEAP_GRADUALLY -> fill(held, 0);
          case FILLS_A_THIRD_AT_ONCE -> fill(held, Runtime.getRuntime().maxMemory() / 3);
        }
        return new Taster(taster.tastes + 1 + held.size());
      }

      @SuppressWarnings("SystemExitOutsideMain") // That is the mistake.
      private static void exit() {
        System.exit(1);
      }

      /** Once it holds that much, it pauses after each half megabyte. */
      private static void fill(List<long[]> held, long bytesAtFullSpeed) {
        try {
          while (held.size() < Integer.MAX_VALUE) {
            held.add(new long[1000]);
            if (8000L * held.size() > bytesAtFullSpeed && held.size() % 64 == 0) {
              sleep(10_000_000);
            }
          }
        } catch (OutOfMemoryError error) {
          held.clear();
          System.out.println(error.getMessage());
          System.out.println("tasting is over");
          throw error;
        }
      }

      /** A starved watchdog needs more than the time-out to give up on a turn. */
      private static void returnLate() {
        while (!LoopThread.callerIsAbandoned()) {
          sleep(10_000_000);
        }
        sleep(100_000_000);
      }

      private static void sleep(long nanos) {
        for (long end = System.nanoTime() + nanos; end - System.nanoTime() > 0; ) {
          Thread.interrupted();
          LockSupport.parkNanos(10_000_000);
        }
      }
    }
  }

  public record Lab() {
    private static final Queue<long[]> LEAKED = new ConcurrentLinkedQueue<>();

    static String leak() {
      while (LEAKED.add(new long[100])) {}
      return "";
    }

    public record Probe() implements Action<Lab, String> {
      @Override
      public CompletionStage<String> run(Lab lab, Attempt attempt) {
        return attempt.blocking(() -> new Pointer(8).getString(0));
      }
    }

    public record Culture() implements Action<Lab, String> {
      @Override
      public CompletionStage<String> run(Lab lab, Attempt attempt) {
        return attempt.blocking(Lab::leak);
      }
    }

    public record Analyse() implements Action<Lab, String> {
      @Override
      public CompletionStage<String> run(Lab lab, Attempt attempt) {
        return attempt.blocking(
            () -> {
              System.out.println("analysing");
              Taster.Taste.exit();
              return "";
            });
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(
        args,
        config ->
            App.named("poison")
                .object("taster", new Taster(0))
                .service(
                    Service.of("lab", Lab.class, new Lab()).withKeyLifetime(Duration.ofHours(3))));
  }

  @TempDir Path dir;
  private final HttpClient client = HttpClient.newHttpClient();
  private final List<Process> processes = new ArrayList<>();
  private List<ClusterSetup.Node> nodes;
  private String token;

  private void start(int size, String handlerTimeout) throws Exception {
    var cluster =
        ClusterSetup.onLoopback(size, TestLoops.freePorts())
            .shards(1)
            .set("loops", "1")
            .set("memory", "768MiB")
            .set("handlerTimeout", handlerTimeout)
            .write(dir);
    nodes = cluster.nodes();
    token = cluster.adminToken();
    launchNodes();
    serve(Poison.NONE);
    eventually(() -> assertThat(tastes(Poison.NONE)).isEqualTo(1));
  }

  private void launchNodes() throws IOException {
    for (var node : nodes) {
      launch(node);
    }
    for (int node = 0; node < nodes.size(); node++) {
      int each = node;
      eventually(() -> assertThat(send(each, "GET", "/health", "").statusCode()).isEqualTo(200));
    }
  }

  private Process launch(ClusterSetup.Node node) throws IOException {
    processes.add(
        ProcessTest.launch(
            PoisonTest.class,
            node.config(),
            log(processes.size()),
            "-Xmx256m",
            "-XX:-CreateCoredumpOnCrash",
            "-XX:ErrorFile=" + dir.resolve("crash%p")));
    return processes.getLast();
  }

  @AfterEach
  void stop() throws InterruptedException {
    client.close();
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  /** A lone node has no peer that could take over, however busy the machine is. */
  @Test
  void aBadHandlerRunsOnceAndOneThatReturnsLateTwice() throws Exception {
    start(1, "1s");
    serve(Poison.IS_SLOW_ONCE);
    eventually(() -> assertThat(tastes(Poison.IS_SLOW_ONCE)).isEqualTo(1));
    serveUntilQuarantined(Poison.HANGS, Poison.ASKS_FOR_TOO_MUCH, Poison.IS_ALWAYS_SLOW);
    eventually(() -> assertThat(runs(Poison.IS_ALWAYS_SLOW)).isEqualTo(2));
    Thread.sleep(4000); // Time for a second automatic retry, which must not come.

    eventually(
        () ->
            assertThat(quarantined()).containsOnly("HANGS", "ASKS_FOR_TOO_MUCH", "IS_ALWAYS_SLOW"));
    assertThat(runs(Poison.IS_SLOW_ONCE)).isEqualTo(2);
    assertThat(runs(Poison.HANGS)).isEqualTo(1);
    assertThat(runs(Poison.ASKS_FOR_TOO_MUCH)).isEqualTo(1);
    assertThat(runs(Poison.IS_ALWAYS_SLOW)).isEqualTo(2);
    assertThat(processes).allMatch(Process::isAlive);
  }

  /**
   * A busy machine can stretch a stall until the others elect a leader, which runs the event too.
   * Without an election the counts are exact. {@code HungHandlerTest} shows that a hang alone
   * causes none.
   */
  @Test
  void badHandlersAreQuarantinedWhereTheyFirstRunAndStopNoNode() throws Exception {
    start(3, "500ms");
    serve(Poison.IS_SLOW_ONCE);
    eventually(() -> assertThat(tastes(Poison.IS_SLOW_ONCE)).isEqualTo(1));
    long firstTerm = term();
    serveUntilQuarantined(Poison.HANGS, Poison.ASKS_FOR_TOO_MUCH, Poison.IS_ALWAYS_SLOW);
    eventually(() -> assertThat(runs(Poison.IS_ALWAYS_SLOW)).isGreaterThanOrEqualTo(2));
    Thread.sleep(3000); // Time for a second automatic retry, which must not come.

    eventually(
        () ->
            assertThat(quarantined()).containsOnly("HANGS", "ASKS_FOR_TOO_MUCH", "IS_ALWAYS_SLOW"));

    long hangs = runs(Poison.HANGS);
    long asks = runs(Poison.ASKS_FOR_TOO_MUCH);
    long slow = runs(Poison.IS_ALWAYS_SLOW);
    long terms = 1 + term() - firstTerm;
    assertThat(hangs).isBetween(1L, Math.min(terms, 3));
    assertThat(asks).isBetween(1L, Math.min(terms, 3));
    assertThat(slow).isBetween(2L, 2 * terms);
    assertThat(processes).allMatch(Process::isAlive);
  }

  /** The watchdog races the handler, and may lose on a node that is short of CPU. */
  @Test
  @EnabledIfSystemProperty(named = "skald.idleMachine", matches = "true")
  void aHandlerThatFillsTheHeapAtFullSpeedCostsOneNodeAtMost() throws Exception {
    fillTheHeapUnderLoad(Poison.FILLS_THE_HEAP, "500ms");

    assertThat(processes).filteredOn(Process::isAlive).hasSizeGreaterThanOrEqualTo(2);
  }

  /** The first is abandoned for its time, and the second for its memory. */
  @ParameterizedTest
  @CsvSource({"FILLS_THE_HEAP_GRADUALLY, 500ms", "FILLS_A_THIRD_AT_ONCE, 30s"})
  void aHandlerThatFillsTheHeapMoreSlowlyCostsNoNode(Poison poison, String timeout)
      throws Exception {
    fillTheHeapUnderLoad(poison, timeout);

    assertThat(processes).allMatch(Process::isAlive);
    assertThat(printed("The turn has allocated a quarter of the heap")).isPositive();
  }

  /** With peers, a busy machine could make an election come first. */
  @Test
  void aHandlerThatCallsExitIsQuarantinedBeforeItsNodeStops() throws Exception {
    start(1, "30s"); // It must not depend on the time-out.
    // Whether it answers is a race with the node's end.
    var unused = catchThrowable(() -> post(Poison.EXITS, "once"));
    processes.getFirst().waitFor();

    launchNodes();

    assertThat(quarantined()).contains("EXITS");
    assertThat(runs(Poison.EXITS)).isOne();
  }

  @Test
  void blockingCodeThatCallsExitIsPutOff() throws Exception {
    start(1, "30s");
    var unused = catchThrowable(() -> post(Poison.EXITS_IN_BLOCKING_CODE, "once"));
    processes.getFirst().waitFor();

    launchNodes();

    awaitPutOff();
    assertThat(printed("analysing")).isOne();
  }

  @Test
  void itsNodeTellsTheNextLeaderBeforeItStops() throws Exception {
    start(3, "30s");
    var unused = catchThrowable(() -> post(Poison.EXITS_IN_BLOCKING_CODE, "once"));

    awaitPutOff();

    assertThat(printed("analysing")).isOne();
  }

  /** A supervisor starts each node again, and the client repeats its request. */
  @ParameterizedTest
  @EnumSource(
      names = {
        "HALTS",
        "CRASHES_IN_BLOCKING_CODE",
        "LEAKS_FROM_OTHER_THREADS",
        "LEAKS_IN_BLOCKING_CODE"
      })
  void codeThatEndsItsProcessAtOnceStopsNoThirdNode(Poison poison) throws Exception {
    start(3, "30s");
    List<Process> running = new ArrayList<>(processes);

    while (catchThrowable(
            () -> assertThat(stalled()).containsAnyOf("process has ended", "did not return"))
        != null) {
      for (int node = 0; node < nodes.size(); node++) {
        if (!running.get(node).isAlive()) {
          running.set(node, launch(nodes.get(node)));
        }
      }
      assertThat(processes.size() - nodes.size()).as("deaths").isLessThanOrEqualTo(2);
      var unused = catchThrowable(() -> post(poison, "once"));
      Thread.sleep(200);
    }
  }

  private void awaitPutOff() {
    eventually(() -> assertThat(stalled()).contains("process has ended"));
  }

  private String stalled() throws Exception {
    return ask("GET", "/v1/admin/stalled", "").toString();
  }

  /** The load makes other threads need memory too. */
  private void fillTheHeapUnderLoad(Poison poison, String handlerTimeout) throws Exception {
    start(3, handlerTimeout);
    serve(poison);
    int tastes = 1;
    for (boolean over = false; !over; tastes++) {
      over = printed("tasting is over") > 0 || !processes.stream().allMatch(Process::isAlive);
      serve(Poison.NONE);
    }

    int expected = tastes;
    eventually(() -> assertThat(tastes(Poison.NONE)).isEqualTo(expected));
    eventually(() -> assertThat(quarantined()).containsOnly(poison.name()));
  }

  private void serveUntilQuarantined(Poison... poisons) {
    for (Poison poison : poisons) {
      serve(poison);
      eventually(() -> assertThat(quarantined()).contains(poison.name()));
    }
  }

  private void serve(Poison poison) {
    String key = "k" + System.nanoTime();
    eventually(() -> post(poison, key));
  }

  private void post(Poison poison, String key) throws Exception {
    String body = "{\"poison\":\"" + poison + "\"}";
    ask("POST", "/v1/objects/taster/cook/serve", body, "Idempotency-Key", key);
  }

  private int tastes(Poison poison) throws Exception {
    return ask("GET", "/v1/objects/taster/" + poison, "").at("/state/tastes").intValue();
  }

  private List<String> quarantined() throws Exception {
    return ask("GET", "/v1/admin/stalled", "")
        .path("stalled")
        .valueStream()
        .filter(row -> row.path("what").asString().equals("handler"))
        .map(row -> row.path("key").asString())
        .toList();
  }

  private long term() throws Exception {
    long latest = 0;
    for (int node = 0; node < nodes.size(); node++) {
      JsonNode status = Json.tree(send(node, "GET", "/v1/admin/node", "").body());
      latest = Math.max(latest, status.findValue("term").longValue());
    }
    return latest;
  }

  private long runs(Poison poison) throws IOException {
    return printed("tasting " + poison);
  }

  private long printed(String line) throws IOException {
    long runs = 0;
    for (int process = 0; process < processes.size(); process++) {
      runs += Files.readAllLines(log(process)).stream().filter(line::equals).count();
    }
    return runs;
  }

  private JsonNode ask(String method, String path, String body, String... headers)
      throws Exception {
    int last = nodes.size() - 1;
    int node = last == 0 || processes.get(last).isAlive() ? last : last - 1;
    HttpResponse<byte[]> answer = send(node, method, path, body, headers);
    assertThat(answer.statusCode()).isEqualTo(200);
    return Json.tree(answer.body());
  }

  private HttpResponse<byte[]> send(
      int node, String method, String path, String body, String... headers)
      throws InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(nodes.get(node).http().resolve(path))
            .timeout(Duration.ofSeconds(20))
            .header("Authorization", "Bearer " + token)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    try {
      return client.send(
          (headers.length == 0 ? request : request.headers(headers)).build(),
          HttpResponse.BodyHandlers.ofByteArray());
    } catch (IOException e) {
      throw new AssertionError("Node " + (node + 1) + " does not answer", e);
    }
  }

  private Path log(int process) {
    return dir.resolve("log" + process);
  }
}
