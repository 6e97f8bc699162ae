package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Callback;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Outcome;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.testkit.SagaRun.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A saga that meets another build goes on as it was meant to, or waits, or bars the upgrade. */
@SuppressWarnings("SameNameButDifferent") // Builds of one application share their names.
class SagasAcrossBuildsTest {
  private static final Duration DAY = Duration.ofDays(1);
  private static final int SAGAS = 12;

  record Euros(long amount) {}

  record Cents(long amount) {}

  private static <T> Saga<String, T> deal(int version, Class<T> price, Duration wait) {
    return Saga.of("deal", version, String.class, plan -> plan.awaitSignal("price", price, wait));
  }

  private static final Saga<String, Euros> IN_EUROS = deal(1, Euros.class, DAY);
  private static final Saga<String, Cents> IN_CENTS = deal(2, Cents.class, DAY);
  private static final Saga<String, Euros> STILL_IN_EUROS = deal(3, Euros.class, DAY);

  /** Notes how each of its messages to a saga fared. */
  record Desk(List<String> heard) {
    @Exposed
    record Price(String deal, int version) implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        switch (version) {
          case 1 -> turn.signal(IN_EUROS, deal, "price", new Euros(25), new Taken());
          case 2 -> turn.signal(IN_CENTS, deal, "price", new Cents(2500), new Taken());
          default -> turn.signal(STILL_IN_EUROS, deal, "price", new Euros(25), new Taken());
        }
        return desk;
      }
    }

    @Exposed
    record Cancel(String deal) implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        turn.cancel(IN_EUROS, deal, new Taken());
        return desk;
      }
    }

    @Exposed
    record Open(String deal) implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        turn.start(IN_CENTS, deal, "", new Closed());
        return desk;
      }
    }

    record Taken() implements Callback<Desk, Void> {
      @Override
      public Desk apply(Desk desk, Outcome<Void> outcome, Turn<Desk> turn) {
        String what = outcome instanceof Outcome.Done ? "done" : "refused";
        return new Desk(Stream.concat(desk.heard.stream(), Stream.of(what)).toList());
      }
    }

    record Closed() implements Callback<Desk, Cents> {
      @Override
      public Desk apply(Desk desk, Outcome<Cents> outcome, Turn<Desk> turn) {
        return desk;
      }
    }
  }

  private static App withPlans(Saga<?, ?>... plans) {
    App app = App.named("deals").object("desk", new Desk(List.of()));
    for (Saga<?, ?> plan : plans) {
      app = app.saga(plan);
    }
    return app;
  }

  private static List<String> heard(Sim sim, String desk) {
    return sim.state(Desk.class, desk).heard();
  }

  /** Signals each deal from a desk whose node has that version, and gives those desks. */
  private static List<String> priceAll(Sim sim, int version) throws Refusal {
    List<String> desks = new ArrayList<>();
    for (int deal = 0; deal < SAGAS; deal++) {
      for (int desk = 0; desk < 8; desk++) {
        try {
          sim.send(new Desk.Price("d" + deal, version), deal + "-" + desk);
          desks.add(deal + "-" + desk);
          break;
        } catch (AssertionError oldNode) {
          assertThat(oldNode).hasMessageContaining("has no saga deal of version " + version);
        }
      }
    }
    return desks;
  }

  @Test
  void aSignalOfAnotherTypeIsNeverTakenDuringARoll() {
    List<String> sent = new ArrayList<>();
    Sim.explore(
        6,
        () -> withPlans(IN_EUROS),
        sim -> {
          List<SagaRun<Euros>> deals =
              IntStream.range(0, SAGAS).mapToObj(i -> sim.start(IN_EUROS, "d" + i, "")).toList();
          Deployment deployment = sim.deploy(withPlans(IN_EUROS, IN_CENTS));
          deployment.nextNode();
          sim.advance(Duration.ofSeconds(10));
          List<String> desks = priceAll(sim, 2);
          sent.addAll(desks);
          deployment.finish();
          sim.advance(Duration.ofMinutes(5));

          assertThat(deals).allMatch(deal -> deal.status() == Status.RUNNING);
          for (String desk : desks) {
            assertThat(heard(sim, desk)).containsExactly("refused");
          }
        });
    assertThat(sent).hasSizeGreaterThan(SAGAS);
  }

  @Test
  void aSignalOfTheSameTypeDoesNotWaitForTheEndOfARoll() {
    Sim.explore(
        3,
        () -> withPlans(IN_EUROS),
        sim -> {
          IntStream.range(0, SAGAS).forEach(i -> sim.start(IN_EUROS, "d" + i, ""));
          sim.deploy(withPlans(IN_EUROS, STILL_IN_EUROS)).nextNode();
          sim.advance(Duration.ofSeconds(10));
          List<String> desks = priceAll(sim, 3);
          sim.advance(Duration.ofMinutes(5));

          for (String desk : desks) {
            assertThat(heard(sim, desk)).containsExactly("done");
          }
        });
  }

  @Test
  void aSignalThatNamesAPlanWhichIsBeingRetiredIsTaken() {
    Sim.explore(
        3,
        () -> withPlans(IN_EUROS, STILL_IN_EUROS),
        sim -> {
          IntStream.range(0, SAGAS).forEach(i -> sim.start(STILL_IN_EUROS, "d" + i, ""));
          Deployment deployment = sim.deploy(withPlans(STILL_IN_EUROS));
          deployment.nextNode();
          sim.advance(Duration.ofSeconds(10));
          List<String> desks = priceAll(sim, 1);
          deployment.finish();
          sim.advance(Duration.ofMinutes(5));

          for (String desk : desks) {
            assertThat(heard(sim, desk)).containsExactly("done");
          }
        });
  }

  @Test
  void aSignalThatNoBuildCanJudgeDoesNotKeepItsSagaFromTimingOut() {
    // Short, because no time can be skipped while the signals lie in an inbox.
    Duration wait = Duration.ofMinutes(10);
    Saga<String, Euros> inEuros = deal(1, Euros.class, wait);
    List<String> waited = new ArrayList<>();
    int[] seeds = {0};
    Sim.explore(
        30,
        () -> withPlans(inEuros),
        sim -> {
          // Only some seeds leave a signal waiting. It plays three, and more until one has.
          if (++seeds[0] > 3 && !waited.isEmpty()) {
            return;
          }
          IntStream.range(0, SAGAS).forEach(i -> sim.start(inEuros, "d" + i, ""));
          sim.deploy(withPlans(inEuros, deal(2, Cents.class, wait))).nextNode();
          sim.advance(Duration.ofSeconds(10));
          List<String> desks = priceAll(sim, 2);
          sim.forceDeploy(withPlans(inEuros)).finish(); // An upgrade would wait for the signals.
          sim.advance(wait.minusMinutes(2));
          desks.stream().filter(desk -> heard(sim, desk).isEmpty()).forEach(waited::add);
          sim.advance(Duration.ofHours(1));

          assertThat(sim.stalled()).isEmpty();
          for (String desk : desks) {
            assertThat(heard(sim, desk)).containsExactly("refused");
          }
        });
    assertThat(waited).isNotEmpty();
  }

  /** Leaves a deal of version 3 with a build that lacks it, and has a desk signal it. */
  private static SagaRun<Euros> signalWithoutItsPlan(Sim sim) throws Refusal {
    SagaRun<Euros> deal = sim.start(STILL_IN_EUROS, "d", "");
    sim.forceDeploy(withPlans(IN_EUROS)).finish();
    sim.send(new Desk.Price("d", 1), "ann");
    return deal;
  }

  @Test
  void aSignalWaitsForABuildWithThePlanAndNeitherATimeOutNorACancelPassesIt() throws Refusal {
    Sim sim = Sim.of(withPlans(IN_EUROS, STILL_IN_EUROS));
    SagaRun<Euros> deal = signalWithoutItsPlan(sim);
    sim.send(new Desk.Cancel("d"), "ann");
    sim.advance(DAY.plusHours(1));
    assertThat(heard(sim, "ann")).isEmpty();
    assertThat(sim.stalled()).singleElement().asString().contains("lacks version 3");

    sim.upgrade(withPlans(IN_EUROS, STILL_IN_EUROS));
    sim.settle();

    assertThat(deal.result(Euros.class)).isEqualTo(new Euros(25));
    assertThat(heard(sim, "ann")).containsExactly("done", "refused");
    assertThat(sim.stalled()).isEmpty();
  }

  @Test
  void aSignalThatWaitsIsRefusedIfAnOperatorCancelsItsSaga() throws Refusal {
    Sim sim = Sim.of(withPlans(IN_EUROS, STILL_IN_EUROS));
    SagaRun<Euros> deal = signalWithoutItsPlan(sim);
    sim.advance(Duration.ofMinutes(1));

    assertThat(deal.cancel()).isTrue();
    sim.settle();

    assertThat(deal.status()).isEqualTo(Status.COMPENSATED);
    assertThat(heard(sim, "ann")).containsExactly("refused");
    assertThat(sim.stalled()).isEmpty();
  }

  @Test
  void aCallbackIsNotGivenToAnEarlierPlan() throws Refusal {
    Sim sim = Sim.of(withPlans(IN_EUROS, IN_CENTS));
    Deployment back = sim.deploy(withPlans(IN_EUROS));

    assertThatThrownBy(() -> sim.send(new Desk.Open("d"), "ann"))
        .hasMessageContaining("plan 2 of deal");
    back.finish();
  }

  static final class Cards {
    record Charge() implements ExternalStep<Cards, String> {
      @Override
      public CompletionStage<String> run(Cards cards, Attempt attempt) {
        return CompletableFuture.completedFuture(attempt.idempotencyKey());
      }

      @Override
      public CompletionStage<?> undo(Cards cards, String charge, Attempt attempt) {
        return CompletableFuture.completedFuture(attempt.idempotencyKey());
      }
    }
  }

  /** The same service in a build that has lost its action. */
  static final class NoCards {}

  private static final Saga<String, Euros> PAID =
      Saga.of(
          "paid",
          String.class,
          plan -> {
            plan.step("charge", (input, done) -> new Cards.Charge());
            return plan.awaitSignal("price", Euros.class, DAY);
          });

  @Test
  void aBuildThatCouldNotRefundARunningSagaIsRefused() {
    Sim sim =
        Sim.of(
            withPlans(PAID)
                .service(
                    Service.of("cards", Cards.class, new Cards())
                        .withKeyLifetime(Duration.ofHours(3))));
    sim.start(PAID, "p", "");
    sim.advance(Duration.ofSeconds(1));

    assertThatThrownBy(
            () ->
                sim.upgrade(
                    withPlans(PAID)
                        .service(
                            Service.of("cards", NoCards.class, new NoCards())
                                .withKeyLifetime(Duration.ofHours(3)))))
        .hasMessageContaining("action cards.charge");
  }

  /** A shop whose step takes a seat, and whose final step issues a ticket. */
  static final class Before {
    record Seat(int tickets) {
      record Hold() implements Step<Seat> {
        @Override
        public Seat apply(Seat seat, Turn<Seat> turn) {
          return seat;
        }

        @Override
        public Seat undo(Seat seat, Turn<Seat> turn) {
          return seat;
        }
      }

      record Issue() implements Event<Seat> {
        @Override
        public Seat apply(Seat seat, Turn<Seat> turn) {
          return new Seat(seat.tickets + 1);
        }
      }
    }

    static final Saga<String, Void> SALE =
        Saga.of(
            "sale",
            String.class,
            plan -> {
              plan.awaitSignal("go", Boolean.class, DAY);
              plan.pointOfNoReturn();
              return plan.finish("issue", (seat, done) -> new Seat.Issue().to(seat));
            });

    static final Saga<String, Boolean> OPTION =
        Saga.of(
            "option",
            String.class,
            plan -> {
              plan.step("hold", (seat, done) -> new Seat.Hold().to(seat));
              return plan.awaitSignal("go", Boolean.class, DAY);
            });

    static App app() {
      return App.named("seats").object("seat", new Seat(0)).saga(SALE).saga(OPTION);
    }
  }

  /** Its final step has another name, and what was a step is an event. */
  static final class After {
    record Seat(int tickets) {
      record Hold() implements Event<Seat> {
        @Override
        public Seat apply(Seat seat, Turn<Seat> turn) {
          return seat;
        }
      }

      record Print() implements Event<Seat> {
        @Override
        public Seat apply(Seat seat, Turn<Seat> turn) {
          return new Seat(seat.tickets + 1);
        }
      }
    }

    static final Saga<String, Void> SALE =
        Saga.of(
            "sale",
            String.class,
            plan -> {
              plan.awaitSignal("go", Boolean.class, DAY);
              plan.pointOfNoReturn();
              return plan.finish("issue", (seat, done) -> new Seat.Print().to(seat));
            });

    static App app() {
      return App.named("seats").object("seat", new Seat(0)).saga(SALE).saga(Before.OPTION);
    }
  }

  @Test
  void noStepIsSentDuringARollThatTheNextBuildCouldNotTake() {
    Sim.explore(
        6,
        Before::app,
        sim -> {
          List<SagaRun<Void>> sales =
              IntStream.range(0, SAGAS)
                  .mapToObj(i -> sim.start(Before.SALE, "s" + i, "seat" + i))
                  .toList();
          Deployment deployment = sim.deploy(After.app());
          deployment.nextNode();
          sim.advance(Duration.ofSeconds(10));
          sales.forEach(sale -> sale.signal("go", true));
          deployment.finish();
          sim.advance(Duration.ofMinutes(5));

          assertThat(sim.stalled()).isEmpty();
          for (int i = 0; i < SAGAS; i++) {
            assertThat(sales.get(i).await()).isEqualTo(Status.COMPLETED);
            assertThat(sim.state(After.Seat.class, "seat" + i).tickets()).isEqualTo(1);
          }
        });
  }

  @Test
  void aBuildThatCouldNotUndoAnAppliedStepIsRefused() {
    Sim sim = Sim.of(Before.app());
    sim.start(Before.OPTION, "o", "seat");
    sim.advance(Duration.ofSeconds(1));

    assertThatThrownBy(() -> sim.upgrade(After.app())).hasMessageContaining("undo of seat.hold");
  }

  /** It waits for a check only if its input says so, and then for a price. */
  private static Saga<Boolean, Euros> checked(Duration timeout) {
    return Saga.of(
        "checked",
        Boolean.class,
        plan -> {
          plan.deadline(DAY);
          plan.awaitSignal("go", Boolean.class, Duration.ofHours(1));
          plan.awaitSignalOrContinue("check", (risky, done) -> risky, Boolean.class, timeout);
          return plan.awaitSignal("price", Euros.class, DAY);
        });
  }

  private static SagaRun<Euros> lengthenWait(Sim sim, Saga<Boolean, Euros> plan, boolean risky) {
    SagaRun<Euros> run = sim.start(plan, "c", risky);
    sim.upgrade(withPlans(checked(Duration.ofDays(7))));
    run.signal("go", true);
    return run;
  }

  @Test
  void skippingAWaitThatABuildHasLengthenedTakesNoTimeFromTheRest() {
    Saga<Boolean, Euros> plan = checked(Duration.ofHours(1));
    Sim sim = Sim.of(withPlans(plan));
    SagaRun<Euros> run = lengthenWait(sim, plan, false);
    sim.advance(Duration.ofHours(23));
    run.signal("price", new Euros(1));

    assertThat(run.await()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aWaitThatABuildHasLengthenedEndsBeforeTheDeadline() {
    Saga<Boolean, Euros> plan = checked(Duration.ofHours(1));
    Sim sim = Sim.of(withPlans(plan));
    SagaRun<Euros> run = lengthenWait(sim, plan, true);
    sim.advance(Duration.ofDays(7).plusHours(23));
    run.signal("price", new Euros(1));

    assertThat(run.await()).isEqualTo(Status.COMPLETED);
  }
}
