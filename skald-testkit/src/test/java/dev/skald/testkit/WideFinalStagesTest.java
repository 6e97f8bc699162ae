package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Exposed;
import dev.skald.api.FinalWork;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.state.Table;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testsupport.OpenBug;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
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
    Cluster cluster =
        new Cluster(
            app(mailing),
            new Layout(1, 1, 1, new Settings(Duration.ofHours(1), 1 << 20, 64)),
            1,
            null);
    Node node = cluster.node(0);
    cluster.time().runFor(15_000);
    node.submit(
        List.of(Request.start("mailing", "m", Json.write(new Run(200, 100_000)), 0)),
        answers -> {});
    cluster.time().runUntil(() -> storedParts(node) > 2, 10_000);
    node.crash();
    leftOut = 197;
    node.start();
    cluster.time().runFor(60_000);

    assertThat(plannings).isEqualTo(2);
    assertThat(
            new String(
                cluster.ask(node, Request.inspect("mailing", "m")).body(), StandardCharsets.UTF_8))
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

  @Test
  void aSagaWhoseResultProvesTooLargeAfterItsDecisionEnds() {
    Saga<Run, String> saga =
        Saga.of(
            "mailing",
            Run.class,
            plan ->
                plan.pointOfNoReturn()
                    .finish("count", (run, done) -> new Desk.Count(run.bytes).to("list"))
                    .map("x"::repeat));
    Sim sim = Sim.of(app(saga));
    SagaRun<String> run = sim.start(saga, "m", new Run(1, 1_100_000));
    sim.advance(Duration.ofSeconds(5));

    OpenBug.expect(
        "Clients and callbacks would take a result that was left out for null",
        () -> assertThat(run.status()).isEqualTo(SagaRun.Status.COMPLETED),
        () -> assertThat(run.stalled().orElseThrow()).contains("the saga's result has"));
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
