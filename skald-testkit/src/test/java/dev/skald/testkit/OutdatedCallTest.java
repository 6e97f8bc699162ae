package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Nemesis;
import dev.skald.testkit.cluster.Node;
import java.net.ConnectException;
import java.net.URI;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A shard passes from an upgraded node to an outdated one while a saga's call is waiting. */
class OutdatedCallTest {
  record Bank() {
    record Charge(long cents) implements ExternalStep<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return attempt.http(Http.post(URI.create("http://bank.test/"), this), answer -> "ok");
      }

      @Override
      public CompletionStage<?> undo(Bank bank, String result, Attempt attempt) {
        return new Charge(-cents).run(bank, attempt);
      }
    }
  }

  record Euros(long cents) {}

  private static final Saga<Long, String> SALE =
      Saga.of(
          "sale",
          Long.class,
          plan ->
              plan.deadline(Duration.ofSeconds(30))
                  .step("charge", (cents, done) -> new Bank.Charge(cents)));

  private boolean bankIsUp;

  @Test
  void aSagaWhoseCallCannotYetBeReadOutlastsItsDeadline() {
    App old =
        App.named("shop")
            .saga(SALE)
            .service(
                Service.of("bank", Bank.class, new Bank()).withKeyLifetime(Duration.ofHours(3)));
    Cluster cluster = new Cluster(old, new Layout(3, 1, 1, Settings.DEFAULT), 1, null);
    cluster
        .outside()
        .serve(
            "bank.test",
            request ->
                bankIsUp
                    ? CompletableFuture.completedFuture(FakeResponse.status(200))
                    : CompletableFuture.failedFuture(new ConnectException()));
    Caller caller = new Caller(cluster, new Nemesis(cluster, Set.of(), 1000));
    App next = old.migration(Bank.Charge.class, Euros.class, was -> new Bank.Charge(was.cents));
    Deployment roll = new Deployment(cluster, caller, next);
    roll.nextNode();
    cluster.time().runFor(30_000);
    Node leader = cluster.node(cluster.leaders().get(0).leader());
    assertThat(leader.app()).isSameAs(next);
    Request start = Request.start("sale", "s", Json.write(5), 0);
    caller.expectSuccess(start);
    cluster.time().runFor(2000);

    leader.crash();
    bankIsUp = true;
    cluster.time().runFor(20_000);
    assertThat(caller.stalled()).singleElement().asString().contains("migration");
    cluster.time().runFor(40_000);
    leader.start();
    roll.finish();
    cluster.time().runFor(60_000);

    JsonNode saga = caller.expectSuccess(start);
    assertThat(saga.path("status").asString()).isEqualTo("completed");
  }
}
