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
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testsupport.OpenBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

    /** Its undo deletes a purse that it leaves empty. */
    public record Add(long coins) implements Step<Purse> {
      @Override
      public Purse apply(Purse purse, Turn<Purse> turn) {
        return new Purse(purse.coins + coins);
      }

      @Override
      public Purse undo(Purse purse, Turn<Purse> turn) {
        if (purse.coins == coins) {
          turn.delete();
        }
        return new Purse(purse.coins - coins);
      }
    }

    /** The same, but the deletion is all that its undo then does. */
    public record Bonus() implements Step<Purse> {
      @Override
      public Purse apply(Purse purse, Turn<Purse> turn) {
        return new Purse(purse.coins + 5);
      }

      @Override
      public Purse undo(Purse purse, Turn<Purse> turn) {
        if (purse.coins == 5) {
          turn.delete();
          return purse;
        }
        return new Purse(purse.coins - 5);
      }
    }

    /** Takes 10. Its undo deletes in place of leaving nothing, and may send an event. */
    public record Charge(boolean tells) implements Step<Purse> {
      @Override
      public Purse apply(Purse purse, Turn<Purse> turn) {
        return new Purse(purse.coins - 10);
      }

      @Override
      public Purse undo(Purse purse, Turn<Purse> turn) {
        if (tells) {
          turn.send(new Fill(1), "undos");
        }
        if (purse.coins == -10) {
          turn.delete();
          return purse;
        }
        return new Purse(purse.coins + 10);
      }
    }

    /** Its undo only ever deletes. */
    public record Open() implements Step<Purse> {
      @Override
      public Purse apply(Purse purse, Turn<Purse> turn) {
        return new Fill(1).apply(purse, turn);
      }

      @Override
      public Purse undo(Purse purse, Turn<Purse> turn) {
        turn.delete();
        return purse;
      }
    }

    /** Its undo always deletes if the step opened the purse, and otherwise never. */
    public record Use(boolean opens) implements Step<Purse> {
      @Override
      public Purse apply(Purse purse, Turn<Purse> turn) {
        turn.put(MARKS, "filled", true);
        return new Purse(purse.coins + 1);
      }

      @Override
      public Purse undo(Purse purse, Turn<Purse> turn) {
        turn.send(new Fill(1), "undos");
        if (opens) {
          turn.delete();
        }
        return new Purse(purse.coins - 1);
      }
    }

    /** Its undo insists on what the step left. */
    public record Recount(long before, long after, boolean deletes) implements Step<Purse> {
      @Override
      public Purse apply(Purse purse, Turn<Purse> turn) {
        return new Purse(after);
      }

      @Override
      public Purse undo(Purse purse, Turn<Purse> turn) {
        if (purse.coins != after) {
          throw new IllegalStateException("a later step stands");
        }
        if (deletes) {
          turn.delete();
        }
        return new Purse(before);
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

  /** Adds nothing to two purses in turn, so that each undo would delete its purse. */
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

  public record Uses(List<String> joins, List<String> opens) {}

  private static final Saga<Uses, Boolean> USE =
      Saga.of(
          "use",
          Uses.class,
          plan -> {
            plan.all(
                "join", (uses, done) -> uses.joins.stream().map(new Purse.Use(false)::to).toList());
            plan.all(
                "open", (uses, done) -> uses.opens.stream().map(new Purse.Use(true)::to).toList());
            return plan.awaitSignal("go", Boolean.class, Duration.ofHours(1));
          });

  /** The later undo deletes. The input says whether the earlier one does. */
  private static final Saga<Boolean, Boolean> RECOUNT =
      Saga.of(
          "recount",
          Boolean.class,
          plan -> {
            plan.step("empty", (deletes, done) -> new Purse.Recount(10, 0, deletes).to("p"));
            plan.step("add", (deletes, done) -> new Purse.Add(5).to("p"));
            return plan.awaitSignal("go", Boolean.class, Duration.ofHours(1));
          });

  /** The later undo always deletes, and the earlier one can only run after it. */
  private static final Saga<Tour, Boolean> REOPEN =
      Saga.of(
          "reopen",
          Tour.class,
          plan -> {
            plan.step("empty", (tour, done) -> new Purse.Recount(10, 0, false).to(tour.first));
            plan.step("open", (tour, done) -> new Purse.Use(true).to(tour.second));
            return plan.awaitSignal("go", Boolean.class, Duration.ofHours(1));
          });

  private static final Saga<Long, Boolean> BUY =
      Saga.of(
          "buy",
          Long.class,
          plan -> {
            plan.step("pay", (price, done) -> new Purse.Add(-price).to("p"));
            plan.step("bonus", (price, done) -> new Purse.Bonus().to("p"));
            return plan.awaitSignal("go", Boolean.class, Duration.ofHours(1));
          });

  /** The undo in the middle waits for other sagas' steps on "q". */
  private static final Saga<Boolean, Boolean> BUY_AND_OPEN =
      Saga.of(
          "buy-and-open",
          Boolean.class,
          plan -> {
            plan.step("pay", (in, done) -> new Purse.Add(0).to("p"));
            plan.step("open", (in, done) -> new Purse.Use(true).to("q"));
            plan.step("bonus", (in, done) -> new Purse.Bonus().to("p"));
            return plan.awaitSignal("go", Boolean.class, Duration.ofHours(1));
          });

  private static final Saga<Boolean, Boolean> CHARGE_TWICE =
      Saga.of(
          "charge-twice",
          Boolean.class,
          plan -> {
            plan.step("first", (tells, done) -> new Purse.Charge(tells).to("p"));
            plan.step("second", (tells, done) -> new Purse.Charge(tells).to("p"));
            return plan.awaitSignal("go", Boolean.class, Duration.ofHours(1));
          });

  private static final Saga<String, Boolean> OPEN_TWICE =
      Saga.of(
          "open-twice",
          String.class,
          plan -> {
            plan.step("first", (purse, done) -> new Purse.Open().to(purse));
            plan.step("second", (purse, done) -> new Purse.Open().to(purse));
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
        .saga(USE)
        .saga(RECOUNT)
        .saga(REOPEN)
        .saga(BUY)
        .saga(BUY_AND_OPEN)
        .saga(CHARGE_TWICE)
        .saga(OPEN_TWICE)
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

  @Test
  void anUndoThatWouldDeleteWaitsForAnotherSagaAndThenDecidesAfresh() throws Refusal {
    SagaRun<?> credit = start(CHANGE, "a", 5L);
    SagaRun<?> debit = start(CHANGE, "b", -10L);
    credit.cancel();
    sim.advance(Duration.ofMinutes(1));
    assertThat(credit.status()).isEqualTo(COMPENSATING);

    debit.cancel();

    assertThat(credit.await()).isEqualTo(COMPENSATED);
    assertThat(sim.state(Purse.class, "p").coins).isEqualTo(10);
    assertThat(sim.call(new Purse.Exists(), "p")).isTrue();
  }

  @Test
  void ofUndosThatWouldAllDeleteTheLastDoes() throws Refusal {
    sim.send(new Purse.Fill(-10), "p");
    List<SagaRun<?>> both = List.of(start(CHANGE, "a", 0L, 0L), start(CHANGE, "b", 0L));

    both.forEach(SagaRun::cancel);

    both.forEach(run -> assertThat(run.await()).isEqualTo(COMPENSATED));
    assertDeleted();
  }

  @Test
  void anUndoDeletesThoughASagaThatHoldsItsObjectWaitsToDeleteAnother() throws Refusal {
    SagaRun<?> a = use("a", List.of(), List.of("p"));
    SagaRun<?> b = use("b", List.of("p"), List.of("q"));
    SagaRun<?> c = use("c", List.of("q"), List.of());

    for (SagaRun<?> run : List.of(b, a, c)) {
      run.cancel();
      sim.advance(Duration.ofSeconds(1));
    }

    List.of(a, b, c).forEach(run -> assertThat(run.await()).isEqualTo(COMPENSATED));
    assertDeleted();
    assertUndos(4);
  }

  @Test
  void thatSagaKeepsItsOrderAndTheDeletionWaitsForIt() throws Refusal {
    SagaRun<?> a = use("a", List.of(), List.of("p"));
    SagaRun<?> b = use("b", List.of("p"), List.of("q"));
    SagaRun<?> c = use("c", List.of("q"), List.of());
    b.cancel();
    sim.advance(Duration.ofSeconds(1));
    a.cancel();
    assertUndos(0);
    sim.restart();

    c.cancel();

    assertThat(a.await()).isEqualTo(COMPENSATED);
    assertDeleted();
  }

  @Test
  void undosThatWouldAllDeleteDoNotTakeTurns() throws Refusal {
    List<SagaRun<?>> runs = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      runs.add(use("s" + i, List.of(), List.of("p")));
    }

    runs.forEach(SagaRun::cancel);
    sim.advance(Duration.ofSeconds(15));

    assertUndos(40);
    assertDeleted();
    assertThat(sim.stalled()).singleElement().asString().contains("purse/p: reconcile-deletion");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 900})
  void anObjectThatEarlierStepsHoldStaysAndIsListed(int earlier) throws Refusal {
    SagaRun<?> run = use("a", Collections.nCopies(earlier, "p"), List.of("p"));

    run.cancel();

    assertThat(run.await()).isEqualTo(COMPENSATED);
    assertThat(sim.state(Purse.class, "p").coins).isEqualTo(10);
    assertThat(sim.refusedMessages()).singleElement().asString().contains("purse/p", "use/a");
  }

  @Test
  void aClientThatDeletesAListedObjectLeavesItListed() throws Refusal {
    startAndCancel(USE, new Uses(List.of("p"), List.of("p")));

    sim.call(new Purse.Close(), "p");
    sim.advance(Duration.ofMinutes(1));

    assertThat(sim.stalled()).singleElement().asString().contains("purse/p: reconcile-deletion");
  }

  @Test
  void evenANewObjectKeepsWhatTheirUndosPutThere() {
    SagaRun<?> run = sim.start(REOPEN, "a", new Tour("new", "new"));
    sim.advance(Duration.ofSeconds(1));

    run.cancel();

    assertThat(run.await()).isEqualTo(COMPENSATED);
    assertThat(sim.state(Purse.class, "new").coins).isEqualTo(10);
    assertThat(sim.refusedMessages()).hasSize(1);
  }

  @Test
  void anUndoThatDoesNothingButDeleteRunsAgainAfterTheEarlierOnes() throws Refusal {
    SagaRun<?> run = sim.start(BUY, "a", 10L);
    sim.advance(Duration.ofSeconds(1));

    run.cancel();

    assertThat(run.await()).isEqualTo(COMPENSATED);
    assertThat(sim.state(Purse.class, "p").coins).isEqualTo(10);
    assertThat(sim.call(new Purse.Exists(), "p")).isTrue();
  }

  @Test
  void aLastUndoThatSeesAnUnreversedStepLeavesItsObjectListed() {
    startAndCancel(CHARGE_TWICE, false);

    assertThat(sim.stalled()).singleElement().asString().contains("purse/p: reconcile-deletion");
    long coins = sim.state(Purse.class, "p").coins;
    OpenBug.expect(
        "Undos that only ask to delete reverse nothing",
        () -> assertThat(coins).isEqualTo(10),
        () -> assertThat(coins).isZero());
  }

  @ParameterizedTest
  @ValueSource(strings = {"p", "new"})
  void theLastUndoDeletesWhoeverMadeItsObject(String purse) throws Refusal {
    startAndCancel(OPEN_TWICE, purse);

    assertThat(sim.state(Purse.class, purse).coins).isZero();
    assertThat(sim.call(new Purse.Exists(), purse)).isFalse();
  }

  @Test
  void anObjectStaysListedUntilItsUndoHasRunAgain() {
    Cluster cluster = new Cluster(app(), new Layout(3, 1, 1, Settings.DEFAULT), 1, null);
    assertThat(cluster.time().runUntil(cluster::healthy, 60_000)).isTrue();
    Function<Request, Response> ask =
        request -> {
          cluster.time().runFor(40_000);
          return cluster.ask(cluster.node(0), request);
        };
    Request dismissal = new Request.Dismiss(new Address("purse", "p"), "reconcile-deletion");
    assertThat(
            ask.apply(Request.start("buy-and-open", "a", Json.write(true), 0)).code().succeeded())
        .isTrue();
    assertThat(
            ask.apply(Request.start("use", "b", Json.write(new Uses(List.of("q"), List.of())), 0))
                .code()
                .succeeded())
        .isTrue();
    assertThat(ask.apply(Request.cancel("buy-and-open", "a")).code().succeeded()).isTrue();

    assertThat(ask.apply(dismissal).code()).isEqualTo(ResultCode.CONFLICT);

    assertThat(ask.apply(Request.cancel("use", "b")).code().succeeded()).isTrue();
    assertThat(Json.tree(ask.apply(dismissal).body()).path("dismissed").asInt()).isOne();
  }

  @Test
  void anUndoThatDeletesAListedObjectLeavesItListed() throws Refusal {
    startAndCancel(CHARGE_TWICE, true);
    sim.send(new Purse.Fill(1), "p");
    sim.call(new Purse.Close(), "p");

    assertUndos(2);
    assertThat(sim.stalled()).singleElement().asString().contains("purse/p: reconcile-deletion");
  }

  @Test
  void anObjectThatACompletedSagaHasWrittenStays() throws Refusal {
    SagaRun<?> run = use("a", List.of("new"), List.of("new"));
    use("b", List.of("new"), List.of()).signal("go", true);

    run.cancel();

    assertThat(run.await()).isEqualTo(COMPENSATED);
    assertThat(sim.state(Purse.class, "new").coins).isOne();
    assertThat(sim.refusedMessages()).hasSize(1);
  }

  @Test
  void anUndoThatDeletesAnEmptyPurseLeavesWhatEarlierOnesPutBack() {
    SagaRun<?> run = start(CHANGE, "a", 5L, -15L, 5L);

    run.cancel();

    assertThat(run.await()).isEqualTo(COMPENSATED);
    assertThat(sim.state(Purse.class, "p").coins).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUndoThatCanOnlyRunInItsTurnHasTheLastWord(boolean deletes) throws Refusal {
    SagaRun<?> run = sim.start(RECOUNT, "a", deletes);
    sim.advance(Duration.ofSeconds(1));

    run.cancel();
    sim.advance(Duration.ofSeconds(10));

    assertThat(run.status()).isEqualTo(COMPENSATED);
    assertThat(sim.state(Purse.class, "p").coins).isEqualTo(deletes ? 0 : 10);
    assertThat(sim.call(new Purse.Exists(), "p")).isEqualTo(!deletes);
  }

  @Test
  void sagasThatHoldWhatEachOtherOpenedDeleteOrListEachWhateverFails() {
    Sim.explore(
        10,
        DeletionTest::app,
        faulty -> {
          List<SagaRun<?>> both =
              List.of(
                  faulty.start(USE, "a", new Uses(List.of("p"), List.of("q"))),
                  faulty.start(USE, "b", new Uses(List.of("q"), List.of("p"))));
          faulty.advance(Duration.ofSeconds(20));

          both.forEach(SagaRun::cancel);

          both.forEach(run -> assertThat(run.await()).isEqualTo(COMPENSATED));
          for (String key : List.of("p", "q")) {
            assertThat(faulty.state(Purse.class, key).coins).isZero();
            assertThat(faulty.call(new Purse.Exists(), key))
                .isEqualTo(faulty.refusedMessages().toString().contains("purse/" + key));
          }
        });
  }

  @Test
  void sagasWhoseUndosWouldDeleteTwoObjectsInOppositeOrdersBothEnd() {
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

  private <I> void startAndCancel(Saga<I, ?> saga, I input) {
    SagaRun<?> run = sim.start(saga, "a", input);
    sim.advance(Duration.ofSeconds(1));
    run.cancel();
    assertThat(run.await()).isEqualTo(COMPENSATED);
  }

  private void assertDeleted() throws Refusal {
    assertThat(sim.state(Purse.class, "p").coins).isZero();
    assertThat(sim.call(new Purse.Exists(), "p")).isFalse();
  }

  private SagaRun<?> use(String id, List<String> joins, List<String> opens) {
    SagaRun<?> run = sim.start(USE, id, new Uses(joins, opens));
    sim.advance(Duration.ofSeconds(10));
    return run;
  }

  private void assertUndos(int count) {
    sim.advance(Duration.ofSeconds(5));
    assertThat(sim.state(Purse.class, "undos").coins).isEqualTo(count);
  }
}
