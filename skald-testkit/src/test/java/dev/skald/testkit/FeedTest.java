package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ObjectType;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** States and outcomes in the feed of changes. */
class FeedTest {
  record Till(long total) {
    @Exposed
    record Add(long amount) implements Event<Till> {
      @Override
      public Till apply(Till till, Turn<Till> turn) {
        if (amount == 0) {
          turn.delete();
        }
        return new Till(till.total + amount);
      }
    }

    record Take(long amount) implements Step<Till> {
      @Override
      public Till apply(Till till, Turn<Till> turn) throws Refusal {
        if (amount > till.total) {
          throw new Refusal("too little");
        }
        return new Till(till.total - amount);
      }

      @Override
      public Till undo(Till till, Turn<Till> turn) {
        return new Till(till.total + amount);
      }
    }
  }

  record Cents(long cents) {
    @Exposed
    record Add(long amount) implements Event<Cents> {
      @Override
      public Cents apply(Cents till, Turn<Cents> turn) {
        return new Cents(till.cents + 100 * amount);
      }
    }
  }

  private static final Saga<Long, ?> TWICE =
      Saga.of(
          "twice",
          Long.class,
          plan -> {
            plan.step("first", (amount, done) -> new Till.Take(amount).to("a"));
            return plan.step("second", (amount, done) -> new Till.Take(amount).to("a"));
          });
  private static final App PLAIN = App.named("tills").object("till", new Till(0)).saga(TWICE);
  private static final App FULL = PLAIN.addToFeed("till").addToFeed("twice");

  private static List<String> lines(Follower<Follower.Change<Till>> tills) {
    return tills.poll().stream()
        .map(change -> change.outcome() + change.state().map(till -> " " + till.total()).orElse(""))
        .toList();
  }

  @Test
  void eachStateAndEachOutcomeComesOnceThroughFaults() {
    Sim.explore(
        10,
        () -> FULL,
        sim -> {
          sim.send(new Till.Add(5), "a");
          var tills = sim.follow(Till.class);
          var outcomes = sim.follow(TWICE);
          sim.start(TWICE, "good", 1L).await();
          sim.start(TWICE, "bad", 2L).await();

          assertThat(lines(tills))
              .containsExactly("applied 4", "applied 3", "applied 1", "refused", "undone 3");
          assertThat(outcomes.poll())
              .containsExactlyInAnyOrder(
                  new Follower.Ended("good", SagaRun.Status.COMPLETED, ""),
                  new Follower.Ended("bad", SagaRun.Status.COMPENSATED, "too little"));
          assertThat(outcomes.poll()).isEmpty();
        });
  }

  @Test
  void neitherIsThereUnlessItsTypeIsAdded() throws Refusal {
    Sim sim = Sim.of(PLAIN);
    var tills = sim.follow(Till.class);
    sim.send(new Till.Add(5), "a");

    assertThat(lines(tills)).containsExactly("applied");
    assertThatThrownBy(() -> sim.follow(TWICE)).hasMessageContainingAll("404", "addToFeed");
    assertThatThrownBy(() -> Sim.of(PLAIN.addToFeed("tills")))
        .hasMessageContaining("no object type or saga tills");
  }

  @Test
  void aDeletionErasesEarlierStatesEvenUnderABuildThatAddsNone() throws Refusal {
    Sim sim = Sim.of(FULL);
    var tills = sim.follow(Till.class);
    sim.send(new Till.Add(5), "a");
    sim.send(new Till.Add(6), "kept");
    sim.upgrade(PLAIN);
    sim.send(new Till.Add(0), "a");
    sim.upgrade(FULL);
    sim.send(new Till.Add(7), "a");

    assertThat(lines(tills)).containsExactly("applied", "applied 6", "deleted", "applied 7");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeThatABuildRecordedNoStateForHasAnError(boolean redeployed) throws Refusal {
    Sim sim = Sim.of(FULL);
    sim.advance(Duration.ofSeconds(5));
    var tills = sim.follow(Till.class);
    sim.upgrade(PLAIN);
    sim.send(new Till.Add(5), "a");
    if (redeployed) {
      sim.upgrade(FULL);
    }

    assertThatThrownBy(tills::poll).hasMessageContaining("recorded no state");
  }

  record Loyal(long total, @JsonInclude(JsonInclude.Include.NON_DEFAULT) long points) {
    @Exposed
    record Add(long amount) implements Event<Loyal> {
      @Override
      public Loyal apply(Loyal till, Turn<Loyal> turn) {
        return new Loyal(till.total + amount, till.points + 1);
      }
    }
  }

  @Test
  void aBuildThatLacksAStatesFieldStillGivesItToAFollower() throws Refusal {
    App loyal = App.named("tills").object("till", new Loyal(0, 0)).addToFeed("till");
    Sim sim = Sim.of(loyal);
    var tills = sim.follow(Loyal.class);
    sim.send(new Loyal.Add(5), "a");
    sim.forceDeploy(FULL).finish();
    sim.send(new Till.Add(1), "a");

    assertThat(tills.poll())
        .map(change -> change.state().orElseThrow())
        .containsExactly(new Loyal(5, 1), new Loyal(6, 1));
  }

  record Noted(long total, Object note) {
    @Exposed
    record Add(long amount) implements Event<Noted> {
      @Override
      public Noted apply(Noted till, Turn<Noted> turn) {
        return new Noted(till.total + amount, amount);
      }
    }
  }

  @Test
  void andGivesItAsPlainJson() throws Refusal {
    Sim sim = Sim.of(App.named("tills").object("till", new Noted(0, "")).addToFeed("till"));
    var tills = sim.follow(Noted.class);
    sim.send(new Noted.Add(5), "a"); // A small long is stored with a marker of its class.
    sim.forceDeploy(FULL).finish();

    assertThat(tills.poll())
        .map(change -> change.state().orElseThrow().note().toString())
        .containsExactly("5");
  }

  record Book(Map<String, String> initials) {}

  record CountedBook(Map<String, String> initials, long total) {
    @Exposed
    record Fill() implements Event<CountedBook> {
      @Override
      public CountedBook apply(CountedBook book, Turn<CountedBook> turn) {
        return new CountedBook(Map.of("\ud83d", "\"}", "\ud83e", "\"}"), 2);
      }
    }
  }

  @Test
  void evenIfTwoOfItsKeysAreShownAlike() throws Refusal {
    CountedBook empty = new CountedBook(Map.of(), 0);
    Sim sim = Sim.of(App.named("books").object("book", empty).addToFeed("book"));
    var books = sim.follow(CountedBook.class);
    sim.send(new CountedBook.Fill(), "a");
    sim.forceDeploy(App.named("books").object("book", new Book(Map.of())).addToFeed("book"))
        .finish();

    assertThat(books.poll())
        .map(change -> change.state().orElseThrow().total())
        .containsExactly(2L);
  }

  record Derived(long total) {
    @JsonProperty
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    long points() {
      return total % 7;
    }

    @Exposed
    record Add(long amount) implements Event<Derived> {
      @Override
      public Derived apply(Derived till, Turn<Derived> turn) {
        return new Derived(till.total + amount);
      }
    }
  }

  @Test
  void butNotInPlaceOfAPropertyThatItDerives() throws Refusal {
    Sim sim = Sim.of(App.named("tills").object("till", new Loyal(0, 0)).addToFeed("till"));
    var tills = sim.follow(Loyal.class);
    sim.send(new Loyal.Add(5), "a");
    sim.forceDeploy(App.named("tills").object("till", new Derived(0)).addToFeed("till")).finish();
    sim.send(new Derived.Add(1), "a");
    sim.send(new Derived.Add(1), "a");

    assertThat(tills.poll())
        .map(change -> change.state().orElseThrow())
        .containsExactly(new Loyal(5, 5), new Loyal(6, 6), new Loyal(7, 0));
  }

  @Test
  void aReaderIsToldIfABuildHasLeftOutcomesOut() {
    Sim sim = Sim.of(FULL);
    var outcomes = sim.follow(TWICE);
    sim.upgrade(PLAIN);
    sim.start(TWICE, "unseen", 1L).await();
    sim.upgrade(FULL);

    assertThatThrownBy(outcomes::poll).hasMessageContaining("410");
  }

  @Test
  void earlierStatesAreMigratedAndLaterOnesWaitForTheirBuild() throws Refusal {
    App later =
        App.named("tills")
            .object(
                ObjectType.of("till", new Cents(0))
                    .withMigration(new Till(0), old -> new Cents(100 * old.total())))
            .addToFeed("till");
    Sim sim = Sim.of(FULL);
    var tills = sim.follow(Till.class);
    sim.send(new Till.Add(5), "a");
    sim.forceDeploy(later).finish();
    sim.send(new Cents.Add(1), "a");
    sim.forceDeploy(FULL).finish();
    assertThatThrownBy(tills::poll).hasMessageContaining("needs a later build");

    sim.forceDeploy(later).finish();
    assertThat(tills.as(Cents.class).poll())
        .extracting(change -> change.state().orElseThrow())
        .containsExactly(new Cents(500), new Cents(600));
  }
}
