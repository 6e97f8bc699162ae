package dev.skald.testkit;

import static dev.skald.testkit.SagaRun.Status.COMPENSATED;
import static dev.skald.testkit.SagaRun.Status.COMPENSATING;
import static dev.skald.testkit.SagaRun.Status.COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Keyed;
import dev.skald.api.Plan;
import dev.skald.api.Query;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.api.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An undo never finds its object deleted, and waiting for that never leaves a saga stuck. */
class DeletionTest {
  public record Purse(long coins) {
    private static final Keyed<Boolean> MARKS = new Keyed<>("marks", Boolean.class);

    @Exposed
    public record Fill(long coins) implements Event<Purse> {
      @Override
      public Purse apply(Purse purse, Turn<Purse> turn) {
        turn.put(MARKS, "filled", true);
        return new Purse(purse.coins + coins);
      }
    }

    /** Whether it has been filled, and not deleted since. */
    @Exposed
    public record Exists() implements Query<Purse, Boolean> {
      @Override
      public Boolean read(Purse purse, View view) {
        return view.get(MARKS, "filled").isPresent();
      }
    }

    @Exposed
    public record Close() implements Command<Purse, Long> {
      @Override
      public Reply<Purse, Long> apply(Purse purse, Turn<Purse> turn) {
        turn.delete();
        return turn.reply(purse, purse.coins);
      }
    }

    /** Has the purse emptied into "heir" and deleted, by a schedule or else by an event. */
    @Exposed
    public record Bequeath(boolean scheduled) implements Event<Purse> {
      @Override
      public Purse apply(Purse purse, Turn<Purse> turn) {
        if (scheduled) {
          turn.schedule("end", turn.now(), new End());
        } else {
          turn.send(new End(), turn.key());
        }
        return purse;
      }
    }

    public record End() implements Event<Purse> {
      @Override
      public Purse apply(Purse purse, Turn<Purse> turn) {
        turn.send(new Fill(purse.coins), "heir");
        turn.delete();
        return purse;
      }
    }

    /** Its undo has a purse that it leaves empty deleted. */
    public record Add(long coins) implements Step<Purse> {
      @Override
      public Purse apply(Purse purse, Turn<Purse> turn) {
        turn.put(MARKS, "filled", true);
        return new Purse(purse.coins + coins);
      }

      @Override
      public Purse undo(Purse purse, Turn<Purse> turn) {
        turn.send(new DeleteIfEmpty(), turn.key());
        return new Purse(purse.coins - coins);
      }
    }

    public record DeleteIfEmpty() implements Event<Purse> {
      @Override
      public Purse apply(Purse purse, Turn<Purse> turn) {
        if (purse.coins == 0) {
          turn.delete();
        }
        return purse;
      }
    }

    /** Its undo tries to delete, and may hide that it could not. */
    public record Open(boolean catches) implements Step<Purse> {
      @Override
      public Purse apply(Purse purse, Turn<Purse> turn) {
        return new Purse(purse.coins + 1);
      }

      @Override
      public Purse undo(Purse purse, Turn<Purse> turn) {
        try {
          turn.delete();
        } catch (IllegalStateException refused) {
          if (!catches) {
            throw refused;
          }
        }
        return new Purse(0);
      }
    }

    public record Discard() implements Step<Purse> {
      @Override
      public Purse apply(Purse purse, Turn<Purse> turn) {
        turn.delete();
        return purse;
      }

      @Override
      public Purse undo(Purse purse, Turn<Purse> turn) {
        return purse;
      }
    }
  }

  /** Adds each amount to one purse, and then waits to be told to go on. */
  public record Change(String purse, List<Long> amounts) {}

  private static final Saga<Change, Boolean> CHANGE =
      Saga.of("change", Change.class, plan -> addAndWait(plan, Duration.ofHours(1)));

  private static final Saga<Change, Void> RETIRE =
      Saga.of(
          "retire",
          Change.class,
          plan -> {
            addAndWait(plan, Duration.ofHours(1));
            plan.pointOfNoReturn();
            return plan.step("discard", (change, done) -> new Purse.Discard().to(change.purse));
          });

  private static final Saga<Change, Void> RASH =
      Saga.of(
          "rash",
          Change.class,
          plan -> {
            var last = plan.step("discard", (change, done) -> new Purse.Discard().to(change.purse));
            plan.require("never", (change, done) -> false, "it must be undone");
            return last;
          });

  private static final Saga<Change, Boolean> BRIEF =
      Saga.of("brief", Change.class, plan -> addAndWait(plan, Duration.ofSeconds(2)));

  /** Adds nothing to two purses in turn, so that each undo has its purse deleted. */
  public record Tour(String first, String second) {}

  private static final Saga<Tour, Boolean> TOUR =
      Saga.of(
          "tour",
          Tour.class,
          plan -> {
            plan.step("first", (tour, done) -> new Purse.Add(0).to(tour.first));
            plan.step("second", (tour, done) -> new Purse.Add(0).to(tour.second));
            return plan.awaitSignal("go", Boolean.class, Duration.ofHours(1));
          });

  private static final Saga<Boolean, Boolean> OPEN =
      Saga.of(
          "open",
          Boolean.class,
          plan -> {
            plan.step("open", (catches, done) -> new Purse.Open(catches).to("p"));
            return plan.awaitSignal("go", Boolean.class, Duration.ofHours(1));
          });

  private static Result<Boolean> addAndWait(Plan<Change> plan, Duration wait) {
    plan.all(
        "add",
        (change, done) ->
            change.amounts.stream().map(coins -> new Purse.Add(coins).to(change.purse)).toList());
    return plan.awaitSignal("go", Boolean.class, wait);
  }

  private static App app() {
    return App.named("purses")
        .object("purse", new Purse(0))
        .saga(CHANGE)
        .saga(RETIRE)
        .saga(RASH)
        .saga(TOUR)
        .saga(OPEN)
        .saga(BRIEF);
  }

  private final Sim sim = Sim.of(app());

  @BeforeEach
  void fill() throws Refusal {
    sim.send(new Purse.Fill(10), "p");
  }

  @Test
  void aClientIsToldToWaitWhileAStepMayBeUndone() throws Refusal {
    SagaRun<?> payment = start(CHANGE, "a", -3L);
    sim.restart();
    assertThatThrownBy(() -> sim.call(new Purse.Close(), "p")).hasMessageContaining("429");

    payment.cancel();
    assertThat(sim.call(new Purse.Close(), "p")).isEqualTo(10);
    assertDeleted();
  }

  @Test
  void aCompletedSagaHoldsNothing() throws Refusal {
    start(CHANGE, "a", -3L).signal("go", true);

    assertThat(sim.call(new Purse.Close(), "p")).isEqualTo(7);
    assertDeleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEventOrAScheduleWaitsForTheUndo(boolean scheduled) throws Refusal {
    SagaRun<?> payment = start(CHANGE, "a", -3L);
    sim.send(new Purse.Bequeath(scheduled), "p");
    sim.advance(Duration.ofMinutes(1));

    payment.cancel();
    sim.advance(Duration.ofMinutes(1));

    assertThat(sim.state(Purse.class, "heir").coins).isEqualTo(10);
    assertDeleted();
  }

  @Test
  void aStepThatMayBeUndoneCannotDelete() throws Refusal {
    SagaRun<?> rash = start(RASH, "a");

    assertThat(rash.await()).isEqualTo(COMPENSATED);
    assertThat(sim.state(Purse.class, "p").coins).isEqualTo(10);
    assertThat(rash.reason()).contains("pointOfNoReturn");
  }

  @Test
  void sagasPastTheirPointOfNoReturnDoNotWaitForEachOther() throws Refusal {
    List<SagaRun<?>> both = List.of(start(RETIRE, "a", 1L), start(RETIRE, "b", 1L));

    both.forEach(run -> run.signal("go", true));

    both.forEach(run -> assertThat(run.await()).isEqualTo(COMPLETED));
    assertDeleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUndoThatDeletesChangesNothingAndIsListedWithItsMend(boolean catches) {
    SagaRun<?> run = sim.start(OPEN, "a", catches);
    sim.advance(Duration.ofSeconds(1));

    run.cancel();
    sim.advance(Duration.ofMinutes(1));

    assertThat(run.status()).isEqualTo(COMPENSATING);
    assertThat(sim.state(Purse.class, "p").coins).isEqualTo(11);
    assertThat(sim.stalled())
        .singleElement()
        .asString()
        .contains("An undo may not delete", "send its object an event");
  }

  @Test
  void anUndosDeletionWaitsForAnotherSagaAndThenDecidesAfresh() throws Refusal {
    SagaRun<?> credit = start(CHANGE, "a", 5L);
    SagaRun<?> debit = start(CHANGE, "b", -10L);
    credit.cancel();
    assertThat(credit.await()).isEqualTo(COMPENSATED);
    sim.advance(Duration.ofMinutes(1));
    sim.restart();

    debit.cancel();

    assertThat(debit.await()).isEqualTo(COMPENSATED);
    assertKept(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"5,-15,5", "-10,5", "-10,-10", "0,0"})
  void everyStepIsReversedThoughThePurseIsEmptyOnTheWay(String amounts) throws Refusal {
    SagaRun<?> run =
        start(CHANGE, "a", Stream.of(amounts.split(",")).map(Long::valueOf).toArray(Long[]::new));

    run.cancel();

    assertThat(run.await()).isEqualTo(COMPENSATED);
    assertKept(10);
  }

  @ParameterizedTest
  @CsvSource({"1,1", "1,900", "40,1"})
  void aPurseGoesAwayOnceItsLastStepIsUndone(int sagas, int steps) throws Refusal {
    sim.send(new Purse.Fill(-10), "p");
    List<SagaRun<?>> runs = new ArrayList<>();
    for (int i = 0; i < sagas; i++) {
      runs.add(start(CHANGE, "s" + i, Collections.nCopies(steps, 1L).toArray(Long[]::new)));
    }

    runs.forEach(SagaRun::cancel);
    sim.advance(Duration.ofSeconds(15));

    runs.forEach(run -> assertThat(run.status()).isEqualTo(COMPENSATED));
    assertDeleted();
    assertThat(sim.stalled()).isEmpty();
  }

  @Test
  void aPurseThatACompletedSagaHasWrittenStays() throws Refusal {
    sim.send(new Purse.Fill(-10), "p");
    SagaRun<?> run = start(CHANGE, "a", 1L, 1L);
    start(CHANGE, "b", 1L).signal("go", true);

    run.cancel();

    assertThat(run.await()).isEqualTo(COMPENSATED);
    assertKept(1);
  }

  @Test
  void sagasThatEmptyTwoPursesInOppositeOrdersBothEndAndDeleteBoth() {
    Sim.explore(
        20,
        DeletionTest::app,
        faulty -> {
          faulty.send(new Purse.Fill(0), "p");
          faulty.send(new Purse.Fill(0), "q");
          List<SagaRun<?>> both =
              List.of(
                  faulty.start(TOUR, "a", new Tour("p", "q")),
                  faulty.start(TOUR, "b", new Tour("q", "p")));
          faulty.advance(Duration.ofSeconds(10));

          both.forEach(SagaRun::cancel);

          both.forEach(run -> assertThat(run.await()).isEqualTo(COMPENSATED));
          faulty.advance(Duration.ofMinutes(1));
          assertThat(faulty.call(new Purse.Exists(), "p")).isFalse();
          assertThat(faulty.call(new Purse.Exists(), "q")).isFalse();
        });
  }

  @Test
  void noCoinIsLeftInAClosedPurseWhateverFails() {
    Sim.explore(
        40,
        DeletionTest::app,
        faulty -> {
          faulty.send(new Purse.Fill(10), "p");
          List<SagaRun<?>> payments = new ArrayList<>();
          for (int i = 0; i < 3; i++) {
            payments.add(faulty.start(BRIEF, "s" + i, new Change("p", List.of(-2L))));
          }
          assertThat(faulty.call(new Purse.Close(), "p")).isEqualTo(10);
          payments.forEach(run -> assertThat(run.await()).isEqualTo(COMPENSATED));
          assertThat(faulty.state(Purse.class, "p").coins).isZero();
        });
  }

  private SagaRun<?> start(Saga<Change, ?> saga, String id, Long... amounts) {
    SagaRun<?> run = sim.start(saga, id, new Change("p", List.of(amounts)));
    sim.advance(Duration.ofSeconds(1));
    return run;
  }

  private void assertDeleted() throws Refusal {
    assertThat(sim.state(Purse.class, "p").coins).isZero();
    assertThat(sim.call(new Purse.Exists(), "p")).isFalse();
  }

  private void assertKept(long coins) throws Refusal {
    sim.advance(Duration.ofMinutes(1));
    assertThat(sim.state(Purse.class, "p").coins).isEqualTo(coins);
    assertThat(sim.call(new Purse.Exists(), "p")).isTrue();
    assertThat(sim.stalled()).isEmpty();
  }
}
