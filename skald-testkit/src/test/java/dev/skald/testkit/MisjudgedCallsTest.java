package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.Refusal;
import dev.skald.api.Retry;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testsupport.OpenBug;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Calls whose fate at the service is not the one that Skald records. */
class MisjudgedCallsTest {
  private static final URI BANK = URI.create("http://bank.test/");

  record Bank(Function<Attempt, CompletionStage<String>> code) {
    record Pay() implements ExternalStep<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return bank.code.apply(attempt);
      }

      @Override
      public CompletionStage<?> undo(Bank bank, String result, Attempt attempt) {
        return post(attempt, "/refund");
      }
    }
  }

  private static final Saga<Boolean, String> SALE =
      Saga.of(
          "sale",
          Boolean.class,
          plan -> plan.deadline(Duration.ofMinutes(5)).step("pay", (in, done) -> new Bank.Pay()));

  private int requests;
  private final Cluster cluster =
      new Cluster(
          App.named("shop")
              .saga(SALE)
              .service(
                  Service.of("bank", Bank.class, new Bank(attempt -> post(attempt, "/card")))
                      .withKeyLifetime(Duration.ofHours(3))
                      .withRetry(
                          new Retry(
                              Duration.ofSeconds(1),
                              Duration.ofSeconds(1),
                              Duration.ofSeconds(40)))),
          new Layout(3, 1, 1, Settings.DEFAULT),
          1,
          null);

  @Test
  void aRefusalEndsACallWhoseFirstRequestMetAClosingConnection() {
    cluster.outside().serve("bank.test", request -> breakOnceThenAnswer(400));

    sell();

    expectStall("a request that the server never read leaves its call in doubt");
  }

  @Test
  void aRefusalEndsASlowCallThoughItsLeaderMakesWay() {
    cluster
        .outside()
        .serve(
            "bank.test",
            request ->
                after(requests++ == 0 ? 30_000 : 1).thenApply(over -> FakeResponse.status(400)));
    sell();
    assertThat(cluster.time().runUntil(() -> requests == 1, 1000)).isTrue();

    new Reshaper(cluster).tell("lead-nothing", cluster.node(cluster.leaders().get(0).leader()));

    expectStall("a call that outlasts a planned change of leader is left in doubt");
  }

  private void expectStall(String bug) {
    String status = statusLater();
    OpenBug.expect(
        bug,
        () -> assertThat(status).isEqualTo("compensated"),
        () -> {
          assertThat(status).isEqualTo("running");
          assertThat(ask(new Request.ListStalled(0, "", 10)).toString()).contains("no such card");
        });
  }

  private CompletableFuture<Http.Response> breakOnceThenAnswer(int status) {
    return requests++ == 0
        ? CompletableFuture.failedFuture(new IOException("closed"))
        : CompletableFuture.completedFuture(FakeResponse.status(status));
  }

  private CompletableFuture<Boolean> after(long millis) {
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    cluster.time().afterMillis(millis, () -> over.complete(true));
    return over;
  }

  private void sell() {
    assertThat(cluster.time().runUntil(cluster::healthy, 60_000)).isTrue();
    ask(Request.start("sale", "s", Json.write(true), 0));
  }

  private String statusLater() {
    cluster.time().runFor(90_000);
    return ask(Request.inspect("sale", "s")).path("status").asString();
  }

  private JsonNode ask(Request request) {
    return Json.tree(cluster.ask(cluster.node(0), request).body());
  }

  private static CompletionStage<String> post(Attempt attempt, String path) {
    return attempt.http(
        Http.post(BANK.resolve(path), path)
            .header("Idempotency-Key", attempt.idempotencyKey() + path),
        MisjudgedCallsTest::read);
  }

  private static String read(Http.Response answer) throws Refusal {
    if (answer.status() == 400) {
      throw new Refusal("no such card");
    }
    return "paid";
  }
}
