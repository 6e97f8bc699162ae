package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Added;
import dev.skald.api.App;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.deploy.Announcement;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testsupport.OpenBug;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A build that adds a field to a list's items is rolled out under load, and no saga is undone. */
class RolledOutFieldTest {
  private static final Duration DEADLINE = Duration.ofSeconds(10);
  private static final Duration LIMIT = Duration.ofSeconds(8);
  private static final int SHELVES = 12;

  record OldShelf(List<Hold> holds) {
    record Hold(long units) {}

    record Take() implements Step<OldShelf> {
      @Override
      public OldShelf apply(OldShelf shelf, Turn<OldShelf> turn) {
        return new OldShelf(List.of(new Hold(1)));
      }

      @Override
      public OldShelf undo(OldShelf shelf, Turn<OldShelf> turn) {
        return shelf;
      }
    }
  }

  record NewShelf(List<PricedHold> holds) {
    record PricedHold(long units, @Added("0") long cents) {}

    record Take() implements Step<NewShelf> {
      @Override
      public NewShelf apply(NewShelf shelf, Turn<NewShelf> turn) {
        return new NewShelf(List.of(new PricedHold(1, 250)));
      }

      @Override
      public NewShelf undo(NewShelf shelf, Turn<NewShelf> turn) {
        return shelf;
      }
    }
  }

  /** It stores the same as the old one, and has another step. */
  record BusyShelf(List<OldShelf.Hold> holds) {
    record Take() implements Step<BusyShelf> {
      @Override
      public BusyShelf apply(BusyShelf shelf, Turn<BusyShelf> turn) {
        return shelf;
      }

      @Override
      public BusyShelf undo(BusyShelf shelf, Turn<BusyShelf> turn) {
        return shelf;
      }
    }

    record Reserve() implements Step<BusyShelf> {
      @Override
      public BusyShelf apply(BusyShelf shelf, Turn<BusyShelf> turn) {
        return shelf;
      }

      @Override
      public BusyShelf undo(BusyShelf shelf, Turn<BusyShelf> turn) {
        return shelf;
      }
    }
  }

  private static final App OLD = app(new OldShelf(List.of()), new OldShelf.Take());
  private static final App NEW = app(new NewShelf(List.of()), new NewShelf.Take());

  private static App app(Record shelf, Step<?> take) {
    return app(
        shelf,
        Saga.of(
            "buy",
            String.class,
            plan ->
                plan.deadline(DEADLINE).step("take", (key, done) -> take.to(key)).within(LIMIT)));
  }

  private static App app(Record shelf, Saga<String, ?> buy) {
    Saga<String, ?> line = parent("line", buy);
    return App.named("shop")
        .object("shelf", shelf)
        .saga(buy)
        .saga(line)
        .saga(parent("basket", line));
  }

  private static Saga<String, ?> parent(String name, Saga<String, ?> child) {
    return Saga.of(
        name,
        String.class,
        plan -> plan.deadline(DEADLINE).child("part", child, (key, done) -> key).within(LIMIT));
  }

  private final Cluster cluster = new Cluster(OLD, new Layout(3, 1, 6, Settings.DEFAULT), 1, null);
  private String saga = "buy";
  private int started;

  /** Buys from every shelf once a second, for longer than a saga may take. */
  private void load(Node through) {
    for (int second = 0; second < DEADLINE.toSeconds() + 8; second++) {
      for (int shelf = 0; shelf < SHELVES; shelf++) {
        through.submit(List.of(start(started++, 0)), answers -> {});
      }
      cluster.time().runFor(1000);
    }
  }

  private Request start(int number, int waitMillis) {
    return Request.start(saga, "o" + number, Json.write("s" + number % SHELVES), waitMillis);
  }

  private void restart(int index, App build) {
    Node through = cluster.node((index + 1) % 3);
    cluster.node(index).crash();
    load(through);
    cluster.node(index).install(build);
    cluster.node(index).start();
    load(through);
  }

  private void assertAllCompleted() {
    assertThat(outcomes()).allMatch(outcome -> outcome.contains("completed"));
  }

  private List<String> outcomes() {
    return IntStream.range(0, started)
        .mapToObj(number -> cluster.ask(cluster.node(0), start(number, 20_000)))
        .map(answer -> new String(answer.body(), UTF_8))
        .toList();
  }

  private long shardsLedBy(int node) {
    return cluster.leaders().values().stream().filter(shard -> shard.leader() == node).count();
  }

  @Test
  void whenEachNodeRestartsInTurn() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    for (int node = 0; node < 3; node++) {
      restart(node, NEW);
    }

    assertAllCompleted();
  }

  @Test
  void orWhenTheBuildSendsANewStepInstead() {
    App busy = app(new BusyShelf(List.of()), new BusyShelf.Reserve());
    cluster.time().runUntil(cluster::healthy, 60_000);
    for (int node = 0; node < 3; node++) {
      restart(node, busy);
    }

    assertAllCompleted();
  }

  @Test
  void orWhenOnlyOneBuildHasTheStepsTimeLimit() {
    App unlimited =
        app(
            new OldShelf(List.of()),
            Saga.of(
                "buy",
                String.class,
                plan ->
                    plan.deadline(DEADLINE)
                        .step("take", (key, done) -> new OldShelf.Take().to(key))));
    App busy = app(new BusyShelf(List.of()), new BusyShelf.Reserve());
    cluster.time().runUntil(cluster::healthy, 60_000);
    for (int node = 0; node < 3; node++) {
      restart(node, unlimited);
    }
    for (int node : List.of(0, 0, 1, 2)) {
      restart(node, busy);
    }

    assertAllCompleted();
  }

  @Test
  void butDeadlinesRunAgainOnceABuildWithoutThatStepIsAnnounced() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    restart(0, app(new BusyShelf(List.of()), new BusyShelf.Reserve()));

    byte[] rollback = Json.write(new Announcement(new Catalog(OLD).manifest(), true, false));
    cluster.ask(cluster.node(1), new Request.Cluster("announce", "", rollback));
    cluster.time().runFor(3 * DEADLINE.toMillis());

    assertThat(outcomes())
        .anyMatch(outcome -> outcome.contains("compensated"))
        .noneMatch(outcome -> outcome.contains("running"));
  }

  record Till() {
    record Pay() implements Step<Till> {
      @Override
      public Till apply(Till till, Turn<Till> turn) {
        return till;
      }

      @Override
      public Till undo(Till till, Turn<Till> turn) {
        return till;
      }
    }
  }

  /** It has another step, and adds a field to the old one. */
  record NotedTill() {
    record Open() implements Step<NotedTill> {
      @Override
      public NotedTill apply(NotedTill till, Turn<NotedTill> turn) {
        return till;
      }

      @Override
      public NotedTill undo(NotedTill till, Turn<NotedTill> turn) {
        return till;
      }
    }

    record Pay(Optional<String> note) implements Step<NotedTill> {
      @Override
      public NotedTill apply(NotedTill till, Turn<NotedTill> turn) {
        return till;
      }

      @Override
      public NotedTill undo(NotedTill till, Turn<NotedTill> turn) {
        return till;
      }
    }
  }

  private static App paying(Record till, Step<?> first, Step<?> second) {
    return app(
        till,
        Saga.of(
            "buy",
            String.class,
            plan -> {
              plan.deadline(DEADLINE).step("first", (key, done) -> first.to(key));
              return plan.step("second", (key, done) -> second.to("next-" + key));
            }));
  }

  @Test
  void soShouldThoseOfASagaThatWouldNeedTheMissingStepsUndo() {
    App old = paying(new Till(), new Till.Pay(), new Till.Pay());
    App noted = paying(new NotedTill(), new NotedTill.Open(), new NotedTill.Pay(Optional.of("x")));
    for (int node = 0; node < 3; node++) {
      cluster.time().runUntil(cluster::healthy, 60_000);
      cluster.node(node).crash();
      cluster.node(node).install(old);
      cluster.node(node).start();
    }
    cluster.time().runUntil(cluster::healthy, 60_000);
    restart(0, noted);
    assertThat(needs()).contains("undo of shelf.open");

    byte[] rollback = Json.write(new Announcement(new Catalog(old).manifest(), true, true));
    cluster.ask(cluster.node(1), new Request.Cluster("announce", "", rollback));
    cluster.time().runFor(6 * DEADLINE.toMillis());

    OpenBug.expect(
        "a rollback and a saga that applied a new step wait for each other",
        () -> assertThat(needs()).doesNotContain("shelf.open"),
        () -> assertThat(needs()).contains("undo of shelf.open"));
  }

  /** The code that stored work needs, as the check before a deploy reads it. */
  private String needs() {
    StringBuilder all = new StringBuilder();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page =
          Json.tree(cluster.ask(cluster.node(1), Request.ListNeeds.from(cursor)).body());
      all.append(page.path("needs"));
      cursor = page.hasNonNull("next") ? page.get("next").asString() : null;
    }
    return all.toString();
  }

  @ParameterizedTest
  @ValueSource(strings = {"buy", "basket"})
  void orWhenTheOnlyUpgradedNodeFailsAndOldOnesTakeOver(String plan) {
    saga = plan;
    cluster.time().runUntil(cluster::healthy, 60_000);
    restart(0, NEW);

    restart(0, NEW);

    assertAllCompleted();
  }

  @Test
  void butDeadlinesRunAgainOnceTheNewBuildHasBeenForcedOut() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    restart(0, NEW);

    restart(0, OLD);

    assertThat(outcomes())
        .anyMatch(outcome -> outcome.contains("compensated"))
        .noneMatch(outcome -> outcome.contains("running"));
  }

  @Test
  void orWhenAnOldNodeComesBackForShardsThatNewOnesHaveLed() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    restart(0, NEW);
    restart(1, NEW);

    restart(2, OLD);
    assertThat(shardsLedBy(2)).isZero();
    restart(2, NEW);

    assertAllCompleted();
    assertThat(shardsLedBy(2)).as("it has its share again").isEqualTo(2);
  }
}
