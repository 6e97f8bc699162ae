package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Callback;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.FinalWork;
import dev.skald.api.Outcome;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.Search;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Final stages whose width is not known until after the point of no return. */
class WideFinalStagesTest {
  private static final AtomicInteger RECEIPTS_MADE = new AtomicInteger();

  public record Receipt(int number) {
    public Receipt {
      RECEIPTS_MADE.incrementAndGet();
    }
  }

  public record Desk(int letters) {
    public record Count(int readers) implements Command<Desk, Integer> {
      @Override
      public Reply<Desk, Integer> apply(Desk desk, Turn<Desk> turn) {
        return turn.reply(desk, readers);
      }
    }

    @Exposed
    public record Write(int number, String text) implements Command<Desk, Receipt> {
      @Override
      public Reply<Desk, Receipt> apply(Desk desk, Turn<Desk> turn) {
        return turn.reply(new Desk(desk.letters + 1), new Receipt(number));
      }
    }

    public record Take() implements Command<Desk, Integer> {
      @Override
      public Reply<Desk, Integer> apply(Desk desk, Turn<Desk> turn) throws Refusal {
        if (desk.letters == 0) {
          throw new Refusal("it is empty");
        }
        return turn.reply(new Desk(desk.letters - 1), desk.letters);
      }
    }
  }

  public record Run(int readers, int bytes) {}

  private int receiptsRead;
  private int plannings;
  private int leftOut;

  private final Saga<Run, String> mailing =
      Saga.of(
          "mailing",
          Run.class,
          plan -> {
            var count =
                plan.pointOfNoReturn()
                    .finish("count", (run, done) -> new Desk.Count(run.readers).to("list"));
            var receipts =
                plan.finishAll(
                    "write",
                    (run, done) -> {
                      int readers = done.get(count) - leftOut;
                      plannings++;
                      return letters(readers, run.bytes);
                    });
            plan.finish(
                "report",
                (run, done) -> {
                  int before = RECEIPTS_MADE.get();
                  int last = done.get(receipts).getLast().number;
                  receiptsRead = RECEIPTS_MADE.get() - before;
                  return new Desk.Count(last).to("list");
                });
            return receipts.map(all -> all.size() + " up to " + all.getLast().number);
          });

  private static List<FinalWork<Receipt>> letters(int count, int bytes) {
    return IntStream.range(0, count)
        .<FinalWork<Receipt>>mapToObj(i -> new Desk.Write(i, "x".repeat(bytes)).to("out"))
        .toList();
  }

  private static App app(Saga<?, ?> saga) {
    return App.named("mail").object("desk", new Desk(0)).saga(saga);
  }

  @Test
  void aPlanReadsOnlyTheResultsThatItLooksAt() {
    Sim sim = Sim.of(app(mailing));
    assertThat(sim.start(mailing, "m", new Run(5500, 1)).result(String.class))
        .isEqualTo("5500 up to 5499");
    assertThat(receiptsRead).isEqualTo(1);
  }

  @Test
  void aStageThatIsTooLargeForOneTurnEnds() {
    Sim sim = Sim.of(app(mailing));
    SagaRun<String> run = sim.start(mailing, "m", new Run(130, 100_000));
    sim.advance(Duration.ofMinutes(1));

    assertThat(sim.stalled()).isEmpty();
    assertThat(run.result(String.class)).isEqualTo("130 up to 129");
    assertThat(sim.state(Desk.class, "out").letters).isEqualTo(130);
  }

  @Test
  void aNewLeaderPlansAHalfStoredStageAfreshAndLeavesNoPageBehind() {
    Cluster cluster = oneNode(app(mailing));
    Node node = cluster.node(0);
    node.submit(
        List.of(Request.start("mailing", "m", Json.write(new Run(200, 100_000)), 0)),
        answers -> {});
    cluster.time().runUntil(() -> storedParts(node) > 2, 10_000);
    node.crash();
    leftOut = 197;
    node.start();
    cluster.time().runFor(60_000);

    assertThat(plannings).isEqualTo(2);
    assertThat(text(cluster.ask(node, Request.inspect("mailing", "m"))))
        .contains("completed", "3 up to 2");
    assertThat(storedParts(node)).isZero();
  }

  public record Bare(int letters) {
    public record TakeNothing() implements Command<Bare, Integer> {
      @Override
      public Reply<Bare, Integer> apply(Bare desk, Turn<Bare> turn) {
        return turn.reply(desk, 0);
      }
    }
  }

  @Test
  void anUpgradeKeepsTheHandlersOfPagesThatHaveYetToRun() {
    List<FinalWork<Integer>> work =
        IntStream.range(0, 6000)
            .<FinalWork<Integer>>mapToObj(
                i ->
                    i == 0
                        ? new Desk.Take().to("a")
                        : i < 5000 ? new Bare.TakeNothing().to("a") : new Desk.Count(i).to("a"))
            .toList();
    Saga<Run, ?> saga =
        Saga.of(
            "mailing",
            Run.class,
            plan -> {
              var first =
                  plan.pointOfNoReturn()
                      .finish("first", (run, done) -> new Bare.TakeNothing().to("a"));
              return plan.finishAll(
                  "all", (run, done) -> work.subList(done.get(first), work.size()));
            });
    Sim sim = Sim.of(app(saga).object("bare", new Bare(0)));
    sim.start(saga, "m", new Run(0, 0));
    sim.advance(Duration.ofSeconds(5));

    assertThatThrownBy(() -> sim.upgrade(App.named("mail").object("bare", new Bare(0)).saga(saga)))
        .hasMessageContaining("handler desk.count, needed by 1000");
  }

  private static final Saga<Run, String> BANNER =
      Saga.of(
          "banner",
          Run.class,
          plan ->
              plan.pointOfNoReturn()
                  .finish("count", (run, done) -> new Desk.Count(run.bytes).to("list"))
                  .map("x"::repeat));

  @Test
  void aSagaWhoseResultProvesTooLargeAfterItsDecisionEnds() {
    Sim sim = Sim.of(app(BANNER));
    SagaRun<String> run = sim.start(BANNER, "m", new Run(1, 1_100_000));
    sim.advance(Duration.ofSeconds(5));
    sim.restart();

    assertThat(sim.stalled()).isEmpty();
    assertThatThrownBy(() -> run.result(String.class))
        .hasMessageContainingAll("410", "the saga completed", "1100002 bytes");
  }

  @Test
  void aResultThatIsFarTooLargeIsNotReadWhole() {
    Saga<Run, Object> saga =
        Saga.of(
            "banners",
            Run.class,
            plan ->
                plan.pointOfNoReturn()
                    .finish("count", (run, done) -> new Desk.Count(run.readers).to("list"))
                    .map(WideFinalStagesTest::banners));
    Sim sim = Sim.of(app(saga));
    int before = RECEIPTS_MADE.get();
    SagaRun<Object> run = sim.start(saga, "m", new Run(200, 0));
    sim.advance(Duration.ofSeconds(5));

    assertThat(sim.stalled()).isEmpty();
    assertThatThrownBy(() -> run.result(Object.class)).hasMessageContaining("the saga completed");
    assertThat(RECEIPTS_MADE.get() - before).isLessThan(100);
  }

  /** Like a step's results, each is made when it is looked at. */
  private static List<String> banners(int count) {
    return new AbstractList<>() {
      @Override
      public String get(int index) {
        return new Receipt(index) + "x".repeat(100_000);
      }

      @Override
      public int size() {
        return count;
      }
    };
  }

  @Test
  void aListingShowsAnErrorInPlaceOfSuchAResult() {
    Cluster cluster = oneNode(app(BANNER));
    Node node = cluster.node(0);
    cluster.ask(node, Request.start("banner", "m", Json.write(new Run(1, 1_100_000)), 0));
    Search all = new Search.Sagas("banner", "", "", Long.MIN_VALUE, Long.MAX_VALUE);
    cluster.time().runFor(5000);

    assertThat(text(cluster.ask(node, new Request.Find(0, all, "", 10))))
        .contains("\"status\":\"completed\"", "\"error\":\"the saga completed");
  }

  public record Wall(int length) {
    @Exposed
    public record Order() implements Event<Wall> {
      @Override
      public Wall apply(Wall wall, Turn<Wall> turn) {
        turn.start(BANNER, "m", new Run(1, 1_100_000), new Hang());
        return wall;
      }
    }

    public record Hang() implements Callback<Wall, String> {
      @Override
      public Wall apply(Wall wall, Outcome<String> outcome, Turn<Wall> turn) {
        return new Wall(((Outcome.Done<String>) outcome).result().length());
      }
    }
  }

  @Test
  void suchASagaEndsEvenIfItHasACallback() throws Refusal {
    Sim sim = Sim.of(app(BANNER).object("wall", new Wall(0)));
    sim.send(new Wall.Order(), "w");
    sim.advance(Duration.ofSeconds(5));
    SagaRun<String> run = sim.saga(BANNER, "m");

    assertThatThrownBy(() -> run.result(String.class)).hasMessageContaining("the saga completed");
    assertThat(sim.stalled().toString()).contains("wall/w", "override completedWithoutResult");

    sim.restart();
    sim.upgrade(app(BANNER).object("wall", new MendedWall(0)));
    sim.advance(Duration.ofMinutes(1));
    assertThat(sim.stalled()).isEmpty();
    assertThat(sim.state(MendedWall.class, "w").length).isEqualTo(-1);
  }

  public record MendedWall(int length) {
    public record Hang() implements Callback<MendedWall, String> {
      @Override
      public MendedWall apply(MendedWall wall, Outcome<String> outcome, Turn<MendedWall> turn) {
        return wall;
      }

      @Override
      public MendedWall completedWithoutResult(
          MendedWall wall, String reason, Turn<MendedWall> turn) {
        return new MendedWall(wall.length - 1);
      }
    }
  }

  @Test
  void aStageOfOverAHundredThousandPiecesEndsAndLeavesNoRows() {
    Cluster cluster = oneNode(app(mailing));
    Node node = cluster.node(0);
    Request start = Request.start("mailing", "m", Json.write(new Run(100_500, 1)), 0);
    for (int i = 0; i < 1000 && !text(cluster.ask(node, start)).contains("completed"); i++) {
      cluster.time().runFor(20);
    }
    assertThat(text(cluster.ask(node, start))).contains("100500 up to 100499");

    node.crash();
    node.start();
    cluster.time().runFor(60_000);
    assertThat(storedParts(node)).isZero();
  }

  public record Gate(boolean open, int passed) {
    @Exposed
    public record Open() implements Event<Gate> {
      @Override
      public Gate apply(Gate gate, Turn<Gate> turn) {
        return new Gate(true, gate.passed);
      }
    }

    public record Pass(int number, String load) implements Command<Gate, Integer> {
      @Override
      public Reply<Gate, Integer> apply(Gate gate, Turn<Gate> turn) throws Refusal {
        if (!gate.open) {
          throw new Refusal("it is shut");
        }
        return turn.reply(new Gate(true, gate.passed + 1), number);
      }
    }
  }

  public record Ferry(AtomicBoolean runs) {
    public record Cross(int number) implements Action<Ferry, Integer> {
      @Override
      public CompletionStage<Integer> run(Ferry ferry, Attempt attempt) {
        return ferry.runs.get()
            ? CompletableFuture.completedStage(number)
            : CompletableFuture.failedStage(new IllegalStateException("fog"));
      }
    }
  }

  private final Ferry ferry = new Ferry(new AtomicBoolean());

  /** Its result says whether each piece gave its own number. */
  private static Saga<Run, Boolean> crowd(IntFunction<FinalWork<Integer>> piece) {
    return Saga.of(
        "crowd",
        Run.class,
        plan -> {
          var count =
              plan.pointOfNoReturn()
                  .finish("count", (run, done) -> new Desk.Count(run.readers).to("list"));
          return plan.finishAll(
                  "pass",
                  (run, done) -> IntStream.range(0, done.get(count)).mapToObj(piece).toList())
              .map(all -> all.equals(IntStream.rangeClosed(0, all.getLast()).boxed().toList()));
        });
  }

  private Sim withGates(Saga<?, ?> saga) throws Refusal {
    Sim sim =
        Sim.of(
            app(saga)
                .object("gate", new Gate(false, 0))
                .service(
                    Service.of("ferry", Ferry.class, ferry).withKeyLifetime(Duration.ofHours(3))));
    sim.send(new Gate.Open(), "main");
    return sim;
  }

  /** The last page is shorter than the place of some that are stalled. */
  @Test
  void stalledPiecesHoldUpNoLaterPage() throws Refusal {
    Saga<Run, Boolean> saga =
        crowd(
            i ->
                switch (i) {
                  case 0, 1, 999, 1000, 2700, 5009 -> new Gate.Pass(i, "").to("side");
                  case 5, 3800 -> new Ferry.Cross(i);
                  default -> new Gate.Pass(i, "").to("main");
                });
    Sim sim = withGates(saga);
    SagaRun<Boolean> run = sim.start(saga, "c", new Run(5010, 0));
    sim.advance(Duration.ofMinutes(2));
    assertThat(sim.state(Gate.class, "main").passed).isEqualTo(5002);
    assertThat(sim.stalled()).hasSize(3);

    sim.restart();
    sim.send(new Gate.Open(), "side");
    sim.advance(Duration.ofMinutes(10));
    assertThat(run.status()).isEqualTo(SagaRun.Status.RUNNING);
    ferry.runs.set(true);

    assertThat(run.result(Boolean.class)).isTrue();
    assertThat(sim.state(Gate.class, "main").passed).isEqualTo(5002);
    assertThat(sim.state(Gate.class, "side").passed).isEqualTo(6);
  }

  @Test
  void aThousandStalledPiecesHoldUpTheRestUntilSomeAreMended() throws Refusal {
    Saga<Run, Boolean> saga =
        crowd(i -> new Gate.Pass(i, "").to(i == 7 ? "back" : i % 3 == 0 ? "side" : "main"));
    Sim sim = withGates(saga);
    SagaRun<Boolean> run = sim.start(saga, "c", new Run(6000, 0));
    sim.advance(Duration.ofSeconds(10));
    assertThat(sim.state(Gate.class, "main").passed).isEqualTo(1999);

    sim.send(new Gate.Open(), "side");
    sim.advance(Duration.ofMinutes(2));
    assertThat(sim.state(Gate.class, "main").passed).isEqualTo(3999);
    assertThat(run.stalled().orElseThrow()).contains("gate/back");

    sim.send(new Gate.Open(), "back");
    assertThat(run.result(Boolean.class)).isTrue();
    assertThat(sim.state(Gate.class, "side").passed).isEqualTo(2000);
  }

  @Test
  void stalledPiecesThatAreTooLargeForOneTurnAreSentAgainOverSeveral() {
    Saga<Run, Boolean> saga = crowd(i -> new Gate.Pass(i, "x".repeat(900_000)).to("side"));
    Cluster cluster = oneNode(app(saga).object("gate", new Gate(false, 0)));
    Node node = cluster.node(0);
    cluster.ask(node, Request.start("crowd", "c", Json.write(new Run(40, 0)), 0));
    cluster.time().runFor(3000);
    cluster.ask(node, Request.invoke("gate", "side", "open", Json.write(new Gate.Open()), ""));

    cluster.ask(node, new Request.Retry(new Address("crowd", "c")));
    cluster.time().runFor(5000);

    assertThat(text(cluster.ask(node, Request.inspect("crowd", "c"))))
        .contains("completed", "true");
  }

  private static Cluster oneNode(App app) {
    Cluster cluster =
        new Cluster(
            app, new Layout(1, 1, 1, new Settings(Duration.ofHours(1), 1 << 20, 64)), 1, null);
    cluster.time().runFor(15_000);
    return cluster;
  }

  private static String text(Response response) {
    return new String(response.body(), StandardCharsets.UTF_8);
  }

  private static long storedParts(Node node) {
    return node.disk().rows(0).keySet().stream()
        .filter(key -> key[0] == Table.SAGA_DETAIL.id())
        .count();
  }

  @Test
  void aStepThatRestsHoldsUpNoPageBesideIt() throws Refusal {
    Saga<Run, Integer> saga =
        Saga.of(
            "mailing",
            Run.class,
            plan -> {
              var count =
                  plan.pointOfNoReturn()
                      .finish("count", (run, done) -> new Desk.Count(run.readers).to("list"));
              var taken =
                  plan.finish("take", (run, done) -> new Desk.Take().to("in"))
                      .retryRefusals(Duration.ofMillis(1), Duration.ofDays(1));
              plan.alongside().finishAll("write", (run, done) -> letters(done.get(count), 1));
              return taken;
            });
    Sim sim = Sim.of(app(saga));
    SagaRun<Integer> run = sim.start(saga, "m", new Run(5500, 1));
    sim.advance(Duration.ofMinutes(1));
    assertThat(sim.state(Desk.class, "out").letters).isEqualTo(5500);

    sim.call(new Desk.Write(0, ""), "in");
    assertThat(run.result(Integer.class)).isEqualTo(1);
    assertThat(sim.state(Desk.class, "in").letters).isZero();
  }
}
