package dev.skald.testkit;

import static java.util.concurrent.CompletableFuture.completedStage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * A call that has had no effect hands over, and is declined, before the cluster has moved to the
 * newest format.
 */
class HandOverInUpgradeTest {
  private static final URI BANK = URI.create("http://bank.test/");
  private static final Address SALE = new Address("sale", "s");

  record Bank() {
    record Pay() implements ExternalStep<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return attempt.then(new Charge());
      }

      @Override
      public CompletionStage<?> undo(Bank bank, String result, Attempt attempt) {
        return completedStage(result);
      }
    }

    record Charge() implements HttpAction<Bank, String> {
      @Override
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(BANK, 1);
      }

      @Override
      public String read(Http.Response answer) throws Refusal {
        if (answer.status() == 402) {
          throw Refusal.keyChecked("declined");
        }
        throw answer.retryLater();
      }
    }
  }

  private static final Saga<Long, String> PLAN =
      Saga.of(
          "sale",
          Long.class,
          plan -> {
            plan.deadline(Duration.ofHours(1));
            return plan.step("pay", (cents, done) -> new Bank.Pay());
          });

  private final Cluster cluster =
      new Cluster(
          App.named("shop")
              .saga(PLAN)
              .service(
                  Service.of("bank", Bank.class, new Bank()).withKeyLifetime(Duration.ofHours(3))),
          new Layout(3, 1, 3, Settings.DEFAULT),
          1,
          null);

  private int answer = 503;

  @BeforeEach
  void open() {
    // The format stays until all nodes have reported.
    cluster.network().trap(frame -> frame.kind() == Frames.Kind.HEARTBEAT);
    cluster.outside().serve("bank.test", request -> completedStage(FakeResponse.status(answer)));
    cluster.time().runFor(5000);
  }

  @Test
  void itsSagaIsUndone() {
    answer = 402;
    sell();

    assertThat(status()).isEqualTo("compensated");
  }

  @Test
  void evenAfterAFailedAttempt() {
    sell();
    answer = 402;
    cluster.time().runFor(120_000);

    assertThat(status()).isEqualTo("compensated");
  }

  private void sell() {
    ask(new Request.Start(SALE, Json.write(1), 0, "", ""));
    cluster.time().runFor(2000);
  }

  private String status() {
    return ask(Request.inspect("sale", "s")).path("status").asString();
  }

  private JsonNode ask(Request request) {
    return Json.tree(cluster.ask(cluster.node(0), request).body());
  }
}
