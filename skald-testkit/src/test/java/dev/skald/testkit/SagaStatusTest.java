package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What clients and operators are told of a saga. */
class SagaStatusTest {
  record Purse() {
    record Pay(boolean refuses) implements Step<Purse> {
      @Override
      public Purse apply(Purse purse, Turn<Purse> turn) throws Refusal {
        if (refuses) {
          throw new Refusal("declined");
        }
        return purse;
      }

      @Override
      public Purse undo(Purse purse, Turn<Purse> turn) {
        throw new IllegalStateException("stuck");
      }
    }
  }

  private static final App PLAIN = App.named("shop").object("purse", new Purse());
  private Cluster cluster;

  private void run(App app, int nodes) {
    cluster = new Cluster(app, new Layout(nodes, 1, 1, Settings.DEFAULT), 1, null);
    cluster.time().runUntil(cluster::healthy, 60_000);
  }

  private Response ask(Request request) {
    cluster.time().runFor(5000);
    return cluster.ask(cluster.node(0), request);
  }

  private static Request start(String id) {
    return Request.start("buy", id, Json.write(""), 1000);
  }

  @Test
  void aNewerInternalVersionShutsOutOnlyNewSagas() {
    App open =
        PLAIN.saga(
            Saga.of(
                "buy",
                1,
                String.class,
                plan -> plan.awaitSignal("paid", Boolean.class, Duration.ofDays(1))));
    run(open, 1);
    ask(start("a"));
    ask(start("b"));
    cluster.node(0).crash();
    cluster
        .node(0)
        .install(
            open.saga(
                Saga.of(
                    "buy",
                    2,
                    String.class,
                    plan ->
                        plan.internal().awaitSignal("paid", Boolean.class, Duration.ofDays(1)))));
    cluster.node(0).start();
    Request paid = Request.signal("buy", "a", "paid", Json.write(true));

    assertThat(List.of(paid, paid, start("a"), Request.cancel("buy", "b"), start("c")))
        .map(request -> ask(request).status())
        .containsExactly(200, 200, 200, 200, 404);
  }

  @Test
  void itsStepIsTheFallbackThatWasRefused() {
    run(
        PLAIN.saga(
            Saga.of(
                "buy",
                String.class,
                plan ->
                    plan.step("wallet", (in, done) -> new Purse.Pay(true).to("a"))
                        .orElse("card", (in, done) -> new Purse.Pay(true).to("b")))),
        1);

    assertThat(Json.tree(ask(start("a")).body()).path("step").asString()).isEqualTo("card");
  }

  @Test
  void aStalledChildsRowNamesItsParent() {
    Saga<String, Void> part =
        Saga.of(
            "part",
            String.class,
            plan -> {
              plan.step("first", (in, done) -> new Purse.Pay(false).to("a"));
              return plan.step("second", (in, done) -> new Purse.Pay(true).to("b"));
            });
    run(
        PLAIN
            .saga(part)
            .saga(Saga.of("buy", String.class, plan -> plan.child("part", part, (in, done) -> in))),
        1);
    ask(start("a"));

    assertThat(
            Json.tree(ask(new Request.ListStalled(0, "", 10)).body()).findValuesAsString("parent"))
        .containsExactly("buy/a");
  }

  @Test
  void workThatALeaderCouldNotCommitIsNotCounted() {
    run(
        PLAIN.saga(
            Saga.of(
                "buy",
                String.class,
                plan -> plan.step("pay", (in, done) -> new Purse.Pay(false).to("a")))),
        3);
    cluster.time().runFor(5000);
    Network.Trap cut = cluster.network().trap(frame -> frame.kind() == Frames.Kind.REPLICATION);
    cluster.node(0).submit(List.of(start("a")), answers -> {});
    cluster.time().runFor(300);
    assertThat(completed()).isZero();

    cut.open();
    ask(start("a"));
    cluster.time().runFor(2000);

    assertThat(completed()).isEqualTo(1);
  }

  private long completed() {
    return cluster.leaders().values().stream()
        .mapToLong(shard -> shard.counters().get("sagasCompleted"))
        .sum();
  }
}
