package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.core.scheduler.LoadMeter;
import dev.skald.model.json.Json;
import dev.skald.simulation.Shop.Period;
import dev.skald.testkit.FakeRequest;
import dev.skald.testkit.FakeResponse;
import dev.skald.testkit.cluster.Costs;
import dev.skald.testkit.cluster.Delay;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Work that nobody waits for leaves room for new work, and still ends. */
public class BackgroundWorkTest {
  private static final int GROUP = 500;
  private static final int PIECES = 12_000;
  private static final long PIECE_MICROS = 400;

  private static final Saga<Integer, Void> PATIENT = stamping("patient", Duration.ofDays(1));
  private static final Saga<Integer, Void> PRESSED = stamping("pressed", Duration.ofSeconds(40));

  private final Shop shop =
      new Shop(
          Shop.layout(3).with(Shop.REAL_LOG),
          4,
          300,
          1,
          app ->
              app.object("desk", new Desk(0, 0, ""))
                  .saga(PATIENT)
                  .saga(PRESSED)
                  .service(
                      Service.of("office", Office.class, new Office())
                          .withKeyLifetime(Duration.ofDays(2))));

  private final CompletableFuture<Http.Response> opening = new CompletableFuture<>();
  private final Set<Integer> numbers = new HashSet<>();
  private int stamped;

  @Test
  void aBacklogWithHoursToSpareKeepsNoCheckoutOut() {
    pileUp("patient");
    Shop.Stream checkouts = shop.checkouts().rate(1500);
    shop.run(1);
    opening.complete(FakeResponse.status(200));
    Period burst = shop.run(2); // The calls that were in flight all end at once.
    Period period = shop.run(4);
    assertThat(stamped).isGreaterThan(PIECES / 4);
    checkouts.rate(0);
    shop.run(10);

    assertThat(checkouts.refusedShare(burst)).as("%s", checkouts).isLessThan(0.5);
    assertThat(checkouts.p99(period)).as("%s", checkouts).isLessThan(500);
    assertThat(stamped).isEqualTo(PIECES);
  }

  @Test
  void aBacklogNearItsDeadlinesDoesNotYield() {
    pileUp("pressed");
    shop.checkouts().rate(4000);
    opening.complete(FakeResponse.status(200));
    shop.run(6);

    assertThat(stamped).isEqualTo(PIECES);
  }

  @Test
  void sagasNearTheirDeadlinesPassABacklogThatYields() {
    shop.cluster.outside().serve("office.example", this::stamp);
    open("patient", 0, PIECES);
    shop.run(2);
    open("pressed", PIECES, GROUP);
    shop.run(6);
    shop.cluster.nodes().forEach(BackgroundWorkTest::congest);
    opening.complete(FakeResponse.status(200));
    shop.run(3);

    assertThat(numbers).hasSizeLessThan(PIECES).filteredOn(n -> n >= PIECES).hasSize(GROUP);
  }

  @Test
  void soDoTheCallsThatUndosWaitFor() {
    shop.cluster.outside().serve("office.example", this::stamp);
    open("patient", 0, 4 * GROUP);
    shop.run(6);
    IntStream.range(0, 100).forEach(n -> shop.ask(Request.cancel("patient", "s" + 20 * n)));
    shop.cluster.nodes().forEach(BackgroundWorkTest::congest);
    shop.cluster.node(0).losePower();
    opening.complete(FakeResponse.status(200));
    shop.run(0.6); // The other shards end their calls, and no leader is missed yet.
    numbers.clear();
    assertThat(shop.time.runUntil(() -> !numbers.isEmpty(), 5000)).isTrue();
    shop.run(0.4);
    Set<Integer> repeatedFirst = Set.copyOf(numbers);
    shop.run(3);
    numbers.removeAll(repeatedFirst);

    assertThat(numbers).hasSizeGreaterThan(100).noneMatch(n -> n % 20 == 0);
  }

  @Test
  void schedulesThatAreTenSecondsLateTakeTimeFromNewWork() {
    long dueAt = shop.time.trueMillis() + 2000;
    for (int first = 0; first < PIECES; first += GROUP) {
      tell("d" + first, "remind", new Desk.Remind(dueAt));
    }
    shop.cluster.nodes().forEach(node -> node.setCosts(Costs.TYPICAL.times(16)));
    Shop.Stream checkouts = shop.checkouts();
    checkouts.flatOut(300);
    shop.run((dueAt - shop.time.trueMillis()) / 1000.0 + 15);
    checkouts.rate(0);
    shop.run(2);

    List<JsonNode> desks =
        IntStream.range(0, PIECES / GROUP)
            .mapToObj(desk -> shop.ask(Request.read("desk", "d" + desk * GROUP)))
            .map(answer -> Json.tree(answer.body()).path("state"))
            .toList();
    assertThat(desks).allMatch(desk -> desk.path("done").asInt() == GROUP);
    assertThat(desks.stream().map(desk -> desk.path("doneAt").asLong() - dueAt))
        .allMatch(late -> late < 15_000)
        .filteredOn(late -> late < 10_000)
        .hasSizeLessThan(desks.size() / 2);
  }

  @Test
  void aBackupReadsMoreSlowlyFromCongestedNodes() throws IOException {
    for (int desk = 0; desk < 150; desk++) {
      tell("d" + desk, "fill", new Desk.Fill());
    }
    long idle = millisToBackUp();
    shop.checkouts().flatOut(1000);
    shop.run(2);

    assertThat(millisToBackUp()).isGreaterThan(idle + 1000);
  }

  /** Its syncs have lately been slow, and nothing tells it otherwise. */
  static void congest(Node node) {
    LoadMeter meter = node.host().load().newMeter();
    IntStream.range(0, 50).forEach(tick -> meter.observeDisk(20, 100));
  }

  private long millisToBackUp() throws IOException {
    long began = shop.now();
    new Snapshot.Taker(shop.cluster).take();
    return shop.now() - began;
  }

  /** The office holds the first calls unanswered, until all the rest are old. */
  private void pileUp(String saga) {
    shop.cluster.outside().serve("office.example", this::stamp);
    open(saga, 0, PIECES);
    shop.run(7);
  }

  private void open(String saga, int from, int count) {
    for (int first = from; first < from + count; first += GROUP) {
      tell("d" + first, "open", new Desk.Open(saga, first));
    }
  }

  private CompletionStage<Http.Response> stamp(Http.Request request) {
    numbers.add(new FakeRequest(request).json(Office.Stamp.class).number());
    return opening.whenComplete((answer, failure) -> stamped++);
  }

  private void tell(String desk, String handler, Record message) {
    Request call = Request.invoke("desk", desk, handler, Json.write(message), "");
    assertThat(shop.ask(call).code()).isEqualTo(ResultCode.OK);
  }

  private static Saga<Integer, Void> stamping(String name, Duration deadline) {
    return Saga.of(
        name,
        Integer.class,
        plan -> {
          plan.deadline(deadline).step("stamp", (number, done) -> new Office.Stamp(number));
          plan.pointOfNoReturn();
          return plan.finish("file", (number, done) -> new Desk.Work().to("f" + number));
        });
  }

  public record Office() {
    public record Stamp(int number)
        implements HttpAction<Office, Integer>, ExternalStep<Office, Integer> {
      @Override
      public Http.Request request(Office office, Attempt attempt) {
        return Http.post(URI.create("https://office.example/stamp"), this);
      }

      @Override
      public Integer read(Http.Response answer) {
        return answer.status();
      }

      @Override
      public CompletionStage<?> undo(Office office, Integer status, Attempt attempt) {
        return CompletableFuture.completedFuture(status);
      }
    }
  }

  public record Desk(long done, long doneAt, String papers) {
    @Exposed
    public record Open(String saga, int first) implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        for (int i = first; i < first + GROUP; i++) {
          turn.start(saga.equals("patient") ? PATIENT : PRESSED, "s" + i, i);
        }
        return desk;
      }
    }

    @Exposed
    public record Remind(long dueAt) implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        for (int i = 0; i < GROUP; i++) {
          turn.schedule("r" + i, Instant.ofEpochMilli(dueAt), new Work());
        }
        return desk;
      }
    }

    @Exposed
    public record Fill() implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        return new Desk(0, 0, "p".repeat(200_000));
      }
    }

    public record Work() implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        Delay.thisTurn(PIECE_MICROS);
        return new Desk(desk.done + 1, turn.now().toEpochMilli(), desk.papers);
      }
    }
  }
}
