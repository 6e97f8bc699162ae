package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Refusal;
import dev.skald.api.RemoteService;
import dev.skald.api.RemoteStep;
import dev.skald.api.Saga;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Pace;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** Workers' steps and undos, which are often in doubt, meet a split, a deploy and a restore. */
class RestoredWorkersTest {
  private static final URI WORKERS = URI.create("https://seats.example/steps");

  record Seats(URI endpoint, String secret) implements RemoteService {
    record Hold(int row) implements RemoteStep<Void> {}

    record Print(int row) implements RemoteStep<Void> {}
  }

  private static final Saga<Integer, Void> BOOK =
      Saga.of(
          "book",
          Integer.class,
          plan -> {
            plan.deadline(Duration.ofHours(1));
            plan.step("hold", (row, done) -> new Seats.Hold(row));
            return plan.step("print", (row, done) -> new Seats.Print(row));
          });

  private final List<Integer> held = new ArrayList<>();
  private final FakeWorker worker =
      new FakeWorker().step(Seats.Hold.class, this::hold).step(Seats.Print.class, this::print);
  private final Random random = new Random();
  private String secret = "A".repeat(32);
  private Cluster cluster;
  private int rows;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 5);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachStepRunsOnceAndStandsOnlyIfItsSagaCompletes(long seed) throws IOException {
    random.setSeed(seed);
    start(null);
    book();
    new Reshaper(cluster).split(cluster.topology().shardOf(0));
    book();
    secret = "B".repeat(32);
    for (Node node : cluster.nodes()) {
      node.losePower();
      node.install(app());
      node.start();
      cluster.time().runUntil(cluster::healthy, 60_000);
      book();
    }
    Snapshot backup = new Snapshot.Taker(cluster).take();
    book();

    start(backup);
    IntStream.range(0, rows).forEach(this::book);
    cluster
        .topology()
        .shards()
        .forEach(shard -> send(new Request.ReleaseCalls(shard.id(), true, true)));
    book();
    new Pace(cluster).advance(Duration.ofMinutes(5));

    assertThat(cluster.topology().shards()).hasSize(2);
    List<Integer> all = IntStream.range(0, rows).boxed().toList();
    for (int row : all) {
      assertThat(send(Request.inspect("book", "b" + row)).path("status").asString())
          .as("row %d", row)
          .isEqualTo(row % 2 == 0 ? "completed" : "compensated");
    }
    assertThat(held).containsExactlyInAnyOrderElementsOf(all);
    assertThat(worker.inEffect(Seats.Hold.class))
        .map(Seats.Hold::row)
        .containsExactlyInAnyOrderElementsOf(all.stream().filter(row -> row % 2 == 0).toList());
  }

  private Void hold(Seats.Hold hold) {
    held.add(hold.row());
    return null;
  }

  private Void print(Seats.Print print) throws Refusal {
    if (print.row() % 2 == 1) {
      throw new Refusal("out of paper");
    }
    return null;
  }

  private App app() {
    return App.named("cinema")
        .service(RemoteService.of("seats", Seats.class, new Seats(WORKERS, secret)))
        .saga(BOOK);
  }

  private void book() {
    for (int i = 0; i < 6; i++) {
      book(rows++);
      cluster.time().runFor(random.nextInt(100));
    }
  }

  private void book(int row) {
    send(Request.start("book", "b" + row, Json.write(row), 0));
  }

  private JsonNode send(Request request) {
    var answer = cluster.ask(cluster.node(0), request);
    assertThat(answer.status()).as("%s", Json.tree(answer.body())).isBetween(200, 202);
    return Json.tree(answer.body());
  }

  /** Half of the worker's answers are lost, after it has done the work. */
  private void start(@Nullable Snapshot backup) {
    long now = backup == null ? 0 : cluster.time().trueMillis();
    Layout layout = new Layout(3, 1, 1, Settings.DEFAULT);
    cluster = new Cluster(app(), layout, random.nextLong(), null, backup);
    cluster
        .outside()
        .serve(
            WORKERS.getHost(),
            request -> {
              try {
                var answer = worker.answer(new FakeRequest(request));
                return random.nextBoolean()
                    ? CompletableFuture.completedFuture(answer)
                    : CompletableFuture.failedFuture(new IOException("the worker was killed"));
              } catch (Exception e) {
                return CompletableFuture.failedFuture(e);
              }
            });
    cluster.time().skip(Math.max(0, now - cluster.time().trueMillis()));
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(3000);
  }
}
