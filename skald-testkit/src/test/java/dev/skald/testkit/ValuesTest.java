package dev.skald.testkit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Callback;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Keyed;
import dev.skald.api.Outcome;
import dev.skald.api.Query;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.api.View;
import dev.skald.model.json.Json;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;

/** What the application's code is given is its own, and what it stores can be read. */
class ValuesTest {
  record Log(String text) {
    record Write(String text) implements Step<Log> {
      @Override
      public Log apply(Log log, Turn<Log> turn) {
        return new Log(text);
      }

      @Override
      public Log undo(Log log, Turn<Log> turn) {
        return new Log("");
      }
    }
  }

  record Stops(List<String> names) {}

  @Test
  void aStepDoesNotSeeWhatAnotherDidToTheInput() {
    Saga<Stops, Void> saga =
        Saga.of(
            "route",
            Stops.class,
            plan -> {
              plan.step("a", (stops, done) -> new Log.Write(stops.names().removeFirst()).to("a"));
              plan.alongside()
                  .step("b", (stops, done) -> new Log.Write(stops.names().removeFirst()).to("b"));
              return plan.step(
                  "c", (stops, done) -> new Log.Write(stops.names().getFirst()).to("c"));
            });
    Sim sim = Sim.of(App.named("routes").object("log", new Log("")).saga(saga));

    sim.start(saga, "r", new Stops(List.of("first", "second", "third"))).await();

    assertThat(List.of("a", "b", "c").stream().map(key -> sim.state(Log.class, key).text()))
        .containsOnly("first");
  }

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Purse(Long cents) {}

  @Test
  void aZeroThatJsonIncludeWouldOmitReachesTheClient() {
    Saga<Stops, Purse> saga =
        Saga.of(
            "spend",
            Stops.class,
            plan ->
                plan.step("a", (stops, done) -> new Log.Write("").to("a"))
                    .map(any -> new Purse(0L)));
    Sim sim =
        Sim.of(
            App.named("shop").object("log", new Log("")).object("purse", new Purse(0L)).saga(saga));

    SagaRun<Purse> run = sim.start(saga, "s", new Stops(List.of()));
    run.await();

    assertThat(List.of(run.result(Purse.class), sim.state(Purse.class, "p")))
        .containsOnly(new Purse(0L));
  }

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Line(String sku, String description, String supplier, List<String> tags) {}

  record Lines(List<Line> lines) {
    static Lines sparse(int count) {
      return new Lines(Collections.nCopies(count, new Line("a", null, null, null)));
    }
  }

  record Shelf() {
    @Exposed
    record All(int count) implements Query<Shelf, Lines> {
      @Override
      public Lines read(Shelf shelf, View view) {
        return Lines.sparse(count);
      }
    }

    @Exposed
    record Order() implements Event<Shelf> {
      @Override
      public Shelf apply(Shelf shelf, Turn<Shelf> turn) {
        turn.start(ONE_LINE, "s", true, new Listed());
        return shelf;
      }
    }

    record Listed() implements Callback<Shelf, Lines> {
      @Override
      public Shelf apply(Shelf shelf, Outcome<Lines> outcome, Turn<Shelf> turn) {
        return shelf;
      }
    }
  }

  private static final Saga<Boolean, Lines> ONE_LINE = listing("one", 1);
  private static final Saga<Boolean, Lines> MANY_LINES = listing("many", 30_000);

  private static Saga<Boolean, Lines> listing(String name, int count) {
    return Saga.of(
        name,
        Boolean.class,
        plan ->
            plan.step("a", (in, done) -> new Log.Write("").to("a"))
                .map(any -> Lines.sparse(count)));
  }

  private static Sim shop() {
    return Sim.of(
        App.named("shop")
            .object("log", new Log(""))
            .object("shelf", new Shelf())
            .saga(ONE_LINE)
            .saga(MANY_LINES));
  }

  @Test
  void anAnswerKeepsItsNullsOrIsRefused() throws Refusal {
    Sim sim = shop();

    assertThat(sim.call(new Shelf.All(10), "s")).isEqualTo(Lines.sparse(10));
    assertThatThrownBy(() -> sim.call(new Shelf.All(30_000), "s"))
        .hasMessageContaining("the limit is");
  }

  @Test
  void soDoesASagasResult() {
    Sim sim = shop();
    SagaRun<Lines> one = sim.start(ONE_LINE, "s", true);
    SagaRun<Lines> many = sim.start(MANY_LINES, "s", true);
    sim.settle();

    assertThat(one.result(Lines.class)).isEqualTo(Lines.sparse(1));
    assertThatThrownBy(() -> many.result(Lines.class)).hasMessageContaining("the limit is");
  }

  @Test
  void aNullReachesTheClientFromASagaWithACallback() throws Refusal {
    Sim sim = shop();
    sim.send(new Shelf.Order(), "s");
    sim.advance(Duration.ofSeconds(1));

    assertThat(sim.saga(ONE_LINE, "s").result(Lines.class)).isEqualTo(Lines.sparse(1));
  }

  interface Payment {}

  record Paid(String id) implements Payment {}

  record Provider() {
    record Charge() implements ExternalStep<Provider, Payment> {
      @Override
      public CompletionStage<Payment> run(Provider provider, Attempt attempt) {
        return completedFuture(new Paid("p"));
      }

      @Override
      public CompletionStage<?> undo(Provider provider, Payment payment, Attempt attempt) {
        return completedFuture(payment);
      }
    }
  }

  @Test
  void anApplicationWhoseUndoCouldNotReadItsResultDoesNotStart() {
    App app =
        App.named("shop")
            .service(
                Service.of("provider", Provider.class, new Provider())
                    .withKeyLifetime(Duration.ofHours(3)));

    assertThatThrownBy(() -> Sim.of(app))
        .hasMessageContainingAll("Payment can't be stored", "app.storeAs(Payment.class");
  }

  record Till() {
    record Pay() implements Command<Till, Payment> {
      @Override
      public Reply<Till, Payment> apply(Till till, Turn<Till> turn) {
        return turn.reply(till, new Paid("p"));
      }
    }
  }

  @Test
  void norDoesOneWhoseInternalCommandHasAResultThatNoSagaCouldStore() {
    assertThatThrownBy(() -> Sim.of(App.named("shop").object("till", new Till())))
        .hasMessageContainingAll("Payment can't be stored", "app.storeAs(Payment.class");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Stop {}

  record Town(String name) implements Stop {}

  private static final Saga<Stops, List<Stop>> TOUR =
      Saga.of(
          "tour",
          Stops.class,
          plan ->
              plan.step("a", (stops, done) -> new Log.Write("").to("a"))
                  .map(nothing -> List.of(new Town("Ely"))));

  record Guide(List<Stop> seen) {
    @Exposed
    record Go() implements Event<Guide> {
      @Override
      public Guide apply(Guide guide, Turn<Guide> turn) {
        turn.start(TOUR, "guided", new Stops(List.of()), new Back());
        return guide;
      }
    }

    record Back() implements Callback<Guide, List<Stop>> {
      @Override
      public Guide apply(Guide guide, Outcome<List<Stop>> outcome, Turn<Guide> turn) {
        return new Guide(((Outcome.Done<List<Stop>>) outcome).result());
      }
    }
  }

  @Test
  void aSagasResultKeepsTheTagsOfAListsItems() throws Refusal {
    Sim sim =
        Sim.of(
            App.named("tours")
                .object("log", new Log(""))
                .object("guide", new Guide(List.of()))
                .saga(TOUR));

    sim.send(new Guide.Go(), "g");
    sim.settle();

    assertThat(sim.state(Guide.class, "g").seen()).containsExactly(new Town("Ely"));
    assertThat(Json.read(Json.write(Optional.of(List.of(new Town("Ely")))), Stop[].class))
        .containsExactly(new Town("Ely"));
  }

  record Tally(long points) {
    static final Keyed<Long> POINTS = new Keyed<>("points", long.class);

    @Exposed
    record Score() implements Event<Tally> {
      @Override
      public Tally apply(Tally tally, Turn<Tally> turn) {
        turn.put(POINTS, "ann", 7L);
        return new Tally(turn.get(POINTS, "ann").orElseThrow());
      }
    }
  }

  @Test
  void aCollectionOfAPrimitiveTypeCanBeRead() throws Refusal {
    Sim sim = Sim.of(App.named("game").object("tally", new Tally(0)));

    sim.send(new Tally.Score(), "t");

    assertThat(sim.state(Tally.class, "t").points()).isEqualTo(7);
  }

  record Registry() {
    /** Its declared type is fine, but its value would come back as a map. */
    record Enrol() implements ExternalStep<Registry, Object> {
      @Override
      public CompletionStage<Object> run(Registry registry, Attempt attempt) {
        return completedFuture(new Paid("p"));
      }

      @Override
      public CompletionStage<?> undo(Registry registry, Object result, Attempt attempt) {
        return completedFuture(((Paid) result).id());
      }
    }
  }

  @Test
  void aResultThatItsUndoCouldNotUseIsShownAtItsFirstUse() {
    Saga<Stops, Object> saga =
        Saga.of("enrol", Stops.class, plan -> plan.step("a", (in, done) -> new Registry.Enrol()));
    Service<Registry> registry =
        Service.of("registry", Registry.class, new Registry()).withKeyLifetime(Duration.ofHours(3));
    Sim sim = Sim.of(App.named("school").service(registry).saga(saga));

    SagaRun<Object> run = sim.start(saga, "e", new Stops(List.of()));
    sim.advance(Duration.ofSeconds(20));

    assertThat(run.stalled().orElseThrow()).contains("declared as Object", "Paid");
  }
}
