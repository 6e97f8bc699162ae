package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.Retry;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.Operator;
import dev.skald.testkit.FakeRequest;
import dev.skald.testkit.FakeResponse;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Hang;
import dev.skald.testkit.cluster.Layout;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** One object's late handler costs no other object the answer to its outside call. */
class BystanderCallsTest {
  record Bank() {
    record PayOnce() implements HttpAction<Bank, Integer> {
      @Override
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(URI.create("http://bank.test/payouts"), this);
      }

      @Override
      public Integer read(Http.Response answer) {
        return answer.status();
      }

      @Override
      public Retry retry(Retry usual) {
        return usual.withMaxAttempts(1);
      }
    }

    record PayInTwo() implements Action<Bank, Integer> {
      @Override
      public CompletionStage<Integer> run(Bank bank, Attempt attempt) {
        return attempt
            .http(Http.post(URI.create("http://bank.test/deposits"), this))
            .thenCompose(paid -> attempt.then(new PayOnce()));
      }

      @Override
      public Retry retry(Retry usual) {
        return usual.withMaxAttempts(1);
      }
    }
  }

  record Clerk() {
    @Exposed
    record PayBoth() implements Event<Clerk> {
      @Override
      public Clerk apply(Clerk clerk, Turn<Clerk> turn) {
        turn.call(new Bank.PayOnce());
        turn.call(new Bank.PayInTwo());
        return clerk;
      }
    }

    @Exposed
    record Pay() implements Event<Clerk> {
      @Override
      public Clerk apply(Clerk clerk, Turn<Clerk> turn) {
        turn.call(new Bank.PayOnce());
        return clerk;
      }
    }

    @Exposed
    record Dawdle() implements Event<Clerk> {
      @Override
      public Clerk apply(Clerk clerk, Turn<Clerk> turn) {
        Hang.returnLate();
        return clerk;
      }
    }
  }

  private final Cluster cluster =
      new Cluster(
          App.named("shop")
              .object("clerk", new Clerk())
              .service(
                  Service.of("bank", Bank.class, new Bank()).withKeyLifetime(Duration.ofHours(3))),
          new Layout(3, 1, 1, Settings.DEFAULT),
          1,
          null);
  private final Client client = new Client(cluster);

  @Test
  void aCallWithOneAttemptIsSettledByASlowAnswer() {
    assertThat(stalledAfterPaying(() -> {}).toString()).doesNotContain("payer");
  }

  @Test
  void aCallInFlightIsSettledThoughAnotherObjectsHandlerReturnsLate() {
    JsonNode stalled =
        stalledAfterPaying(
            () -> cluster.ask(cluster.node(0), client.call("clerk", "slow", new Clerk.Dawdle())));

    assertThat(stalled.toString()).doesNotContain("payer");
  }

  /** Each hang meets calls at every stage: being marked, saved, answered and recorded. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void everyRequestOfABusyShardIsSentOnceAndSettled(int limitInFlight) {
    Service<Bank> bank =
        Service.of("bank", Bank.class, new Bank())
            .withKeyLifetime(Duration.ofHours(3))
            .withLimits(0, limitInFlight);
    Cluster busy =
        new Cluster(
            App.named("shop").object("clerk", new Clerk()).service(bank),
            new Layout(3, 1, 1, Settings.DEFAULT),
            1,
            null);
    Client payer = new Client(busy);
    List<String> keys = new ArrayList<>();
    busy.outside()
        .serve(
            "bank.test",
            request -> {
              keys.add(new FakeRequest(request).header("Idempotency-Key").orElseThrow());
              return CompletableFuture.completedFuture(FakeResponse.status(200));
            });
    busy.time().runUntil(busy::healthy, 10_000);
    busy.time().runFor(5000);
    int hangs = 30;
    for (int i = 0; i < hangs; i++) {
      payer.askOk(payer.call("clerk", "payer" + i, new Clerk.PayBoth()));
      busy.time().runFor(i);
      busy.ask(busy.node(0), payer.call("clerk", "slow" + i, new Clerk.Dawdle()));
      busy.time().runFor(120_000);
    }

    JsonNode stalled = payer.askOk(Operator.listStalled(busy.topology().shards().getFirst()));
    assertThat(stalled.toString()).doesNotContain("payer");
    assertThat(keys).hasSize(3 * hangs).doesNotHaveDuplicates();
  }

  private JsonNode stalledAfterPaying(Runnable meanwhile) {
    CompletableFuture<Http.Response> answer = new CompletableFuture<>();
    cluster.outside().serve("bank.test", request -> answer);
    cluster.time().runUntil(cluster::healthy, 10_000);
    client.askOk(client.call("clerk", "payer", new Clerk.Pay()));
    cluster.time().afterMillis(3000, () -> answer.complete(FakeResponse.status(200)));
    cluster.time().runFor(200);
    meanwhile.run();
    cluster.time().runFor(30_000);
    return client.askOk(Operator.listStalled(cluster.topology().shards().getFirst()));
  }
}
