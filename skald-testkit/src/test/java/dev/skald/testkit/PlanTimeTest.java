package dev.skald.testkit;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Plan;
import dev.skald.api.Refusal;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A plan's times mean the same however late its timers run, and wherever in a tree. */
class PlanTimeTest {
  /** It takes one call at a time, and answers after the time that the call names. */
  record Hotel(Function<Integer, CompletionStage<String>> answer) {
    record Book(int millis) implements ExternalStep<Hotel, String> {
      @Override
      public CompletionStage<String> run(Hotel hotel, Attempt attempt) {
        return hotel.answer.apply(millis);
      }

      @Override
      public CompletionStage<?> undo(Hotel hotel, String booking, Attempt attempt) {
        return CompletableFuture.completedStage(true);
      }
    }
  }

  /** It declines the first charge. */
  record Till(List<String> charged, Function<Integer, CompletionStage<String>> after) {
    record Charge(String card) implements ExternalStep<Till, String> {
      @Override
      public CompletionStage<String> run(Till till, Attempt attempt) {
        till.charged.add(card);
        return till.charged.size() == 1 || card.equals("empty")
            ? till.after
                .apply(card.equals("slow") ? 9300 : 1)
                .thenCompose(
                    unused -> CompletableFuture.failedStage(Refusal.keyChecked("no funds")))
            : CompletableFuture.completedStage(card);
      }

      @Override
      public CompletionStage<?> undo(Till till, String charge, Attempt attempt) {
        return CompletableFuture.completedStage(true);
      }
    }
  }

  private static final Saga<Integer, String> STAY =
      Saga.of("stay", Integer.class, plan -> plan.step("book", (in, done) -> new Hotel.Book(in)));

  private static final class Agency {
    final Till till = new Till(new ArrayList<>(), this::after);
    final Cluster cluster;

    <O> Agency(Function<Plan<Integer>, Result<O>> plan) {
      App app =
          App.named("agency")
              .service(
                  Service.of("hotel", Hotel.class, new Hotel(this::after))
                      .withKeyLifetime(Duration.ofHours(3))
                      .withLimits(0, 1))
              .service(Service.of("till", Till.class, till).withKeyLifetime(Duration.ofHours(3)))
              .saga(STAY)
              .saga(Saga.of("trip", Integer.class, plan));
      cluster = new Cluster(app, new Layout(1, 1, 1, Settings.DEFAULT), 1, null);
      cluster.time().runUntil(cluster::healthy, 60_000);
      cluster.time().runFor(3000);
    }

    CompletionStage<String> after(int millis) {
      var answer = new CompletableFuture<String>();
      cluster.time().afterMillis(millis, () -> answer.complete("booked"));
      return answer;
    }

    Response ask(Request request) {
      return cluster.ask(cluster.node(0), request);
    }

    JsonNode runTrip(int millis) {
      assertThat(ask(Request.start("trip", "t", Json.write(0), 0)).status()).isIn(200, 202);
      cluster.time().runFor(millis);
      return Json.tree(ask(Request.inspect("trip", "t")).body());
    }

    /** Asks this of trips whose timers, after an outage, are behind several batches of others. */
    List<Response> askAfterOutage(int millis, Function<String, Request> request) {
      for (String batch : List.of("a", "b", "c", "d", "e", "f", "g", "h")) {
        askEach(batch, id -> Request.start("trip", id, Json.write(0), 0));
      }
      cluster.node(0).pause();
      cluster.time().runFor(millis);
      cluster.time().afterMillis(100, cluster.node(0)::resume);
      return askEach("h", request);
    }

    List<Response> askEach(String batch, Function<String, Request> request) {
      List<Response> answers = new ArrayList<>();
      var ids = IntStream.range(0, 1000).mapToObj(i -> batch + i + "-".repeat(200));
      cluster.node(0).submit(ids.map(request).toList(), answers::addAll);
      cluster.time().runUntil(() -> !answers.isEmpty(), 60_000);
      return answers;
    }
  }

  @Test
  void aWaitThatHasRunOutTakesNoSignal() {
    var agency = new Agency(plan -> plan.awaitSignal("go", Integer.class, ofSeconds(30)));

    assertThat(agency.askAfterOutage(40_000, id -> Request.signal("trip", id, "go", Json.write(1))))
        .extracting(Response::status)
        .containsOnly(409);
  }

  @Test
  void anOptionalWaitLeadsOnAfterAnOutageLongerThanTheDeadline() {
    var agency = new Agency(plan -> plan.awaitSignalOrContinue("go", Integer.class, ofSeconds(30)));
    agency.runTrip(1000);
    agency.cluster.node(0).pause();
    agency.cluster.time().runFor(120_000);
    agency.cluster.node(0).resume();

    assertThat(agency.runTrip(5000).path("status").asString()).isEqualTo("completed");
  }

  @Test
  void aChildRunsOnWhileItsRootsDeadlineStandsStill() {
    var agency =
        new Agency(
            plan -> {
              plan.deadline(ofSeconds(4)).child("stay", STAY, (in, done) -> 7000);
              return plan.alongside()
                  .step("charge", (in, done) -> new Till.Charge("own"))
                  .retryRefusals(ofSeconds(20));
            });

    assertThat(agency.runTrip(30_000).path("status").asString()).isEqualTo("completed");
  }

  @Test
  void theRootsDeadlineUndoesASlowChildWhichStillCantBeCancelled() {
    var agency =
        new Agency(plan -> plan.deadline(ofSeconds(4)).child("stay", STAY, (in, done) -> 7000));

    for (String status : List.of("compensating", "compensated")) {
      assertThat(agency.runTrip(5000).path("status").asString()).isEqualTo(status);
      assertThat(agency.ask(Request.cancel("stay", "t~trip.stay")).status()).isEqualTo(409);
    }
  }

  @Test
  void aCallThatWasTooNearItsDeadlineIsMadeOnceThatMoves() {
    var agency =
        new Agency(
            plan -> {
              plan.deadline(ofSeconds(10)).step("book", (in, done) -> new Hotel.Book(1));
              return plan.alongside()
                  .step("charge", (in, done) -> new Till.Charge("slow"))
                  .retryRefusals(ofSeconds(5));
            });
    agency.ask(Request.start("stay", "warm", Json.write(1), 10_000));
    agency.ask(Request.start("stay", "ahead", Json.write(8600), 0));
    agency.cluster.time().runFor(50);

    assertThat(agency.runTrip(40_000).path("status").asString()).isEqualTo("completed");
  }

  @Test
  void aRoundThatIsLeftOutTakesNoOtherRuleWithIt() {
    var agency =
        new Agency(
            plan ->
                plan.step("charge", (in, done) -> new Till.Charge("own"))
                    .retryRefusalsIf("unavailable"::equals, ofDays(1))
                    .retryRefusalsIf("no funds"::equals, ofSeconds(1))
                    .orElse("spare", (in, done) -> new Till.Charge("spare")));
    agency.runTrip(5000);

    assertThat(agency.till.charged).containsExactly("own", "own");
  }

  @Test
  void theRoundThatFollowsARestIsTheOneThatWasChosen() {
    var agency =
        new Agency(
            plan ->
                plan.step("charge", (in, done) -> new Till.Charge("empty"))
                    .retryRefusalsIf("unavailable"::equals, ofSeconds(1), ofSeconds(1))
                    .retryRefusalsIf("no funds"::equals, ofSeconds(1))
                    .orElse("spare", (in, done) -> new Till.Charge("spare")));
    agency.runTrip(10_000);

    assertThat(agency.till.charged).containsExactly("empty", "empty", "spare");
  }
}
