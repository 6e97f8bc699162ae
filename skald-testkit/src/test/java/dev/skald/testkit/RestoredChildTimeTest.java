package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Refusal;
import dev.skald.api.Retry;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The time that a child has in a tree which a restore has left in doubt. */
class RestoredChildTimeTest {
  record Gate(boolean open) {
    @Exposed
    record Open() implements Event<Gate> {
      @Override
      public Gate apply(Gate gate, Turn<Gate> turn) {
        return new Gate(true);
      }
    }

    record Pass() implements Step<Gate> {
      @Override
      public Gate apply(Gate gate, Turn<Gate> turn) throws Refusal {
        if (!gate.open) {
          throw new Refusal("it is shut");
        }
        return gate;
      }

      @Override
      public Gate undo(Gate gate, Turn<Gate> turn) {
        return gate;
      }
    }
  }

  static final class Bank {
    final CompletableFuture<String> answer = new CompletableFuture<>();

    record Charge() implements ExternalStep<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        String key = attempt.idempotencyKey();
        return bank.answer.thenApply(ok -> key);
      }

      @Override
      public CompletionStage<?> undo(Bank bank, String result, Attempt attempt) {
        return run(bank, attempt);
      }
    }
  }

  private static final Saga<String, String> PART =
      Saga.of("part", String.class, plan -> plan.step("charge", (in, done) -> new Bank.Charge()));

  private static final Saga<String, String> WAITING_PART =
      Saga.of(
          "part",
          String.class,
          plan -> {
            plan.awaitSignalOrContinue("hurry", Boolean.class, Duration.ofSeconds(1));
            return plan.step("charge", (in, done) -> new Bank.Charge());
          });

  private static Saga<String, Void> trip(Saga<String, String> part) {
    return Saga.of(
        "trip",
        String.class,
        plan -> {
          plan.deadline(Duration.ofSeconds(4));
          plan.step("pass", (gate, done) -> new Gate.Pass().to(gate))
              .retryRefusals(Duration.ofSeconds(1), Duration.ofSeconds(20));
          return plan.alongside().child("part", part, (in, done) -> in);
        });
  }

  @Test
  void itRunsOnWhileAStepBesideItRests() throws IOException {
    assertThat(travel(PART, false).path("status").asString()).isEqualTo("completed");
    assertThat(travel(PART, true).path("status").asString()).isEqualTo("completed");
  }

  @Test
  void soDoesOneThatHasWaited() throws IOException {
    assertThat(travel(WAITING_PART, false).path("status").asString()).isEqualTo("completed");
    assertThat(travel(WAITING_PART, true).path("status").asString()).isEqualTo("completed");
  }

  @Test
  void theRootStillRunsOutOfTimeOnceItsChildIsNoLongerHeldUp() throws IOException {
    JsonNode trip = travel(WAITING_PART, true, 400_000);

    assertThat(trip.path("status").asString()).isEqualTo("compensated");
    assertThat(trip.path("reason").asString()).isEqualTo("it was not decided within 4000 ms");
  }

  @Test
  void aSagaWaitsForItsClientsRepeatThoughNoServiceIsDeclared() throws IOException {
    Saga<String, Boolean> booking =
        Saga.of(
            "book",
            String.class,
            plan -> plan.awaitSignal("paid", Boolean.class, Duration.ofMinutes(1)));
    App app = App.named("desk").saga(booking);
    Cluster cluster = start(app, null);
    ask(cluster, Request.start("book", "b", Json.write(""), 0));
    cluster = start(app, new Snapshot.Taker(cluster).take());
    ask(cluster, new Request.ReleaseCalls(0, false));

    cluster.time().runFor(900_000);
    assertThat(ask(cluster, Request.inspect("book", "b")).path("status").asString())
        .isEqualTo("running");

    ask(cluster, new Request.EndRecovery(0, 0, false));
    cluster.time().runFor(900_000);
    assertThat(ask(cluster, Request.inspect("book", "b")).path("status").asString())
        .isEqualTo("compensated");
  }

  private static JsonNode travel(Saga<String, String> part, boolean restored) throws IOException {
    return travel(part, restored, 0);
  }

  private static JsonNode travel(Saga<String, String> part, boolean restored, long bankLagMillis)
      throws IOException {
    Bank bank = new Bank();
    App app =
        App.named("travel")
            .object("gate", new Gate(false))
            .saga(part)
            .saga(trip(part))
            .service(
                Service.of("bank", Bank.class, bank)
                    .withKeyLifetime(Duration.ofHours(3))
                    .withRetry(
                        new Retry(
                            Duration.ofSeconds(1), Duration.ofSeconds(1), Duration.ofMinutes(10))));
    Cluster cluster = start(app, null);
    if (restored) {
      cluster = start(app, new Snapshot.Taker(cluster).take());
      ask(cluster, new Request.ReleaseCalls(0, true));
    }
    cluster.time().runFor(600_000); // A release gives sagas some minutes more.
    ask(cluster, Request.start("trip", "t", Json.write("g"), 0));
    cluster.time().runFor(8000);
    ask(cluster, Request.invoke("gate", "g", "open", Json.write(new Gate.Open()), ""));
    cluster.time().runFor(bankLagMillis);
    bank.answer.complete("ok");
    cluster.time().runFor(30_000);
    return ask(cluster, Request.inspect("trip", "t"));
  }

  private static Cluster start(App app, @Nullable Snapshot backup) {
    Cluster cluster = new Cluster(app, new Layout(1, 1, 1, Settings.DEFAULT), 1, null, backup);
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(3000);
    return cluster;
  }

  private static JsonNode ask(Cluster cluster, Request request) {
    return Json.tree(cluster.ask(cluster.node(0), request).body());
  }
}
