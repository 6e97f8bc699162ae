package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.KeyPolicy;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Skald assumes no lifetime for a service's keys. */
class KeyLifetimeTest {
  private static final Address ORDER = new Address("sale", "s");

  /** It notes each attempt's key, and fails the first {@code failures}. */
  record Bank(List<String> keys, int failures) {
    record Charge() implements ExternalStep<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        bank.keys.add(attempt.idempotencyKey());
        return bank.keys.size() > bank.failures
            ? CompletableFuture.completedStage("charged")
            : CompletableFuture.failedStage(new IOException("no answer"));
      }

      @Override
      public CompletionStage<?> undo(Bank bank, String receipt, Attempt attempt) {
        return run(bank, attempt);
      }
    }
  }

  private static final Saga<String, String> SALE =
      Saga.of(
          "sale",
          String.class,
          plan ->
              plan.deadline(Duration.ofDays(1)).step("charge", (cart, done) -> new Bank.Charge()));

  private final List<String> keys = new ArrayList<>();
  private Cluster cluster;

  record Returns(List<Refusal> refusals) {
    record Charge() implements ExternalStep<Returns, Integer> {
      @Override
      public CompletionStage<Integer> run(Returns bank, Attempt attempt) {
        return attempt.blocking(() -> 1);
      }

      @Override
      public CompletionStage<?> undo(Returns bank, Integer charge, Attempt attempt) {
        return attempt.blocking(
            () -> {
              if (!bank.refusals.isEmpty()) {
                throw bank.refusals.getFirst();
              }
              return charge;
            });
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"false, COMPENSATED", "true, COMPENSATING"})
  void aRefusedUndoOutlastsItsKeyUnlessTheKeyKeepsItRefused(
      boolean keyChecked, SagaRun.Status end) {
    Returns bank = new Returns(new ArrayList<>());
    bank.refusals.add(keyChecked ? Refusal.keyChecked("no funds") : new Refusal("no funds"));
    Saga<Boolean, Integer> sale =
        Saga.of(
            "sale",
            Boolean.class,
            plan -> {
              var charge = plan.step("charge", (kept, done) -> new Returns.Charge());
              plan.require("kept", (kept, done) -> kept, "it was sent back");
              return charge;
            });
    Service<Returns> service =
        Service.of("bank", Returns.class, bank)
            .withKeyLifetime(Duration.ofSeconds(10))
            .withAccount("shop");
    Sim sim = Sim.of(App.named("shop").saga(sale).service(service));
    SagaRun<Integer> run = sim.start(sale, "s", false);
    sim.advance(Duration.ofSeconds(30));

    bank.refusals.clear();
    sim.advance(Duration.ofMinutes(5));

    assertThat(run.status()).isEqualTo(end);
  }

  @Test
  void aPolicyChangesOnlyThePartsThatItDeclares() {
    KeyPolicy first = KeyPolicy.PAYPAL.withLateEffects().withCredentialParameters("nonce");
    Service<String> service = Service.of("bank", String.class, "").withKeys(first);

    Service<String> shared = service.withKeys(KeyPolicy.DEFAULT.withSharedHosts());
    assertThat(shared.keys()).isEqualTo(first.withSharedHosts());
    assertThat(shared.withKeys(KeyPolicy.DEFAULT.withoutLateEffects()).keys())
        .isEqualTo(first.withSharedHosts().withoutLateEffects());
    assertThat(shared.withKeys(KeyPolicy.DEFAULT.withHeader("Idempotency-Key")).keys().header())
        .isEqualTo("Idempotency-Key");
  }

  @Test
  void theTestKitRefusesAServiceWithNoLifetime() {
    App declared = shop(bank(0).withKeyLifetime(Duration.ZERO));
    App headerOnly = shop(bank(0).withKeys(KeyPolicy.DEFAULT.withHeader("Request-Id")));

    assertThatThrownBy(() -> Sim.of(shop(bank(0)))).hasMessageContainingAll("bank", "withKeys");
    assertThatThrownBy(() -> Sim.of(declared).deploy(headerOnly))
        .hasMessageContainingAll("bank", "withKeyLifetime");
  }

  @Test
  void aPolicyWithNoLifetimeKeepsTheOneThatWasDeclared() {
    Service<Bank> bank = bank(0).withKeyLifetime(Duration.ofHours(1));

    assertThat(bank.withKeys(KeyPolicy.DEFAULT.withHeader("Request-Id")).keyLifetime()).hasHours(1);
    assertThat(bank.withKeys(KeyPolicy.STRIPE).keyLifetime()).hasHours(24);
  }

  @Test
  void aNodeMakesTheFirstAttemptOfAServiceWithNoLifetime() {
    sell(bank(0));

    assertThat(status()).isEqualTo("completed");
  }

  @Test
  void aCallInDoubtStallsUntilTheLifetimeIsDeployed() {
    sell(bank(1));

    assertThat(keys).hasSize(1);
    assertThat(ask(new Request.StalledCalls(ORDER, "", 0)).toString())
        .contains("Service.withKeyLifetime", "no answer");

    Node node = cluster.node(0);
    node.crash();
    node.install(shop(bank(1).withKeyLifetime(Duration.ofHours(1))));
    node.start();
    cluster.time().runFor(120_000);

    assertThat(status()).isEqualTo("completed");
    assertThat(keys).containsExactly(keys.getFirst(), keys.getFirst());
  }

  @Test
  void aServiceThatIgnoresKeysIsNeverSentARepeat() {
    sell(bank(1).withKeyLifetime(Duration.ZERO));

    assertThat(keys).hasSize(1);
    assertThat(status()).isEqualTo("running");
  }

  private Service<Bank> bank(int failures) {
    return Service.of("bank", Bank.class, new Bank(keys, failures)).withAccount("shop");
  }

  private static App shop(Service<Bank> bank) {
    return App.named("shop").saga(SALE).service(bank);
  }

  private void sell(Service<Bank> bank) {
    cluster = new Cluster(shop(bank), new Layout(1, 1, 1, Settings.DEFAULT), 1, null);
    cluster.time().runUntil(cluster::healthy, 60_000);
    ask(new Request.Start(ORDER, Json.write("cart"), 0, "", ""));
    cluster.time().runFor(120_000);
  }

  private String status() {
    return ask(new Request.Start(ORDER, Json.write("cart"), 0, "", "")).path("status").asString();
  }

  private JsonNode ask(Request request) {
    return Json.tree(cluster.ask(cluster.node(0), request).body());
  }
}
