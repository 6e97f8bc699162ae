package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Http;
import dev.skald.api.Refusal;
import dev.skald.api.Retry;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import dev.skald.core.json.Json;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An action whose chains of requests run side by side, and leave out what is done. */
class ParallelRequestsTest {
  private static final int ITEMS = 20;

  record Bank() {
    record Bill() implements Action<Bank, String> {
      @Override
      public Retry retry(Retry usual) {
        return usual.withMaxAttempts(2);
      }

      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return CompletableFuture.allOf(
                IntStream.range(0, ITEMS)
                    .mapToObj(item -> bill(attempt, item).toCompletableFuture())
                    .toArray(CompletableFuture<?>[]::new))
            .thenApply(all -> "ok");
      }
    }

    /** A retry posts a note before the refund, whose key it has no way to repeat. */
    record Refund() implements Action<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return attempt
            .fetch(Http.get(URI.create("http://bank.test/refunded")))
            .thenCompose(
                found ->
                    found.status() == 200
                        ? post(attempt, "/note")
                        : CompletableFuture.completedStage("ok"))
            .thenCompose(noted -> post(attempt, "/refund", "-" + attempt.number()))
            .thenCompose(
                refunded ->
                    attempt.http(Http.get(URI.create("http://bank.test/balance")), Bank::ok));
      }
    }

    private static CompletionStage<String> bill(Attempt attempt, int item) {
      return attempt
          .fetch(Http.get(URI.create("http://bank.test/mailed/" + item)))
          .thenCompose(
              found ->
                  found.status() == 200
                      ? CompletableFuture.completedStage("ok")
                      : post(attempt, "/charge/" + item)
                          .thenCompose(charged -> post(attempt, "/mail/" + item)));
    }

    private static CompletionStage<String> post(Attempt attempt, String path) {
      return post(attempt, path, "");
    }

    private static CompletionStage<String> post(Attempt attempt, String path, String random) {
      return attempt.http(
          Http.post(URI.create("http://bank.test" + path), path + random)
              .header("Idempotency-Key", attempt.idempotencyKey() + path + random),
          Bank::ok);
    }

    private static String ok(Http.Response answer) {
      if (answer.status() != 200) {
        throw answer.retryLater();
      }
      return "ok";
    }
  }

  record Account(int bills) {
    @Exposed
    record Buy() implements Event<Account> {
      @Override
      public Account apply(Account account, Turn<Account> turn) {
        turn.call(new Bank.Bill());
        return account;
      }
    }

    @Exposed
    record Return() implements Event<Account> {
      @Override
      public Account apply(Account account, Turn<Account> turn) {
        turn.call(new Bank.Refund());
        return account;
      }
    }
  }

  private final List<String> posted = new ArrayList<>();

  @Test
  void checkingManyNewKeysCostsNoAttempt() {
    App app =
        App.named("shop")
            .object("account", new Account(0))
            .service(Service.of("bank", Bank.class, new Bank()));
    Cluster cluster = new Cluster(app, new Layout(1, 1, 1, Settings.DEFAULT), 1, null);
    cluster
        .outside()
        .serve(
            "bank.test",
            request -> {
              String path = request.uri().getPath();
              int item = Integer.parseInt(path.substring(path.lastIndexOf('/') + 1));
              // Each attempt's answers come in the opposite order to the last one's.
              int place = Collections.frequency(posted, path) % 2 == 0 ? item : ITEMS - item;
              Http.Response response = FakeResponse.status(answer(path, item));
              CompletableFuture<Http.Response> later = new CompletableFuture<>();
              cluster.time().afterMillis(20L * place, () -> later.complete(response));
              return later;
            });
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(3000); // It agrees on its format.
    cluster.ask(
        cluster.node(0), Request.call("account", "a", "buy", Json.write(new Account.Buy()), ""));
    cluster.time().runFor(30_000);

    assertThat(posted).filteredOn(path -> path.startsWith("/mail/")).hasSize(ITEMS);
  }

  @Test
  @ExpectedToFail("An attempt that has confirmed one new key checks no other")
  void aRandomKeyIsNotSentAgainAfterAFixedOneWasConfirmed() throws Refusal {
    Sim sim =
        Sim.of(
            App.named("shop")
                .object("account", new Account(0))
                .service(Service.of("bank", Bank.class, new Bank())));
    sim.keepAnswers()
        .serve(
            "bank.test",
            request -> {
              String path = request.path();
              if (path.equals("/balance")) {
                return FakeResponse.status(posted.contains("/note") ? 200 : 503);
              } else if (path.equals("/refunded")) {
                return FakeResponse.status(posted.contains("/refund") ? 200 : 404);
              }
              posted.add(path);
              return FakeResponse.status(200);
            });
    sim.send(new Account.Return(), "a");
    sim.advance(Duration.ofMinutes(1));

    assertThat(posted).containsOnlyOnce("/refund");
  }

  /** The first charge of each odd item fails. */
  private int answer(String path, int item) {
    if (path.startsWith("/mailed/")) {
      return posted.contains("/mail/" + item) ? 200 : 404;
    }
    boolean fails = path.startsWith("/charge/") && item % 2 == 1 && !posted.contains(path);
    posted.add(path);
    return fails ? 503 : 200;
  }
}
