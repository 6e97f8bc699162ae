package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Callback;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Outcome;
import dev.skald.api.Plan;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.StepWithResult;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.testkit.SagaRun.Status;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Sagas that wait for a person, and messages that nobody would otherwise hear were refused. */
class PeopleTest {
  private static final Duration WAIT = Duration.ofMinutes(10);

  record Sale(boolean review, boolean challenge, boolean stuck) {}

  private static final Sale CHALLENGED = new Sale(false, true, false);
  private static final Saga<Sale, Integer> SALE = Saga.of("sale", Sale.class, PeopleTest::plan);
  private static final Saga<Sale, Integer> PRIVATE =
      Saga.of("private", Sale.class, plan -> plan(plan.internal()));

  private static Result<Integer> plan(Plan<Sale> plan) {
    Result<String> url = plan.step("open", (sale, done) -> new Desk.Open().to("till"));
    plan.publish("url", url.map(path -> "https://bank.example/" + path));
    plan.awaitSignalIf("review", (sale, done) -> sale.review, Boolean.class, WAIT);
    Result<Optional<String>> answer =
        plan.awaitSignalOrContinue("answer", (sale, done) -> sale.challenge, String.class, WAIT);
    plan.publish("answer", answer);
    plan.stepIf("hang", (sale, done) -> sale.stuck, (sale, done) -> new Bank.Never());
    plan.pointOfNoReturn();
    plan.finishAll("tell", (sale, done) -> List.of(new Desk.Pay("receipt").to("mail")));
    return plan.finish(
        "close", (sale, done) -> new Desk.Close(done.get(answer).orElse("none")).to("till"));
  }

  record Bank() {
    record Never() implements ExternalStep<Bank, Void> {
      @Override
      public CompletionStage<Void> run(Bank bank, Attempt attempt) {
        return CompletableFuture.failedFuture(new IllegalStateException("down"));
      }

      @Override
      public CompletionStage<?> undo(Bank bank, Void result, Attempt attempt) {
        return CompletableFuture.completedFuture(null);
      }
    }
  }

  record Desk(List<String> log) {
    Desk with(String line) {
      return new Desk(Stream.concat(log.stream(), Stream.of(line)).toList());
    }

    record Open() implements StepWithResult<Desk, String> {
      @Override
      public Reply<Desk, String> apply(Desk desk, Turn<Desk> turn) {
        return turn.reply(desk.with("open"), "3ds");
      }

      @Override
      public Desk undo(Desk desk, String result, Turn<Desk> turn) {
        return desk.with("undone");
      }
    }

    record Close(String answer) implements Command<Desk, Integer> {
      @Override
      public Reply<Desk, Integer> apply(Desk desk, Turn<Desk> turn) {
        return turn.reply(desk.with(answer), answer.length());
      }
    }

    @Exposed
    record Pay(String what) implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) throws Refusal {
        if (!what.equals("thaw") && !desk.log.isEmpty() && desk.log.getLast().equals("freeze")) {
          throw new Refusal("frozen");
        }
        return desk.with(what);
      }
    }

    record Heard() implements Callback<Desk, Void> {
      @Override
      public Desk apply(Desk desk, Outcome<Void> outcome, Turn<Desk> turn) {
        return desk.with(outcome instanceof Outcome.Refused<Void>(String why) ? why : "taken");
      }
    }

    @Exposed
    record Do(String what, String id) implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        switch (what) {
          case "start" -> turn.start(PRIVATE, id, CHALLENGED);
          case "signal" -> turn.signal(PRIVATE, id, "answer", "yes");
          case "ask signal" -> turn.signal(PRIVATE, id, "answer", "yes", new Heard());
          case "wrong type" -> turn.signal(PRIVATE, id, "answer", 1);
          case "wrong name" -> turn.signal(PRIVATE, id, "open", "yes");
          case "cancel" -> turn.cancel(PRIVATE, id);
          case "ask cancel" -> turn.cancel(PRIVATE, id, new Heard());
          default -> turn.send(new Pay(what), id);
        }
        return desk;
      }
    }
  }

  private static App app() {
    return App.named("people")
        .object("desk", new Desk(List.of()))
        .service(Service.of("bank", Bank.class, new Bank()).withKeyLifetime(Duration.ofHours(3)))
        .saga(SALE)
        .saga(PRIVATE);
  }

  private final Sim sim = Sim.of(app());

  private List<String> log(String desk) {
    return sim.state(Desk.class, desk).log();
  }

  private void act(String what, String id) throws Refusal {
    sim.send(new Desk.Do(what, id), "front");
    sim.advance(Duration.ofSeconds(1));
  }

  @Test
  void aSagaThatNeedsNobodyDoesNotWaitAndItsLastStepsNeedNoUndo() {
    SagaRun<Integer> sale = sim.start(SALE, "s", new Sale(false, false, false));
    sim.advance(Duration.ofSeconds(1));

    assertThat(sale.status()).isEqualTo(Status.COMPLETED);
    assertThat(sale.result(Integer.class)).isEqualTo(4);
    assertThat(log("mail")).containsExactly("receipt");
    assertThat(sale.signal("answer", "late")).isFalse();
  }

  @Test
  void aWaitingSagaShowsWhatItPublishedAndUsesTheSignal() {
    SagaRun<Integer> sale = sim.start(SALE, "s", CHALLENGED);
    sim.advance(Duration.ofMinutes(5));
    sim.restart();

    assertThat(sale.published("url", String.class)).contains("https://bank.example/3ds");
    assertThat(sale.published("answer", String.class)).isEmpty();
    assertThat(sale.signal("review", true)).as("a wait that was skipped").isFalse();
    assertThat(sale.signal("answer", "yes")).isTrue();
    assertThat(sale.await()).isEqualTo(Status.COMPLETED);
    assertThat(log("till")).containsExactly("open", "yes");
  }

  @Test
  void oneTimeOutLeadsOnAndTheOtherUndoes() {
    SagaRun<Integer> challenged = sim.start(SALE, "a", CHALLENGED);
    SagaRun<Integer> reviewed = sim.start(SALE, "b", new Sale(true, false, false));
    sim.advance(WAIT.minusSeconds(1));
    assertThat(List.of(challenged.status(), reviewed.status())).containsOnly(Status.RUNNING);

    sim.advance(Duration.ofSeconds(2));
    assertThat(challenged.status()).isEqualTo(Status.COMPLETED);
    assertThat(reviewed.status()).isEqualTo(Status.COMPENSATED);
    assertThat(log("till")).containsExactlyInAnyOrder("open", "open", "none", "undone");
  }

  @Test
  void aSignalAfterItsTimeOutIsRefusedWhileTheSagaGoesOn() {
    SagaRun<Integer> sale = sim.start(SALE, "s", new Sale(false, true, true));
    sim.advance(WAIT.plusSeconds(5));

    assertThat(sale.status()).isEqualTo(Status.RUNNING);
    assertThat(sale.signal("answer", "late")).isFalse();
  }

  @Test
  void aSkippedWaitDoesNotLengthenTheDeadline() {
    SagaRun<Integer> sale = sim.start(SALE, "s", new Sale(false, false, true));
    sim.advance(Duration.ofSeconds(31));

    assertThat(sale.reason()).contains("not decided within 30000 ms");
  }

  @Test
  void aFinalEventThatIsRefusedIsRetriedAndShown() throws Refusal {
    sim.send(new Desk.Pay("freeze"), "mail");
    SagaRun<Integer> sale = sim.start(SALE, "s", new Sale(false, false, false));
    sim.advance(Duration.ofMinutes(1));
    assertThat(sale.stalled().orElseThrow()).contains("frozen");

    sim.send(new Desk.Pay("thaw"), "mail");
    assertThat(sale.await()).isEqualTo(Status.COMPLETED);
    assertThat(log("mail")).containsExactly("freeze", "thaw", "receipt");
  }

  @Test
  void aStepWithoutAnUndoCannotComeEarly() {
    assertThatThrownBy(
            () -> Saga.of("s", Sale.class, p -> p.finish("a", (s, d) -> new Desk.Pay("").to("a"))))
        .hasMessageContaining("after pointOfNoReturn()");
  }

  @Test
  void handlersSignalAndCancelAndHearWhatCameOfIt() throws Refusal {
    act("ask signal", "a");
    act("start", "a");
    act("start", "b");
    act("ask signal", "a");
    act("ask cancel", "a");
    act("ask cancel", "b");

    assertThat(sim.saga(PRIVATE, "a").result(Integer.class)).isEqualTo(3);
    assertThat(sim.saga(PRIVATE, "b").await()).isEqualTo(Status.COMPENSATED);
    assertThat(log("front"))
        .containsExactly(
            "there is no saga private/a",
            "taken",
            "the saga has been decided, and will not be undone",
            "taken");
    assertThat(sim.refusedMessages()).isEmpty();
    assertThatThrownBy(() -> act("wrong type", "a")).hasMessageContaining("must be a String");
    assertThatThrownBy(() -> act("wrong name", "a")).hasMessageContaining("waits for no signal");
  }

  @Test
  void whatIsRefusedWithNoCallbackIsListed() throws Refusal {
    sim.send(new Desk.Pay("freeze"), "ann");
    act("ten euros", "ann");
    act("start", "a");
    act("start", "a");
    act("signal", "missing");
    act("signal", "a");
    act("cancel", "a");
    sim.restart();

    assertThat(sim.refusedMessages())
        .containsExactlyInAnyOrder(
            "desk/ann: pay from desk/front: frozen",
            "private/a: start from desk/front: a saga with that id exists",
            "private/missing: signal answer from desk/front: there is no saga private/missing",
            "private/a: cancel from desk/front: the saga has been decided, and will not be undone");
  }

  /** A cluster to which a test can send any request. */
  private static final class Raw {
    final Cluster cluster = new Cluster(app(), new Layout(1, 1, 1, Settings.DEFAULT), 1, null);

    Raw() {
      cluster.time().runUntil(cluster::healthy, 60_000);
    }

    Response ask(Request request) {
      List<Response> answers = new ArrayList<>();
      cluster.node(0).submit(List.of(request), answers::addAll);
      assertThat(cluster.time().runUntil(() -> !answers.isEmpty(), 2000)).isTrue();
      cluster.time().runFor(500);
      return answers.getFirst();
    }

    void call(String key, String handler, Object message) {
      assertThat(ask(Request.invoke("desk", key, handler, Json.write(message), "")).status())
          .isEqualTo(200);
    }

    JsonNode json(Request request) {
      return Json.tree(ask(request).body());
    }

    JsonNode stalled() {
      return json(new Request.ListStalled(0, "", 10)).path("stalled");
    }
  }

  @Test
  void anOperatorDeliversARefusedEventOnceOrDismissesIt() {
    Raw raw = new Raw();
    raw.call("ann", "pay", new Desk.Pay("freeze"));
    raw.call("front", "do", new Desk.Do("kept", "ann"));
    JsonNode kept = raw.stalled().path(0);
    assertThat(kept.path("body").toString()).isEqualTo("{\"what\":\"kept\"}");

    raw.ask(Request.retry("desk", "ann"));
    assertThat(raw.stalled()).hasSize(1);
    assertThat(raw.stalled().path(0).path("refused")).isEqualTo(kept.path("refused"));

    raw.call("front", "do", new Desk.Do("dropped", "ann"));
    raw.stalled()
        .valueStream()
        .filter(row -> row.path("body").toString().contains("dropped"))
        .forEach(
            row ->
                raw.ask(
                    new Request.Dismiss(
                        new Address("desk", "ann"), row.path("refused").asString())));
    raw.call("ann", "pay", new Desk.Pay("thaw"));
    raw.ask(Request.retry("desk", "ann"));
    raw.ask(Request.retry("desk", "ann"));

    assertThat(raw.stalled()).isEmpty();
    assertThat(raw.json(Request.read("desk", "ann")).at("/state/log").toString())
        .isEqualTo("[\"freeze\",\"thaw\",\"kept\"]");
  }

  @Test
  void onlyHandlersAndOperatorsTouchAnInternalSaga() {
    Raw raw = new Raw();
    raw.call("front", "do", new Desk.Do("start", "a"));

    assertThat(raw.ask(Request.signal("private", "a", "answer", Json.write("x"))).status())
        .isEqualTo(404);
    assertThat(raw.ask(Request.cancel("private", "a")).status()).isEqualTo(404);
    assertThat(raw.json(Request.inspect("private", "a")).path("step").asString())
        .isEqualTo("answer");
    assertThat(
            raw.json(new Request.Cancel(new Address("private", "a"), "", true))
                .path("reason")
                .asString())
        .isEqualTo("it was cancelled");
  }

  @Test
  void aStartThatWaitsIsAnsweredOnceAPersonIsNeeded() {
    Raw raw = new Raw();
    for (int repeat = 0; repeat < 2; repeat++) {
      Response answer = raw.ask(Request.start("sale", "s", Json.write(CHALLENGED), 30_000));

      assertThat(answer.status()).isEqualTo(202);
      assertThat(Json.tree(answer.body()).toString())
          .isEqualTo(
              "{\"status\":\"running\",\"step\":\"answer\",\"awaiting\":\"answer\",\"results\":{\"url\":\"https://bank.example/3ds\"}}");
    }
  }
}
