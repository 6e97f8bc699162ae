package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.core.frame.Frames;
import dev.skald.core.json.Json;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.testkit.SagaRun.Status;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A build that shares the same total out anew among a plan's waits. */
class ShiftedTimesTest {
  private static final Duration SHORT = Duration.ofSeconds(5);
  private static final Duration LONG = Duration.ofHours(1);

  private static Saga<Boolean, ?> order(Duration pay, Duration review) {
    return Saga.of(
        "order",
        Boolean.class,
        plan -> {
          plan.deadline(SHORT);
          plan.awaitSignal("paid", Boolean.class, pay);
          plan.awaitSignalOrContinue("review", (large, done) -> large, Boolean.class, review);
          return plan.awaitSignal("packed", Boolean.class, SHORT);
        });
  }

  private final Saga<Boolean, ?> before = order(LONG, SHORT);
  private final Sim sim = Sim.of(App.named("shop").saga(before));

  private SagaRun<?> payAfterUpgrade(boolean large) {
    SagaRun<?> run = sim.start(before, "o", large);
    sim.upgrade(App.named("shop").saga(order(SHORT, LONG)));
    sim.advance(Duration.ofMinutes(30));
    assertThat(run.signal("paid", true)).isTrue();
    return run;
  }

  @Test
  void skippingAWaitTakesOffNoTimeThatWasAddedForAnother() {
    SagaRun<?> run = payAfterUpgrade(false);
    sim.advance(Duration.ofSeconds(2));
    run.signal("packed", true);

    assertThat(run.await()).isEqualTo(Status.COMPLETED);
  }

  private static Saga<Boolean, ?> confirmedOrder(Duration pay, Duration review) {
    return Saga.of(
        "order",
        Boolean.class,
        plan -> {
          plan.deadline(SHORT);
          plan.awaitSignal("confirmed", Boolean.class, SHORT);
          plan.awaitSignal("paid", Boolean.class, pay);
          plan.awaitSignalOrContinue("review", (large, done) -> large, Boolean.class, review);
          return plan.awaitSignal("packed", Boolean.class, SHORT);
        });
  }

  @Test
  void aRollbackTakesOffNoTimeThatTheOtherBuildsWaitHasUsed() {
    Saga<Boolean, ?> first = confirmedOrder(SHORT, LONG);
    Sim shop = Sim.of(App.named("shop").saga(first));
    SagaRun<?> run = shop.start(first, "o", false);
    shop.upgrade(App.named("shop").saga(confirmedOrder(Duration.ofMinutes(20), SHORT)));
    run.signal("confirmed", true);
    shop.advance(Duration.ofMinutes(1));
    shop.upgrade(App.named("shop").saga(first));
    assertThat(run.signal("paid", true)).isTrue();
    shop.advance(Duration.ofSeconds(2));
    run.signal("packed", true);

    assertThat(run.await()).isEqualTo(Status.COMPLETED);
  }

  record Depot(AtomicBoolean open) {
    record Ship() implements ExternalStep<Depot, String> {
      @Override
      public CompletionStage<String> run(Depot depot, Attempt attempt) {
        return depot.open.get()
            ? CompletableFuture.completedStage("shipped")
            : CompletableFuture.failedStage(new IOException("closed"));
      }

      @Override
      public CompletionStage<?> undo(Depot depot, String result, Attempt attempt) {
        return CompletableFuture.completedStage("recalled");
      }
    }
  }

  private static App shipping(Depot depot, Duration pay, Duration review) {
    return App.named("shop")
        .service(Service.of("depot", Depot.class, depot))
        .saga(
            Saga.of(
                "order",
                Boolean.class,
                plan -> {
                  plan.deadline(SHORT);
                  plan.awaitSignal("paid", Boolean.class, pay);
                  plan.awaitSignalOrContinue(
                      "review", (large, done) -> large, Boolean.class, review);
                  return plan.step("ship", (large, done) -> new Depot.Ship());
                }));
  }

  @Test
  @ExpectedToFail(
      "A saga from before format 3 has only the sum of its time-outs, which still agrees")
  void aSagaFromBeforeFormat3KeepsWhatItsEarlierWaitLeftOver() {
    Depot depot = new Depot(new AtomicBoolean());
    Cluster cluster =
        new Cluster(shipping(depot, LONG, SHORT), new Layout(3, 1, 1, Settings.DEFAULT), 1, null);
    // A node that has never reported keeps the cluster at format 2.
    Network.Trap silence =
        cluster.network().trap(frame -> frame.from() == 2 && frame.kind() == Frames.Kind.HEARTBEAT);
    cluster.time().runFor(5000);
    Node node = cluster.node(0);
    assertThat(cluster.ask(node, Request.start("order", "o", Json.write(false), 0)).status())
        .isEqualTo(202);
    App shifted = shipping(depot, SHORT, LONG);
    cluster.nodes().forEach(Node::crash);
    cluster.nodes().forEach(each -> each.install(shifted));
    silence.open();
    cluster.nodes().forEach(Node::start);
    cluster.time().runUntil(cluster::healthy, 60_000);
    assertThat(cluster.ask(node, Request.signal("order", "o", "paid", Json.write(true))).status())
        .isEqualTo(200);
    cluster.time().runFor(60_000);
    depot.open.set(true);
    cluster.time().runFor(300_000);

    byte[] report = cluster.ask(node, Request.inspect("order", "o")).body();
    assertThat(Json.tree(report).path("status").asString()).isEqualTo("completed");
  }

  @Test
  void aWaitThatHasGainedTimeIsNotCutShort() {
    SagaRun<?> run = payAfterUpgrade(true);
    sim.advance(LONG.plusSeconds(2));
    run.signal("packed", true);

    assertThat(run.await()).isEqualTo(Status.COMPLETED);
  }
}
