package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Unknown;
import dev.skald.testkit.Releases.Cents;
import dev.skald.testkit.Releases.V1;
import dev.skald.testkit.Releases.V2;
import dev.skald.testkit.SagaRun.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Upgrades and rollbacks, with work in flight. */
class DeploysTest {
  private static final int SEEDS = Integer.getInteger("seeds", 12);
  private static final int CARDS = 5;

  /** Only a build that has run may take a state's field away again. */
  private static Sim upgraded() {
    Sim sim = Sim.of(V1.app());
    sim.upgrade(V2.app());
    return sim;
  }

  private static List<SagaRun<Void>> buyOnEachCard(Sim sim, String round) {
    List<SagaRun<Void>> runs = new ArrayList<>();
    for (int card = 0; card < CARDS; card++) {
      runs.add(sim.start(V1.BUY, round + card, new V1.Order("c" + card, 1)));
    }
    return runs;
  }

  @Test
  void noPurchaseIsUndoneAndNothingIsLostThroughAnUpgradeAndARollbackUnderFaults() {
    Sim.explore(
        SEEDS,
        V1::app,
        sim -> {
          List<SagaRun<Void>> runs = new ArrayList<>(buyOnEachCard(sim, "before"));
          Deployment up = sim.deploy(V2.app());
          for (int node = 0; node < 2; node++) {
            up.nextNode();
            runs.addAll(buyOnEachCard(sim, "up" + node));
          }
          up.finish();
          for (int card = 0; card < CARDS; card++) {
            runs.add(sim.start(V2.BUY, "new" + card, new V1.Order("c" + card, 1)));
          }
          Deployment back = sim.deploy(V1.app());
          for (int node = 0; back.nextNode(); node++) {
            runs.addAll(buyOnEachCard(sim, "back" + node));
          }
          sim.settle();
          assertThat(runs).allMatch(run -> run.status() == Status.COMPLETED);

          sim.upgrade(V2.app());
          for (int card = 0; card < CARDS; card++) {
            // Only the purchases made while every node had the second plan earned a point.
            assertThat(sim.state(V2.Card.class, "c" + card)).isEqualTo(new V2.Card(7, 1));
          }
          assertThat(sim.stalled()).isEmpty();
        });
  }

  @Test
  void aStepWhoseHandlerIsMissingWaitsAndIsAppliedOrFencedExactlyOnce() {
    Sim.explore(
        SEEDS,
        V1::app,
        sim -> {
          Deployment deployment = sim.deploy(V2.with(List.of(V2.BUY_1_REWARDING)));
          deployment.nextNode();
          List<SagaRun<Void>> runs = new ArrayList<>();
          for (int i = 0; i < 4; i++) {
            runs.addAll(buyOnEachCard(sim, "round" + i));
          }
          deployment.nextNode();
          int cancelled = 0;
          for (SagaRun<Void> run : runs.subList(0, runs.size() / 2)) {
            cancelled += run.cancel() ? 1 : 0;
          }
          deployment.finish();
          sim.settle();

          long applied = 0;
          for (int card = 0; card < CARDS; card++) {
            V2.Card state = sim.state(V2.Card.class, "c" + card);
            applied += state.spent() + state.points();
          }
          assertThat(applied).isEqualTo(runs.size() - cancelled);
          assertThat(runs).filteredOn(run -> run.status() == Status.COMPENSATED).hasSize(cancelled);
        });
  }

  @Test
  void anOlderBuildCarriesAddedFieldsOfStateAndOfCollections() throws Refusal {
    Sim sim = upgraded();
    sim.send(new V2.Card.Bonus(), "ann");
    sim.send(new V2.Card.Charge(5, 0), "ann");

    sim.upgrade(V1.app());
    sim.send(new V1.Card.Charge(2, 0), "ann");
    sim.send(new V1.Card.Charge(3, 0), "ann");
    assertThat(sim.state(V1.Card.class, "ann")).isEqualTo(new V1.Card(10));

    sim.upgrade(V2.app());
    assertThat(sim.state(V2.Card.class, "ann")).isEqualTo(new V2.Card(10, 100));
    assertThat(sim.call(new V2.Card.LastVisit(), "ann")).isEqualTo(new V2.Visit(3, "vip"));
  }

  @Test
  void everyKindOfStoredValueIsMigratedExactlyOnce() throws Refusal {
    Sim sim = Sim.of(V1.app());
    sim.send(new V1.Card.Charge(1, 0), "ann");
    sim.send(new V1.Card.Charge(2, 5), "ann");
    sim.start(V1.HELD, "old", new V1.Order("ann", 4));
    sim.advance(Duration.ofMinutes(1));

    sim.upgrade(Cents.app());
    sim.send(new Cents.Card.Hold("new", 7), "ann");
    sim.advance(Duration.ofHours(6));
    for (String id : List.of("old", "new")) {
      sim.saga(Cents.HELD, id).signal("go", true);
    }
    sim.settle();

    assertThat(sim.state(Cents.Card.class, "ann").cents()).isEqualTo(100 + 200 + 2 * 400 + 7);
    assertThat(sim.state(Cents.Card.class, "other").cents()).isEqualTo(2 * 7);
    assertThat(sim.call(new Cents.Card.Visits(), "ann")).isEqualTo(new Cents.Visit(2));
    assertThat(sim.saga(Cents.HELD, "old").result(Cents.Receipt.class))
        .isEqualTo(new Cents.Receipt(400));
  }

  @Test
  void aRollbackPastAMigrationIsRefusedAndIfForcedItsWorkIsListedAndWaits() throws Refusal {
    Sim sim = Sim.of(Cents.app());
    sim.send(new Cents.Card.Charge(5), "ann");
    assertThatThrownBy(() -> sim.upgrade(V1.app()))
        .hasMessageContaining("migration 1 of the state of card")
        .hasMessageContaining("migration 1 of Releases.Cents.Order");

    sim.forceDeploy(V1.app()).finish();
    assertThatThrownBy(() -> sim.send(new V1.Card.Charge(1, 0), "ann")).hasMessageContaining("500");
    SagaRun<Void> purchase = sim.start(V1.BUY, "b", new V1.Order("ann", 1));
    sim.advance(Duration.ofMinutes(1));
    assertThat(sim.stalled())
        .hasSize(2)
        .allMatch(line -> line.contains("migrations"))
        .anyMatch(line -> line.startsWith("card/ann: state"))
        .anyMatch(line -> line.startsWith("buy/b: saga"));

    sim.upgrade(Cents.app().saga(centsBuy()));
    assertThat(purchase.await()).isEqualTo(Status.COMPLETED);
    assertThat(sim.state(Cents.Card.class, "ann").cents()).isEqualTo(105);
    assertThat(sim.stalled()).isEmpty();
  }

  private static Saga<Cents.Order, Void> centsBuy() {
    return Saga.of(
        "buy",
        Cents.Order.class,
        plan ->
            plan.step(
                "spend", (order, done) -> new Cents.Card.Spend(order.cents()).to(order.card())));
  }

  @Test
  void aRenamedFieldIsRefusedAndIfForcedIsNotTakenForANewOne() throws Refusal {
    Sim sim = Sim.of(V1.app());
    sim.send(new V1.Card.Charge(5, 0), "ann");
    assertThatThrownBy(() -> sim.upgrade(Cents.withoutMigrations()))
        .hasMessageContaining("the state of card at /spent without a migration");

    sim.forceDeploy(Cents.withoutMigrations()).finish();
    assertThatThrownBy(() -> sim.state(Cents.Card.class, "ann"))
        .hasMessageContaining("a renamed field needs a migration");
  }

  @Test
  void aRollbackThatWouldStrandASagaOrAScheduleIsRefusedAndChangesNothing() throws Refusal {
    Sim sim = upgraded();
    SagaRun<Boolean> gift = sim.start(V2.GIFT, "g", new V1.Order("ann", 1));
    sim.send(new V2.Card.Charge(0, 5), "ann");

    assertThatThrownBy(() -> sim.upgrade(V1.app()))
        .hasMessageContaining("handler card.bonus, needed by 1")
        .hasMessageContaining("plan 1 of gift");
    assertThat(sim.start(V2.BUY, "b", new V1.Order("ann", 1)).await()).isEqualTo(Status.COMPLETED);
    assertThat(sim.state(V2.Card.class, "ann").points()).isEqualTo(1);

    sim.forceDeploy(V1.app()).finish();
    sim.advance(Duration.ofSeconds(1));
    assertThat(sim.stalled()).singleElement().asString().contains("gift/g", "lacks version 1");

    sim.upgrade(V2.app());
    sim.advance(Duration.ofSeconds(1));
    assertThat(sim.stalled()).isEmpty();
    gift.signal("go", true);
    assertThat(gift.await()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void onceARollbackIsAnnouncedNoWorkIsMadeThatItWouldStrand() throws Refusal {
    App withoutSecondPlan = V2.with(List.of(V2.BUY_1));
    Sim sim = upgraded();
    sim.deploy(withoutSecondPlan);
    sim.send(new V2.Card.Reorder("r"), "ann");
    sim.settle();
    assertThat(sim.state(V2.Card.class, "ann"))
        .as("by the first plan")
        .isEqualTo(new V2.Card(1, 0));

    sim.deploy(V1.app());
    assertThatThrownBy(() -> sim.send(new V2.Card.Charge(0, 5), "ann"))
        .hasMessageContaining("429")
        .hasMessageContaining("handler card.bonus");
  }

  @Test
  void aTestCannotNameAPlanThatClientsWouldNotGet() {
    Sim sim = Sim.of(V2.app());
    assertThatThrownBy(() -> sim.start(V2.BUY_1, "b", new V1.Order("ann", 1)))
        .hasMessageContaining("Clients start version 2 of buy, not version 1");
  }

  record Basket(List<V1.Visit> visits) {}

  @Test
  void aMigrationThatWouldBeMissedInsideAnotherValueFailsAtStartUp() {
    App app =
        App.named("shop")
            .object("basket", new Basket(List.of()))
            .migration(V1.Visit.class, Long.class, count -> new V1.Visit(count, Unknown.NONE));
    assertThatThrownBy(() -> Sim.of(app)).hasMessageContaining("Migrate the whole value");
  }
}
