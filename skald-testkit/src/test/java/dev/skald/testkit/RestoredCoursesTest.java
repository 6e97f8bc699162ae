package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.Refusal;
import dev.skald.api.Retry;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.host.RestoreCheck;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.deploy.PlanRoutes;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Pace;
import dev.skald.testkit.cluster.SecondLook;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Sagas that the lost cluster took another way than the restored one does. */
class RestoredCoursesTest {
  private static final Saga<Boolean, Boolean> WALLET_OR_CARD =
      Saga.of(
          "bill",
          Boolean.class,
          plan ->
              plan.step("wallet", (in, done) -> new Wallet.Debit().to("ada"))
                  .onRefused("card", (in, done, reason) -> new Cards.Charge())
                  .fellBack());

  private static final Saga<Boolean, String> WALLET_AND_CARD =
      Saga.of(
          "bill",
          Boolean.class,
          plan -> {
            plan.step("wallet", (in, done) -> new Wallet.Debit().to("ada"))
                .retryRefusals(Duration.ofMillis(100));
            return plan.step("card", (in, done) -> new Cards.Charge());
          });

  private static final Saga<Boolean, Boolean> CONFIRMED =
      Saga.of(
          "bill",
          Boolean.class,
          plan -> {
            plan.step("card", (in, done) -> new Cards.Charge());
            return plan.awaitSignal("go", Boolean.class, Duration.ofMinutes(1));
          });

  record Wallet(int balance) {
    record Debit() implements Step<Wallet> {
      @Override
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) throws Refusal {
        if (wallet.balance == 0) {
          throw new Refusal("too little");
        }
        return new Wallet(wallet.balance - 1);
      }

      @Override
      public Wallet undo(Wallet wallet, Turn<Wallet> turn) {
        return new Wallet(wallet.balance + 1);
      }
    }
  }

  record Cards(Set<String> ledger) {
    /** It has its effect in a way that Skald can't match with a lost cluster's. */
    record Tip(String way) implements Action<Cards, String> {
      @Override
      public CompletionStage<String> run(Cards cards, Attempt attempt) {
        URI service = URI.create("http://cards.test/");
        Supplier<CompletionStage<String>> post =
            () -> attempt.http(Http.post(service, this), answer -> "ok");
        return switch (way) {
          case "blocking" -> attempt.blocking(() -> "" + cards.ledger.add("own key"));
          case "fetch" -> attempt.fetch(Http.get(service)).thenCompose(found -> post.get());
          case "get" -> attempt.http(Http.get(service)).thenCompose(found -> post.get());
          default -> post.get();
        };
      }

      @Override
      public Retry retry(Retry usual) {
        return way.equals("once") ? usual.withMaxAttempts(1) : usual;
      }
    }

    record Charge() implements ExternalStep<Cards, String> {
      @Override
      public CompletionStage<String> run(Cards cards, Attempt attempt) {
        cards.ledger.add(attempt.idempotencyKey());
        return CompletableFuture.completedStage("ok");
      }

      @Override
      public CompletionStage<?> undo(Cards cards, String result, Attempt attempt) {
        return run(cards, attempt);
      }
    }
  }

  private final SequencedSet<String> ledger = new LinkedHashSet<>();
  private Cluster cluster = start(shop(), null);

  private static Saga<Boolean, String> bill(int version, String step) {
    return Saga.of(
        "bill", version, Boolean.class, plan -> plan.step(step, (in, done) -> new Cards.Charge()));
  }

  private App shop(Saga<?, ?>... sagas) {
    App app = App.named("shop").object("wallet", new Wallet(1));
    for (Saga<?, ?> saga : sagas) {
      app = app.saga(saga);
    }
    return app.service(
        Service.of("cards", Cards.class, new Cards(ledger)).withKeyLifetime(Duration.ofHours(3)));
  }

  private static Cluster start(App app, @Nullable Snapshot backup) {
    Cluster started = new Cluster(app, new Layout(1, 1, 1, Settings.DEFAULT), 1, null, backup);
    started.time().runUntil(started::healthy, 60_000);
    started.time().runFor(3000);
    return started;
  }

  private Snapshot backUpNew(Saga<?, ?>... sagas) throws IOException {
    cluster = start(shop(sagas), null);
    return new Snapshot.Taker(cluster).take();
  }

  private void restore(Snapshot backup) {
    cluster = start(cluster.app(), backup);
    cluster.time().skip(600_000);
    ask(new Request.ReleaseCalls(0, true));
  }

  private void restartOn(App build) {
    cluster.node(0).crash();
    cluster.node(0).install(build);
    cluster.node(0).start();
    cluster.time().runFor(5000);
  }

  private JsonNode ask(Request request) {
    JsonNode answer = Json.tree(cluster.ask(cluster.node(0), request).body());
    cluster.time().runFor(1000);
    return answer;
  }

  private String pay(String id) {
    ask(Request.start("bill", id, Json.write(true), 0));
    return ask(Request.inspect("bill", id)).path("status").asString();
  }

  private JsonNode stalled() {
    return ask(new Request.ListStalled(0, "", 10)).path("stalled");
  }

  private void endRecovery() {
    ask(new Request.EndRecovery(0, 0, false));
  }

  private void dismiss(JsonNode row) {
    Address owner = new Address("bill", row.path("key").asString());
    ask(new Request.Dismiss(owner, row.path("refused").asString()));
  }

  private void payUnderPlanOneAndRestore(Saga<?, ?>... sagas) throws IOException {
    Snapshot backup = backUpNew(sagas);
    ask(Request.cluster("route", "bill", Json.write(new PlanRoutes.Target(1))));
    assertThat(pay("a")).isEqualTo("completed");
    restore(backup);
  }

  private static JsonNode call(String step, String key, boolean stands) {
    return Json.tree(Json.write(Map.of("step", step, "key", key, "stands", stands)));
  }

  @Test
  void aCallWaitsIfAnotherPlanNamesItOtherwise() throws IOException {
    payUnderPlanOneAndRestore(bill(1, "charge"), bill(2, "pay"));

    assertThat(pay("a")).isEqualTo("running");

    JsonNode row = stalled().get(0);
    assertThat(row.path("otherKeys").findValuesAsString("key")).contains(ledger.getFirst());
    byte[] found = Json.write(Map.of("applied", true, "result", "ok"));
    ask(Request.resolve("bill", "a", row.path("call").asString(), found));
    assertThat(pay("a")).isEqualTo("completed");
    assertThat(ledger).hasSize(1);
  }

  @Test
  void soDoesThatOfAChildWhichAnotherPlanGivesAnotherId() throws IOException {
    Saga<Boolean, String> child =
        Saga.of("part", Boolean.class, plan -> plan.step("pay", (in, done) -> new Cards.Charge()));
    payUnderPlanOneAndRestore(
        child,
        Saga.of("bill", 1, Boolean.class, p -> p.child("one", child, (in, done) -> in)),
        Saga.of("bill", 2, Boolean.class, p -> p.child("two", child, (in, done) -> in)));

    assertThat(pay("a")).isEqualTo("running");
    assertThat(ledger).hasSize(1);
    assertThat(stalled().findValuesAsString("call")).hasSize(1);
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aFinalStepWaitsForTheOperatorWithoutStoppingItsShard() throws IOException {
    restore(
        backUpNew(
            Saga.of(
                "bill",
                Boolean.class,
                plan ->
                    plan.pointOfNoReturn()
                        .finish("wallet", (in, done) -> new Wallet.Debit().to("ada"))
                        .onRefused("card", (in, done, reason) -> new Cards.Charge())
                        .fellBack())));

    assertThat(pay("a")).isEqualTo("running");
    dismiss(stalled().get(0));
    assertThat(pay("a")).isEqualTo("completed");
  }

  @Test
  void aRestoreRefusesABuildThatLacksTheRoutedPlan() throws IOException {
    backUpNew(bill(1, "pay"), bill(2, "pay"));
    ask(Request.cluster("route", "bill", Json.write(new PlanRoutes.Target(1))));
    restore(new Snapshot.Taker(cluster).take());
    RestoreCheck check = new RestoreCheck(new Catalog(shop(bill(2, "pay"))).manifest());

    check.add(cluster.topology().shardOf(0), cluster.node(0).disk().copyOfStore(0));

    assertThat(check.obstacles()).singleElement().asString().contains("lacks plan 1 of bill");
  }

  @ParameterizedTest
  @ValueSource(strings = {"blocking", "fetch", "get", "once"})
  void aCallWaitsIfItsNameDoesNotMakeItsRepeatHarmless(String way) throws IOException {
    restore(
        backUpNew(
            Saga.of(
                "bill",
                Boolean.class,
                plan -> {
                  plan.pointOfNoReturn();
                  return plan.action("tip", (in, done) -> new Cards.Tip(way));
                })));
    cluster
        .outside()
        .serve(
            "cards.test",
            request -> {
              new FakeRequest(request).header("Idempotency-Key").ifPresent(ledger::add);
              return CompletableFuture.completedStage(FakeResponse.status(200));
            });

    assertThat(pay("a")).isEqualTo("running");
    ask(new Request.EndRecovery(0, 0, true));
    new Pace(cluster).advance(Duration.ofMinutes(5));

    assertThat(ledger).isEmpty();
    byte[] absent = Json.write(Map.of("applied", false, "repeat", true));
    SecondLook.resolve(
        sent -> cluster.ask(cluster.node(0), sent),
        Request.resolve("bill", "a", stalled().at("/0/call").asString(), absent));
    assertThat(pay("a")).isEqualTo("completed");
    assertThat(ledger).hasSize(1);
  }

  @Test
  void aCallWaitsThoughAnotherPlanDeclaresTheSameSteps() throws IOException {
    payUnderPlanOneAndRestore(pricedBill(1), pricedBill(2));

    assertThat(pay("a")).isEqualTo("running");
    assertThat(stalled().at("/0/otherKeys").findValuesAsString("key")).containsAll(ledger);
  }

  private static Saga<Boolean, String> pricedBill(int version) {
    return Saga.of(
        "bill",
        version,
        Boolean.class,
        plan -> {
          var price = plan.step("price", (in, done) -> new Cards.Charge());
          return plan.step(
              "pay",
              (in, done) -> {
                assertThat(done.get(price)).isEqualTo("ok");
                return new Cards.Charge();
              });
        });
  }

  @Test
  void noFunctionOfAStepThatIsNotReachedRuns() throws IOException {
    Set<Integer> ran = new LinkedHashSet<>();
    Saga<Boolean, String> child =
        Saga.of("part", Boolean.class, plan -> plan.step("pay", (in, done) -> new Cards.Charge()));
    IntFunction<Saga<Boolean, Void>> bill =
        version ->
            Saga.of(
                "bill",
                version,
                Boolean.class,
                plan -> {
                  var debit = plan.step("wallet", (in, done) -> new Wallet.Debit().to("ada"));
                  plan.require("check", (in, done) -> done.get(debit) != null, "no");
                  return plan.children(
                      "parts", child, (in, done) -> List.of(ran.add(version)), String::valueOf);
                });
    restore(backUpNew(child, bill.apply(1), bill.apply(2)));

    assertThat(pay("a")).isEqualTo("compensated");
    endRecovery();

    assertThat(ran).isEmpty();
    assertThat(stalled().findValuesAsString("child")).containsExactly("part/a~bill.parts.*");
  }

  @Test
  void anEntrySaysWhichCallsStandOnlyOnceItsSagaHasEnded() throws IOException {
    backUpNew(CONFIRMED);
    pay("a");
    cluster = start(cluster.app(), new Snapshot.Taker(cluster).take());
    ask(Request.cancel("bill", "a"));
    ask(Request.signal("bill", "a", "go", Json.write(true)));
    assertThat(stalled().findValuesAsString("what")).contains("reconcile-repeat");
    assertThat(stalled().findValues("stands")).isEmpty();

    cluster.time().skip(600_000);
    ask(new Request.ReleaseCalls(0, true));

    assertThat(pay("a")).isEqualTo("compensated");
    assertThat(stalled().at("/0/body/calls"))
        .containsExactly(call("card", ledger.getFirst(), false));
  }

  @Test
  void aCallWaitsAfterADeployButNotAfterARestartOrOnceTheRecoveryHasEnded() throws IOException {
    Snapshot backup = backUpNew(bill(1, "charge"));
    List.of("a", "b").forEach(this::pay);
    restore(backup);

    restartOn(cluster.app());
    assertThat(pay("a")).isEqualTo("completed");
    restartOn(shop(bill(2, "pay")));
    assertThat(pay("b")).isEqualTo("running");

    assertThat(ledger).hasSize(2);
    assertThat(stalled().toString()).contains("under another key");
    endRecovery();
    assertThat(pay("c")).isEqualTo("completed");
  }

  @Test
  void aSagaWaitsWithItsFallbacksKeyIfItsFirstTryIsApplied() throws IOException {
    Snapshot backup = backUpNew(WALLET_OR_CARD);
    List.of("a", "b").forEach(this::pay);
    restore(backup);

    pay("b");
    new Pace(cluster).advance(Duration.ofHours(1));
    restartOn(cluster.app());

    assertThat(pay("b")).isEqualTo("running");
    JsonNode row = stalled().get(0);
    assertThat(row.at("/body/calls")).containsExactly(call("card", ledger.getFirst(), false));
    dismiss(row);
    assertThat(pay("b")).isEqualTo("completed");
    assertThat(pay("a")).as("one that comes to its last try").isEqualTo("completed");
    assertThat(stalled()).isEmpty();
  }

  @Test
  void aCancelThatIsRepeatedTooLateIsListedAtOnce() throws IOException {
    Snapshot backup = backUpNew(CONFIRMED);
    pay("a");
    ask(Request.cancel("bill", "a"));
    restore(backup);
    pay("a");
    ask(Request.signal("bill", "a", "go", Json.write(true)));
    assertThat(stalled()).isEmpty();

    ask(Request.cancel("bill", "a"));

    assertThat(stalled().at("/0/body/calls"))
        .containsExactly(call("card", ledger.getFirst(), true));
  }

  @Test
  void aSagaThatHadTimedOutIsListedOnceTheRecoveryHasEnded() throws IOException {
    Snapshot backup = backUpNew(CONFIRMED);
    pay("a");
    new Pace(cluster).advance(Duration.ofMinutes(2));
    assertThat(ledger.getLast()).isEqualTo(ledger.getFirst() + "-undo");
    restore(backup);
    pay("a");
    ask(Request.signal("bill", "a", "go", Json.write(true)));

    endRecovery();

    JsonNode row = stalled().get(0);
    assertThat(row.at("/body/calls")).containsExactly(call("card", ledger.getFirst(), true));
    ask(Request.retry("bill", "a"));
    assertThat(stalled()).hasSize(1);
    dismiss(row);
    assertThat(stalled()).isEmpty();
  }

  @Test
  void soIsOneThatIsRefusedBeforeItsLostChargeButNotANewOne() throws IOException {
    Snapshot backup = backUpNew(WALLET_AND_CARD);
    pay("a");
    restore(backup);
    assertThat(pay("b")).isEqualTo("completed");
    assertThat(pay("a")).isEqualTo("compensated");

    endRecovery();
    pay("new");

    assertThat(stalled())
        .hasSize(2)
        .filteredOn(row -> row.path("key").asString().equals("a"))
        .flatMap(row -> row.at("/body/calls").values())
        .filteredOn(entry -> entry.path("step").asString().equals("card"))
        .containsExactly(call("card", ledger.getFirst(), false));
  }
}
