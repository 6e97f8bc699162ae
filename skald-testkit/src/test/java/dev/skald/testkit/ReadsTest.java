package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Callback;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalRead;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.Outcome;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.api.Work;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Steps that only read. Their service declares no key lifetime. */
class ReadsTest {
  record Seats(int held, int score) {
    record Hold() implements Step<Seats> {
      @Override
      public Seats apply(Seats seats, Turn<Seats> turn) {
        return new Seats(seats.held + 1, seats.score);
      }

      @Override
      public Seats undo(Seats seats, Turn<Seats> turn) {
        return new Seats(seats.held - 1, seats.score);
      }
    }

    @Exposed
    record Ask() implements Event<Seats> {
      @Override
      public Seats apply(Seats seats, Turn<Seats> turn) {
        turn.call(new Fraud.Score(), new Scored());
        return seats;
      }
    }

    record Scored() implements Callback<Seats, Integer> {
      @Override
      public Seats apply(Seats seats, Outcome<Integer> outcome, Turn<Seats> turn) {
        return outcome instanceof Outcome.Done<Integer>(Integer score)
            ? new Seats(seats.held, score)
            : seats;
      }
    }
  }

  record Fraud(Function<Attempt, CompletionStage<Integer>> code) {
    record Score() implements ExternalRead<Fraud, Integer> {
      @Override
      public CompletionStage<Integer> run(Fraud fraud, Attempt attempt) {
        return fraud.code.apply(attempt);
      }
    }

    record Search() implements HttpAction<Fraud, Integer>, ExternalRead<Fraud, Integer> {
      @Override
      public Http.Request request(Fraud fraud, Attempt attempt) {
        return Http.post(SEARCH, attempt.number());
      }

      @Override
      public Integer read(Http.Response answer) {
        if (answer.status() != 200) {
          throw answer.retryLater();
        }
        return answer.json(Integer.class);
      }
    }
  }

  record Bank(Function<Attempt, CompletionStage<Integer>> poll) {
    record Transfer() implements ExternalStep<Bank, Integer> {
      @Override
      public CompletionStage<Integer> run(Bank bank, Attempt attempt) {
        return attempt
            .harmless(attempt.blocking(() -> 1))
            .thenCompose(submitted -> attempt.then(new AwaitSettled()));
      }

      @Override
      public CompletionStage<?> undo(Bank bank, Integer settled, Attempt attempt) {
        return run(bank, attempt);
      }
    }

    record AwaitSettled() implements ExternalRead<Bank, Integer> {
      @Override
      public CompletionStage<Integer> run(Bank bank, Attempt attempt) {
        return bank.poll.apply(attempt);
      }
    }
  }

  /** A later build, in which the same action has an effect. */
  record NextFraud(List<String> effects) {
    record Score() implements ExternalStep<NextFraud, Integer> {
      @Override
      public CompletionStage<Integer> run(NextFraud fraud, Attempt attempt) {
        return attempt.blocking(() -> fraud.effects.add("flag") ? 1 : 0);
      }

      @Override
      public CompletionStage<?> undo(NextFraud fraud, Integer score, Attempt attempt) {
        return attempt.blocking(() -> fraud.effects.add("unflag"));
      }
    }
  }

  private static final URI SEARCH = URI.create("http://fraud.test/search");
  private static final Duration DEADLINE = Duration.ofSeconds(3);
  private static final Saga<Boolean, Integer> STRICT = strict(new Fraud.Score());

  private static final Saga<Boolean, String> LENIENT =
      Saga.of(
          "lenient",
          Boolean.class,
          plan -> {
            plan.deadline(DEADLINE).step("hold", (kept, done) -> new Seats.Hold().to("a"));
            var score =
                plan.read("score", (kept, done) -> new Fraud.Score())
                    .within(Duration.ofMillis(500))
                    .orDefault(50);
            plan.publish("fellBack", score.fellBack());
            plan.awaitSignalOrContinue("pause", Boolean.class, Duration.ofSeconds(5));
            return score.map(String::valueOf);
          });

  private boolean down = true;

  private static Saga<Boolean, Integer> strict(Work<Integer> read) {
    return Saga.of(
        "strict",
        Boolean.class,
        plan -> {
          plan.deadline(DEADLINE).step("hold", (kept, done) -> new Seats.Hold().to("a"));
          var score = plan.step("score", (kept, done) -> read);
          plan.require("kept", (kept, done) -> kept, "it was sent back");
          return score;
        });
  }

  private static App app(Saga<?, ?> saga, Function<Attempt, CompletionStage<Integer>> code) {
    return App.named("shop")
        .object("seats", new Seats(0, 0))
        .saga(saga)
        .service(Service.of("fraud", Fraud.class, new Fraud(code)));
  }

  private CompletionStage<Integer> failWhileDown(Attempt attempt) {
    return attempt.blocking(
        () -> {
          if (down) {
            throw new IOException("Connection reset");
          }
          return 7;
        });
  }

  private CompletionStage<Integer> failOrHang(boolean hangs, Attempt attempt) {
    return hangs ? new CompletableFuture<>() : failWhileDown(attempt);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSagaIsUndoneAtItsDeadlineThoughItsReadHasNoAnswer(boolean hangs) {
    Sim sim = Sim.of(app(STRICT, attempt -> failOrHang(hangs, attempt)));
    SagaRun<Integer> sale = sim.start(STRICT, "s", true);
    sim.advance(DEADLINE.plusMillis(200));

    assertThat(sale.status()).isEqualTo(SagaRun.Status.COMPENSATED);
    assertThat(sim.state(Seats.class, "a").held).isZero();
    sim.settle();
    assertThat(sim.stalled()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, true, COMPLETED", "5, true, COMPLETED", "5, false, COMPENSATED"})
  void aReadThatWasHandedOverToOutlastsItsServicesKeys(
      int lifetime, boolean settles, SagaRun.Status end) {
    Saga<Boolean, Integer> payout =
        Saga.of(
            "payout",
            Boolean.class,
            plan ->
                plan.deadline(Duration.ofDays(1)).step("pay", (in, done) -> new Bank.Transfer()));
    Bank bank =
        new Bank(
            attempt ->
                down || settles
                    ? failWhileDown(attempt)
                    : CompletableFuture.failedStage(new Refusal("it was sent back")));
    Service<Bank> service =
        Service.of("bank", Bank.class, bank)
            .withKeyLifetime(Duration.ofSeconds(lifetime))
            .withAccount("shop");
    Sim sim = Sim.of(App.named("shop").saga(payout).service(service));
    SagaRun<Integer> run = sim.start(payout, "p", true);
    sim.advance(Duration.ofMinutes(1));

    down = false;
    sim.advance(Duration.ofMinutes(5));

    assertThat(run.status()).isEqualTo(end);
    assertThat(sim.stalled()).isEmpty();
  }

  @Test
  void soDoesAReadThatIsRefusedAfterThePointOfNoReturn() {
    Saga<Boolean, Integer> late =
        Saga.of(
            "late",
            Boolean.class,
            plan -> plan.pointOfNoReturn().step("score", (in, done) -> new Fraud.Score()));
    Sim sim =
        Sim.of(
            app(
                late,
                attempt ->
                    down
                        ? CompletableFuture.failedStage(new Refusal("not yet known"))
                        : CompletableFuture.completedStage(7)));
    SagaRun<Integer> run = sim.start(late, "l", true);
    sim.advance(Duration.ofSeconds(10));

    down = false;
    sim.advance(Duration.ofMinutes(5));

    assertThat(run.status()).isEqualTo(SagaRun.Status.COMPLETED);
  }

  @Test
  void itIsRepeatedThroughFailuresAndARestart() {
    Sim sim = Sim.of(app(STRICT, attempt -> failOrHang(attempt.number() == 3, attempt)));
    SagaRun<Integer> sale = sim.start(STRICT, "s", true);
    sim.advance(Duration.ofMillis(500));
    down = false;
    sim.restart();

    assertThat(sale.result(Integer.class)).isEqualTo(7);
  }

  @Test
  void oneThatHasEndedNeedsNoUndo() {
    down = false;
    Sim sim = Sim.of(app(STRICT, this::failWhileDown));
    SagaRun<Integer> sale = sim.start(STRICT, "s", false);

    assertThat(sale.await()).isEqualTo(SagaRun.Status.COMPENSATED);
    assertThat(sim.state(Seats.class, "a").held).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itTakesItsDefaultOnTime(boolean hangs) {
    Sim sim = Sim.of(app(LENIENT, attempt -> failOrHang(hangs, attempt)));
    SagaRun<String> sale = sim.start(LENIENT, "s", true);
    sim.advance(Duration.ofMillis(700));

    assertThat(sale.published("fellBack", Boolean.class)).contains(true);
    assertThat(sale.result(String.class)).isEqualTo("50");
    assertThat(sale.timeline()).contains("score dropped");
    sim.settle();
    assertThat(sim.stalled()).isEmpty();
  }

  @Test
  void anAnswerAfterThatChangesNothing() {
    CompletableFuture<Integer> late = new CompletableFuture<>();
    Sim sim = Sim.of(app(LENIENT, attempt -> late));
    SagaRun<String> sale = sim.start(LENIENT, "s", true);
    sim.advance(Duration.ofMillis(700));
    late.complete(99);

    assertThat(sale.result(String.class)).isEqualTo("50");
  }

  @Test
  void anAnswerInTimeIsTheResult() {
    down = false;
    Sim sim = Sim.of(app(LENIENT, this::failWhileDown));
    SagaRun<String> sale = sim.start(LENIENT, "s", true);
    sim.advance(Duration.ofMillis(700));

    assertThat(sale.published("fellBack", Boolean.class)).contains(false);
    assertThat(sale.result(String.class)).isEqualTo("7");
  }

  @Test
  void aRefusalUndoesTheSagaEvenAfterAFailureAndWithADefault() {
    Sim sim =
        Sim.of(
            app(
                LENIENT,
                attempt ->
                    attempt.number() == 1
                        ? failWhileDown(attempt)
                        : CompletableFuture.failedStage(new Refusal("it is on the list"))));
    SagaRun<String> sale = sim.start(LENIENT, "s", true);
    sale.await();

    assertThat(sale.reason()).isEqualTo("it is on the list");
  }

  @Test
  void itsRequestsHaveNoKeyAndMayDiffer() {
    List<FakeRequest> seen = new ArrayList<>();
    Saga<Boolean, Integer> search = strict(new Fraud.Search());
    Sim sim =
        Sim.of(app(search, this::failWhileDown))
            .serve(
                "fraud.test",
                request ->
                    seen.add(request) && request.json(Integer.class) == 1
                        ? FakeResponse.status(500)
                        : FakeResponse.json(200, 8));

    assertThat(sim.start(search, "s", true).result(Integer.class)).isEqualTo(8);
    assertThat(seen).allMatch(request -> request.header("Idempotency-Key").isEmpty());
  }

  @Test
  void itMayMakeSeveralLookUpsButNotHandOver() {
    down = false;
    Action<Fraud, Integer> next = new Fraud.Search();
    Sim sim =
        Sim.of(
            app(
                STRICT,
                attempt ->
                    failWhileDown(attempt)
                        .thenCombine(failWhileDown(attempt), Integer::sum)
                        .thenCompose(sum -> sum == 14 ? attempt.then(next) : null)));
    SagaRun<Integer> sale = sim.start(STRICT, "s", true);
    sim.advance(Duration.ofSeconds(1));

    assertThat(sale.stalled()).get().asString().contains("can't hand over");
  }

  @Test
  void itIsNeverInDoubtForAHandlerOrAfterThePointOfNoReturn() throws Refusal {
    Saga<Boolean, Integer> late =
        Saga.of(
            "late",
            Boolean.class,
            plan -> plan.pointOfNoReturn().finish("score", (in, done) -> new Fraud.Score()));
    Sim sim = Sim.of(app(late, this::failWhileDown));
    SagaRun<Integer> run = sim.start(late, "s", true);
    sim.send(new Seats.Ask(), "a");
    sim.advance(Duration.ofMinutes(1));
    down = false;
    sim.settle();

    assertThat(run.result(Integer.class)).isEqualTo(7);
    assertThat(sim.state(Seats.class, "a").score).isEqualTo(7);
  }

  @Test
  void aDeployThatGivesItAnEffectDoesNotRunItForThoseSagas() {
    Function<Work<Integer>, Saga<Boolean, Integer>> patient =
        work ->
            Saga.of(
                "patient",
                Boolean.class,
                plan -> plan.deadline(Duration.ofHours(1)).step("score", (in, done) -> work));
    Sim sim = Sim.of(app(patient.apply(new Fraud.Score()), this::failWhileDown));
    SagaRun<Integer> sale = sim.start(patient.apply(new Fraud.Score()), "s", true);
    sim.advance(Duration.ofSeconds(1));
    List<String> effects = new ArrayList<>();
    sim.upgrade(
        App.named("shop")
            .object("seats", new Seats(0, 0))
            .saga(patient.apply(new NextFraud.Score()))
            .service(
                Service.of("fraud", NextFraud.class, new NextFraud(effects))
                    .withAccount("shop")
                    .withKeyLifetime(Duration.ofDays(1))));
    sim.advance(Duration.ofMinutes(1));

    assertThat(sale.stalled()).get().asString().contains("is none in this build");
    sale.cancel();
    assertThat(sale.await()).isEqualTo(SagaRun.Status.COMPENSATED);
    assertThat(effects).isEmpty();
  }

  @Test
  void aDefaultNeedsATimeLimit() {
    assertThatThrownBy(
            () ->
                Saga.of(
                    "sale",
                    Boolean.class,
                    plan -> plan.read("score", (in, done) -> new Fraud.Score()).orDefault(0)))
        .hasMessageContaining("within");
  }
}
