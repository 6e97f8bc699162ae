package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Keyed;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.StepWithResult;
import dev.skald.api.Turn;
import dev.skald.api.Work;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.deploy.Duty;
import dev.skald.model.deploy.Manifest;
import dev.skald.model.deploy.Parts;
import dev.skald.model.deploy.Schema;
import dev.skald.model.json.Json;
import dev.skald.testkit.SagaRun.Status;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Fault;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Nemesis;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A build that is accepted finishes all stored work, and its roll undoes no sound saga. */
@SuppressWarnings("SameNameButDifferent") // Builds of one application share their names.
class UpgradeCheckTest {
  record Amount(long cents) {}

  record Euros(long cents) {}

  record Old() {
    record Fee() implements Event<Old> {
      @Override
      public Old apply(Old state, Turn<Old> turn) {
        return state;
      }
    }

    record Reserve() implements Step<Old> {
      @Override
      public Old apply(Old state, Turn<Old> turn) {
        return state;
      }

      @Override
      public Old undo(Old state, Turn<Old> turn) {
        return state;
      }
    }

    @Exposed
    record Open() implements Event<Old> {
      @Override
      public Old apply(Old state, Turn<Old> turn) {
        turn.schedule("fee", turn.now().plusSeconds(3600), new Fee());
        return state;
      }
    }

    record Quote() implements StepWithResult<Old, Amount> {
      @Override
      public Reply<Old, Amount> apply(Old state, Turn<Old> turn) {
        return turn.reply(state, new Amount(5));
      }

      @Override
      public Old undo(Old state, Amount quote, Turn<Old> turn) {
        return state;
      }
    }
  }

  record New() {
    record Fee() implements Step<New> {
      @Override
      public New apply(New state, Turn<New> turn) {
        return state;
      }

      @Override
      public New undo(New state, Turn<New> turn) {
        return state;
      }
    }
  }

  private static final App OLD = App.named("shop").object("desk", new Old());
  private static final App NEW = App.named("shop").object("desk", new New());

  @Test
  void aHandlerChangesItsKindOnlyOnceNoWorkNeedsIt() throws Exception {
    Sim sim = Sim.of(OLD);
    sim.send(new Old.Open(), "a");

    assertThatThrownBy(() -> sim.upgrade(NEW)).hasMessageContainingAll("desk.fee", "kind");

    sim.advance(Duration.ofHours(2));
    sim.upgrade(NEW);
    assertThat(sim.stalled()).isEmpty();
  }

  record Bank() {
    record Charge() implements ExternalStep<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return CompletableFuture.completedFuture("c");
      }

      @Override
      public CompletionStage<?> undo(Bank bank, String charge, Attempt attempt) {
        return CompletableFuture.completedFuture("r");
      }
    }
  }

  record NextBank() {
    record Charge() implements Action<NextBank, String> {
      @Override
      public CompletionStage<String> run(NextBank bank, Attempt attempt) {
        return CompletableFuture.completedFuture("c");
      }
    }
  }

  /** Does the work, waits that long, and does it again. */
  private static <R> Saga<String, R> twice(Work<R> work, Duration wait) {
    return Saga.of(
        "buy",
        String.class,
        plan -> {
          plan.step("first", (in, done) -> work);
          plan.awaitSignalOrContinue("go", Boolean.class, wait);
          return plan.step("second", (in, done) -> work);
        });
  }

  @Test
  void anActionKeepsItsUndoWhileASagaMayNeedIt() {
    Saga<String, String> buy = twice(new Bank.Charge(), Duration.ofDays(1));
    Sim sim =
        Sim.of(
            OLD.saga(buy)
                .service(
                    Service.of("bank", Bank.class, new Bank())
                        .withKeyLifetime(Duration.ofHours(3))));
    sim.start(buy, "a", "");

    assertThatThrownBy(
            () ->
                sim.upgrade(
                    OLD.saga(buy)
                        .service(
                            Service.of("bank", NextBank.class, new NextBank())
                                .withKeyLifetime(Duration.ofHours(3)))))
        .hasMessageContainingAll("action bank.charge", "kind");
  }

  /** A parent whose children wait for a signal, and then do the work. */
  private static <R> App tree(Work<R> work) {
    Saga<String, R> part =
        Saga.of(
            "part",
            String.class,
            plan -> {
              plan.awaitSignalOrContinue("go", Boolean.class, Duration.ofSeconds(5));
              return plan.step("pay", (in, done) -> work);
            });
    return OLD.saga(part)
        .saga(
            Saga.of(
                "all",
                String.class,
                plan ->
                    plan.deadline(Duration.ofMinutes(20))
                        .children("parts", part, (in, done) -> List.of("a", "b"), name -> name)));
  }

  @Test
  @SuppressWarnings("unchecked") // Both plans take a string.
  void aTreeThatHasBegunToUseALeavingActionMayFinish() {
    App app =
        tree(new Bank.Charge())
            .service(
                Service.of("bank", Bank.class, new Bank()).withKeyLifetime(Duration.ofHours(3)));
    Saga<String, ?> all = (Saga<String, ?>) app.sagas().getLast();
    Sim sim = Sim.of(app);
    SagaRun<?> run = sim.start(all, "t", "");
    sim.advance(Duration.ofSeconds(1));
    sim.saga(app.sagas().getFirst(), all.childId("t", "parts", "a")).signal("go", true);

    sim.upgrade(tree(new Old.Reserve().to("a")));

    assertThat(run.status()).isEqualTo(Status.COMPLETED);
  }

  private static final Saga<String, Void> RESERVING =
      twice(new Old.Reserve().to("a"), Duration.ofSeconds(5));

  record Shopper(int visits) {
    record Decline() implements Step<Shopper> {
      @Override
      public Shopper apply(Shopper shopper, Turn<Shopper> turn) throws Refusal {
        throw new Refusal("too dear");
      }

      @Override
      public Shopper undo(Shopper shopper, Turn<Shopper> turn) {
        return shopper;
      }
    }

    @Exposed
    record Visit() implements Event<Shopper> {
      @Override
      public Shopper apply(Shopper shopper, Turn<Shopper> turn) {
        turn.start(RESERVING, "s" + shopper.visits, "");
        turn.schedule("next", turn.now().plusSeconds(1), this);
        return new Shopper(shopper.visits + 1);
      }
    }
  }

  @Test
  void aStepsHandlerIsReplacedUnderLoadAndASlowRollUndoesNoSaga() throws Exception {
    Sim sim = Sim.of(OLD.object("shopper", new Shopper(0)).saga(RESERVING));
    sim.send(new Shopper.Visit(), "a");
    sim.advance(Duration.ofSeconds(2));

    Deployment roll =
        sim.deploy(
            NEW.object("shopper", new Shopper(0))
                .saga(twice(new New.Fee().to("a"), Duration.ofSeconds(5))));
    sim.advance(Duration.ofMinutes(2));
    roll.finish();
    int started = sim.state(Shopper.class, "a").visits();
    sim.advance(Duration.ofMinutes(2));

    assertThat(IntStream.range(0, started).mapToObj(i -> sim.saga(RESERVING, "s" + i).status()))
        .containsOnly(Status.COMPLETED);
  }

  record Depot(int notices) {
    record Hold() implements Step<Depot> {
      @Override
      public Depot apply(Depot depot, Turn<Depot> turn) {
        return depot;
      }

      @Override
      public Depot undo(Depot depot, Turn<Depot> turn) {
        turn.send(new Notice(), "office");
        return depot;
      }
    }

    record Notice() implements Event<Depot> {
      @Override
      public Depot apply(Depot depot, Turn<Depot> turn) {
        return new Depot(depot.notices + 1);
      }
    }
  }

  @Test
  void soIsOneWhoseUndoSendsAnEventThatLeavesWithIt() throws Exception {
    Function<Work<Void>, App> undoing =
        work ->
            OLD.object("shopper", new Shopper(0))
                .saga(
                    Saga.of(
                        "buy",
                        String.class,
                        plan -> {
                          plan.step("first", (in, done) -> work);
                          plan.awaitSignalOrContinue("go", Boolean.class, Duration.ofSeconds(5));
                          return plan.step("second", (in, done) -> new Shopper.Decline().to("b"));
                        }));
    Sim sim = Sim.of(undoing.apply(new Depot.Hold().to("a")).object("depot", new Depot(0)));
    sim.send(new Shopper.Visit(), "a");
    sim.advance(Duration.ofSeconds(10));
    assertThat(sim.state(Depot.class, "office").notices).isPositive();

    sim.upgrade(undoing.apply(new Old.Reserve().to("a")));
    sim.advance(Duration.ofMinutes(1));

    assertThat(sim.stalled()).isEmpty();
  }

  @Test
  void aSagaThatMeetsAMigratedValueOutlastsItsDeadline() {
    Saga<String, Amount> quote =
        Saga.of(
            "quote",
            String.class,
            plan ->
                plan.deadline(Duration.ofSeconds(10))
                    .step("ask", (key, done) -> new Old.Quote().to(key)));
    assertSlowRollCompletes(quote, id -> List.of());
  }

  private static final Saga<String, Amount> APPROVAL =
      Saga.of(
          "approval",
          String.class,
          plan ->
              plan.awaitSignal("go", Amount.class, Duration.ofSeconds(30))
                  .matching((in, amount) -> amount.cents > 0));

  record Clerk() {
    @Exposed
    record Approve(String id) implements Event<Clerk> {
      @Override
      public Clerk apply(Clerk clerk, Turn<Clerk> turn) {
        turn.signal(APPROVAL, id, "go", new Amount(5));
        return clerk;
      }
    }
  }

  @Test
  void aSignalThatCannotYetBeMatchedStopsItsTimeOut() {
    assertSlowRollCompletes(
        APPROVAL,
        id ->
            List.of(
                Request.invoke(
                    "clerk", "of" + id, "approve", Json.write(new Clerk.Approve(id)), id)));
  }

  private static <T> Saga<String, T> approval(int version, Class<T> signal) {
    return Saga.of(
        "approval",
        version,
        String.class,
        plan -> plan.awaitSignal("go", signal, Duration.ofDays(1)));
  }

  @Test
  void aSignalThatHadNoBodyDoesNotGainOne() {
    Sim sim = Sim.of(OLD.saga(approval(1, Void.class)));

    assertThatThrownBy(() -> sim.upgrade(OLD.saga(approval(1, Amount.class))))
        .hasMessageContaining("the body of the signal go");
  }

  @Test
  void twoManifestsShowAPlanThatGainsAnInput() {
    BiFunction<Integer, Class<?>, Manifest> taking =
        (version, input) ->
            new Catalog(
                    OLD.saga(
                        Saga.of(
                            "job",
                            version,
                            input,
                            plan -> plan.awaitSignal("go", Void.class, Duration.ofDays(1)))))
                .manifest();
    Manifest bare = taking.apply(1, Void.class);

    assertThat(bare.gainingInputIn(taking.apply(1, Amount.class)))
        .singleElement()
        .asString()
        .startsWith("plan 1 of job");
    assertThat(bare.gainingInputIn(taking.apply(2, Amount.class))).isEmpty();
    assertThat(bare.gainingInputIn(bare)).isEmpty();
    assertThat(taking.apply(1, Amount.class).gainingInputIn(taking.apply(1, Amount.class)))
        .isEmpty();
  }

  @Test
  void ifNoCheckHasSeenThatItsSagaWaitsRatherThanGoOnWithNull() {
    Function<Class<?>, Saga<String, String>> taking =
        body ->
            Saga.of(
                "approval",
                String.class,
                plan -> {
                  var signal = plan.awaitSignal("go", body, Duration.ofDays(1));
                  plan.awaitSignal("end", Void.class, Duration.ofDays(1));
                  return signal.map(any -> body.getSimpleName());
                });
    Saga<String, String> bare = taking.apply(Void.class);
    Sim sim = Sim.of(OLD.saga(bare));
    SagaRun<String> run = sim.start(bare, "s", "");
    run.signal("go", null);

    sim.forceDeploy(OLD.saga(taking.apply(Amount.class))).finish();
    run.signal("end", null);
    sim.advance(Duration.ofSeconds(2));

    assertThat(sim.stalled()).singleElement().asString().contains("go came with no body");
    sim.upgrade(OLD.saga(bare));
    assertThat(run.result(String.class)).isEqualTo("Void");
  }

  private static <I> Saga<I, String> job(Class<I> input) {
    return Saga.of(
        "job",
        input,
        plan -> {
          plan.awaitSignal("go", Void.class, Duration.ofDays(1));
          return plan.step("quote", (in, done) -> new Old.Quote().to("for " + in))
              .map(any -> input.getSimpleName());
        });
  }

  @Test
  @SuppressWarnings("NullAway") // That is the only value of Void.
  void aSagaWhosePlanGainsAnInputByForceWaitsRatherThanGoOnWithNull() {
    Saga<Void, String> bare = job(Void.class);
    Sim sim = Sim.of(OLD.saga(bare));
    SagaRun<String> run = sim.start(bare, "s", null);

    sim.forceDeploy(OLD.saga(job(String.class))).finish();
    run.signal("go", null);
    sim.advance(Duration.ofSeconds(2));

    assertThat(sim.stalled()).singleElement().asString().contains("began with no input");
    sim.upgrade(OLD.saga(bare));
    assertThat(run.result(String.class)).isEqualTo("Void");
  }

  record Starter() {
    static final Saga<String, String> JOB = job(String.class);

    record Idle() implements Event<Starter> {
      @Override
      public Starter apply(Starter state, Turn<Starter> turn) {
        return state;
      }
    }

    @Exposed
    record Begin() implements Event<Starter> {
      @Override
      @SuppressWarnings("NullAway") // That is the mistake.
      public Starter apply(Starter state, Turn<Starter> turn) {
        turn.start(JOB, "s", null);
        return state;
      }
    }
  }

  @Test
  void soNoHandlerStartsAPlanThatTakesAnInputWithNull() {
    Sim sim = Sim.of(OLD.object("starter", new Starter()).saga(Starter.JOB));

    assertThatThrownBy(() -> sim.send(new Starter.Begin(), "a"))
        .hasMessageContaining("The input of job must not be null");
  }

  record Answering() {
    record Fee() implements Event<Answering> {
      @Override
      public Answering apply(Answering state, Turn<Answering> turn) {
        return state;
      }
    }

    record Reserve() implements StepWithResult<Answering, Amount> {
      @Override
      public Reply<Answering, Amount> apply(Answering state, Turn<Answering> turn) {
        return turn.reply(state, new Amount(1));
      }

      @Override
      public Answering undo(Answering state, Amount held, Turn<Answering> turn) {
        return state;
      }
    }
  }

  record Gate() {
    record Pass() implements Event<Gate> {
      @Override
      public Gate apply(Gate gate, Turn<Gate> turn) throws Refusal {
        throw new Refusal("it is shut");
      }
    }
  }

  private static Saga<String, Void> ship() {
    return Saga.of(
        "ship",
        String.class,
        plan -> {
          plan.step("reserve", (in, done) -> new Old.Reserve().to("a"));
          return plan.pointOfNoReturn().finish("pass", (in, done) -> new Gate.Pass().to("a"));
        });
  }

  @Test
  void aStepGainsNoResultWhileADecidedSagaLacksIt() {
    Saga<String, Void> ship = ship();
    App rest = App.named("shop").object("gate", new Gate()).saga(ship);
    Sim sim = Sim.of(rest.object("desk", new Old()));
    sim.start(ship, "s", "");
    sim.advance(Duration.ofSeconds(5));

    assertThatThrownBy(() -> sim.upgrade(rest.object("desk", new Answering())))
        .hasMessageContaining("no result from handler desk.reserve");
    sim.upgrade(rest.object("desk", new New())); // It may go altogether.
    sim.upgrade(rest);
    assertThatThrownBy(() -> sim.upgrade(rest.object("desk", new Answering())))
        .hasMessageContaining("no result from handler desk.reserve");
  }

  private static Saga<String, String> shipFrom(int version, Work<?> reserve, boolean finishes) {
    return Saga.of(
        "ship",
        version,
        String.class,
        plan -> {
          var bay = plan.step("reserve", (in, done) -> reserve);
          plan.awaitSignal("go", Void.class, Duration.ofDays(1));
          if (finishes) { // Only then does the saga store which handler it used.
            plan.pointOfNoReturn().finish("fee", (in, done) -> new Starter.Idle().to("a"));
          }
          return bay.map(held -> "from " + held);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ifItGainsOneByForceThatSagaWaitsRatherThanGoOnWithNull(boolean finishes) {
    App rest = App.named("shop").object("starter", new Starter());
    Saga<String, String> bare = shipFrom(1, new Old.Reserve().to("a"), finishes);
    App before = rest.object("desk", new Old()).saga(bare);
    Sim sim = Sim.of(before);
    SagaRun<String> run = sim.start(bare, "s", "");
    sim.advance(Duration.ofSeconds(1));

    Saga<String, String> answered = shipFrom(1, new Answering.Reserve().to("a"), finishes);
    sim.forceDeploy(rest.object("desk", new Answering()).saga(answered)).finish();
    run.signal("go", null);
    sim.advance(Duration.ofSeconds(2));

    assertThat(sim.stalled()).singleElement().asString().contains("reserve gave no result");
    sim.forceDeploy(before).finish();
    assertThat(run.result(String.class)).isEqualTo("from null");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneWhoseStepNowSendsAnotherMessageUntilThatIsAnotherVersion(boolean finishes) {
    App rest = OLD.object("starter", new Starter());
    Saga<String, String> bare = shipFrom(1, new Old.Reserve().to("a"), finishes);
    Sim sim = Sim.of(rest.saga(bare));
    SagaRun<String> run = sim.start(bare, "s", "");
    sim.advance(Duration.ofSeconds(1));

    sim.upgrade(rest.saga(shipFrom(1, new Old.Quote().to("a"), finishes)));
    run.signal("go", null);
    sim.advance(Duration.ofSeconds(2));

    assertThat(sim.stalled()).singleElement().asString().contains("reserve gave no result");
    sim.upgrade(rest.saga(bare).saga(shipFrom(2, new Old.Quote().to("a"), finishes)));
    assertThat(run.result(String.class)).isEqualTo("from null");
  }

  @Test
  void twoManifestsShowAStepThatGainsAResult() {
    App bare = App.named("shop").object("gate", new Gate());
    Function<App, Manifest> before = app -> new Catalog(app.object("desk", new Old())).manifest();
    Manifest after = new Catalog(bare.saga(ship()).object("desk", new Answering())).manifest();

    assertThat(before.apply(bare.saga(ship())).gainingResultIn(after))
        .containsExactly("handler desk.reserve");
    assertThat(before.apply(bare).gainingResultIn(after)).isEmpty();
    assertThat(after.gainingResultIn(after)).isEmpty();
    assertThat(after.meets(Parts.unnamedStep("desk"))).isTrue();
  }

  @Test
  void aCollectionThatWasReplacedByForceBarsNoLaterOne() {
    record First() {
      static final Keyed<Amount> FEES = new Keyed<>("fees", Amount.class);
    }
    record Second() {
      static final Keyed<Amount> DUES = new Keyed<>("dues", First.FEES.valueType());
    }
    @SuppressWarnings("unused") // The catalog finds them.
    record Third() {
      static final Keyed<Amount> DUES = Second.DUES;
      static final Keyed<Amount> FINES = new Keyed<>("fines", Amount.class);
    }
    Sim sim = Sim.of(OLD.object("book", new First()));
    assertThatThrownBy(() -> sim.upgrade(OLD.object("book", new Second())))
        .hasMessageContaining("rename");

    sim.forceDeploy(OLD.object("book", new Second())).finish();

    assertThatCode(() -> sim.upgrade(OLD.object("book", new Third()))).doesNotThrowAnyException();
  }

  @Test
  void aPlanStaysWhileAKeptSignalNamesIt() throws Exception {
    App office = OLD.object("clerk", new Clerk());
    Sim sim = Sim.of(office.saga(APPROVAL));
    sim.send(new Clerk.Approve("unstarted"), "ada");

    assertThatThrownBy(() -> sim.upgrade(office.saga(approval(2, Amount.class))))
        .hasMessageContaining("the signals of plan 1 of approval");
    assertThatThrownBy(() -> sim.upgrade(office.saga(approval(1, String.class))))
        .as("that version with other steps")
        .hasMessageContaining("needs: the signals of plan 1 of approval");
  }

  @Test
  void aKindThatTheRunningBuildHasDroppedBarsNoLaterBuild() {
    Saga<String, Void> buy = twice(new New.Fee().to("a"), Duration.ofDays(1));
    Cluster cluster = new Cluster(OLD, new Layout(1, 1, 1, Settings.DEFAULT), 1, null);
    Caller caller = new Caller(cluster, new Nemesis(cluster, EnumSet.noneOf(Fault.class), 1000));
    cluster.time().runFor(5000);
    new Deployment(cluster, caller, NEW.saga(buy)).finish(); // Unannounced, as by a restore.
    caller.expectSuccess(Request.start("buy", "b", Json.write(""), 0));

    App next = NEW.saga(buy).saga(APPROVAL);
    Deployment roll = new Deployment(cluster, caller, next);
    roll.check(new Catalog(next).manifest(), false);
    roll.finish();

    assertThat(caller.stalled()).isEmpty();
  }

  @Test
  void norDoesItBarOneThatChangesThatHandlerLawfully() {
    Function<Set<Duty>, Schema> build =
        duties -> {
          Schema schema = Schema.empty();
          schema.addDuties("handler desk.fee", duties);
          return schema;
        };
    Schema running = build.apply(Set.of(Duty.STEP));
    Schema history =
        Schema.empty()
            .union(build.apply(Set.of(Duty.EVENT)))
            .union(running)
            .metBy(List.of(running));

    assertThat(history.commandsUnreadableBy(build.apply(Set.of(Duty.STEP, Duty.UNDO)))).isEmpty();
    assertThat(history.commandsUnreadableBy(build.apply(Set.of(Duty.EVENT))))
        .containsExactly("handler desk.fee");
  }

  @Test
  void aRetiredTypeKeepsItsPlacementByPrefix() {
    Cluster cluster =
        new Cluster(
            OLD.saga(RESERVING).placeByPrefix("buy"),
            new Layout(1, 1, 3, Settings.DEFAULT),
            1,
            null);
    Caller caller = new Caller(cluster, new Nemesis(cluster, EnumSet.noneOf(Fault.class), 1000));
    caller.expectSuccess(Request.start("buy", "a:1", Json.write(""), 0));
    cluster.time().runFor(10_000);

    new Deployment(cluster, caller, OLD).finish();

    assertThat(caller.expectSuccess(Request.inspect("buy", "a:1")).path("status").asString())
        .isEqualTo("completed");
  }

  private static void assertSlowRollCompletes(
      Saga<String, ?> saga, Function<String, List<Request>> afterStart) {
    Cluster cluster =
        new Cluster(
            OLD.object("clerk", new Clerk()).saga(saga),
            new Layout(3, 1, 3, Settings.DEFAULT),
            1,
            null);
    Caller caller = new Caller(cluster, new Nemesis(cluster, EnumSet.noneOf(Fault.class), 1000));
    Deployment roll =
        new Deployment(
            cluster,
            caller,
            cluster.app().migration(Amount.class, Euros.class, old -> new Amount(old.cents)));
    roll.nextNode();
    cluster.time().runFor(30_000);
    List<Request> starts =
        IntStream.range(0, 20)
            .<Request>mapToObj(i -> Request.start(saga.name(), "s" + i, Json.write("desk" + i), 0))
            .toList();
    starts.forEach(caller::expectSuccess);
    IntStream.range(0, 20).forEach(i -> afterStart.apply("s" + i).forEach(caller::expectSuccess));
    cluster.time().runFor(2000);
    assertThat(caller.stalled()).isNotEmpty();

    cluster.time().runFor(60_000);
    roll.finish();
    cluster.time().runFor(5000);

    assertThat(starts)
        .map(start -> caller.expectSuccess(start).path("status").asString())
        .containsOnly("completed");
  }
}
