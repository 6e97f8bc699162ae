package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Callback;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Outcome;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Sending new sagas back to an earlier version of their plan. */
class PlanRoutesTest {
  private static final Saga<String, Integer> FIRST = order(1, true);
  private static final Saga<String, Integer> SECOND = order(2, true);
  private static final Saga<String, Integer> THIRD = order(3, true);

  record Desk(int heard) {
    @Exposed
    record Start(boolean listens) implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        if (listens) {
          turn.start(SECOND, turn.key(), "", new Ended());
        } else {
          turn.start(SECOND, turn.key(), "");
        }
        return desk;
      }
    }

    record Ended() implements Callback<Desk, Integer> {
      @Override
      public Desk apply(Desk desk, Outcome<Integer> outcome, Turn<Desk> turn) {
        return new Desk(desk.heard + 1);
      }
    }
  }

  private static Saga<String, Integer> order(int version, boolean exposed) {
    return Saga.of(
        "order",
        version,
        String.class,
        plan ->
            (exposed ? plan : plan.internal())
                .awaitSignal("review", String.class, Duration.ofDays(2))
                .map(any -> version));
  }

  private static App app(Saga<?, ?>... plans) {
    App app = App.named("shop").object("desk", new Desk(0));
    for (Saga<?, ?> plan : plans) {
      app = app.saga(plan);
    }
    return app;
  }

  private static int review(SagaRun<Integer> run) {
    run.signal("review", "fine");
    return run.result(Integer.class);
  }

  @Test
  void aRouteOutlastsFaultsAndRestartsWhileTheLaterPlansSagasFinish() {
    Sim.explore(
        5,
        () -> app(FIRST, SECOND),
        sim -> {
          SagaRun<Integer> waiting = sim.start(SECOND, "before", "");
          sim.route(FIRST);
          sim.restart();

          assertThat(review(sim.start(FIRST, "routed", ""))).isEqualTo(1);
          assertThat(review(waiting)).isEqualTo(2);
          sim.clearRoute(FIRST);
          assertThat(review(sim.start(SECOND, "after", ""))).isEqualTo(2);
        });
  }

  @Test
  void aHandlersStartFollowsItUnlessACallbackExpectsTheNamedPlansResult() throws Refusal {
    Sim sim = Sim.of(app(FIRST, SECOND));
    sim.route(FIRST);
    sim.send(new Desk.Start(false), "alone");
    sim.send(new Desk.Start(true), "heard");
    sim.advance(Duration.ofSeconds(1));

    assertThat(review(sim.saga(FIRST, "alone"))).isEqualTo(1);
    assertThat(review(sim.saga(SECOND, "heard"))).isEqualTo(2);
  }

  @Test
  void itHoldsThroughUpgradesAndNoneMayLackItsPlan() {
    Sim sim = Sim.of(app(FIRST, SECOND));
    sim.route(FIRST);

    assertThatThrownBy(() -> sim.forceDeploy(app(SECOND, THIRD)))
        .hasMessageContaining("skald route order --clear");
    sim.upgrade(app(FIRST, THIRD));
    assertThat(review(sim.start(FIRST, "o", ""))).isEqualTo(1);
  }

  @Test
  void aRefusedRollbackSuggestsIt() {
    Sim sim = Sim.of(app(FIRST, SECOND));
    sim.start(SECOND, "o", "");

    assertThatThrownBy(() -> sim.upgrade(app(FIRST))).hasMessageContaining("skald route");
  }

  @Test
  void itMustLeadToAPlanThatClientsCanGoOnStarting() {
    Saga<String, Integer> internal = order(1, false);
    Sim sim = Sim.of(app(internal, SECOND, THIRD));

    assertThatThrownBy(() -> sim.route(order(4, true)))
        .hasMessageContaining("lacks plan 4 of order");
    assertThatThrownBy(() -> sim.route(internal)).hasMessageContaining("is internal");
    sim.deploy(app(THIRD));
    assertThatThrownBy(() -> sim.route(SECOND)).hasMessageContaining("lacks plan 2 of order");
  }
}
