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
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;

/** A slow node gives its shards up soon, though it must wait for its attempts that have code. */
class SlowHandOverTest {
  record Bank() {
    record Quick() implements ExternalStep<Bank, Integer> {
      @Override
      public CompletionStage<Integer> run(Bank bank, Attempt attempt) {
        return post("quick", attempt);
      }

      @Override
      public CompletionStage<?> undo(Bank bank, Integer status, Attempt attempt) {
        throw new IllegalStateException("no step fails");
      }
    }

    record Lengthy() implements ExternalStep<Bank, Integer> {
      @Override
      public CompletionStage<Integer> run(Bank bank, Attempt attempt) {
        return post("lengthy", attempt);
      }

      @Override
      public CompletionStage<?> undo(Bank bank, Integer status, Attempt attempt) {
        throw new IllegalStateException("no step fails");
      }
    }

    static CompletionStage<Integer> post(String path, Attempt attempt) {
      return attempt
          .http(Http.post(URI.create("http://bank.test/" + path), path))
          .thenApply(Http.Response::status);
    }
  }

  private static final Saga<Boolean, Integer> SALE =
      Saga.of(
          "sale",
          Boolean.class,
          plan -> {
            plan.step("check", (any, done) -> new Bank.Quick());
            return plan.step("pay", (any, done) -> new Bank.Lengthy());
          });

  private final Cluster cluster =
      new Cluster(
          App.named("shop")
              .saga(SALE)
              .service(
                  Service.of("bank", Bank.class, new Bank()).withKeyLifetime(Duration.ofHours(3))),
          new Layout(3, 1, 3, Settings.DEFAULT),
          1,
          null);

  @Test
  void itHoldsNewAttemptsBackThoughOneActionIsFarQuickerThanAnother() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    new Reshaper(cluster).settle(60_000);
    cluster
        .outside()
        .serve(
            "bank.test",
            request -> {
              CompletableFuture<Http.Response> answer = new CompletableFuture<>();
              long millis = request.uri().getPath().equals("/quick") ? 10 : 1200;
              cluster.time().afterMillis(millis, () -> answer.complete(FakeResponse.status(200)));
              return answer;
            });
    sellFrom(0);
    cluster.time().runFor(5000);
    Node slow = cluster.node(1);
    slow.disk().stopStalling();
    slow.disk().setSlowdown(60);

    assertThat(cluster.time().runUntil(slow.host().health()::slow, 5000)).isTrue();
    assertThat(slow.host().leading()).isOne();
    assertThat(cluster.time().runUntil(() -> slow.host().leading() == 0, 3000)).isTrue();
  }

  private void sellFrom(int sale) {
    Request start = Request.start("sale", "s" + sale, Json.write(true), 0);
    cluster.node(0).submit(List.of(start), answers -> {});
    cluster.time().afterMillis(30, () -> sellFrom(sale + 1));
  }
}
