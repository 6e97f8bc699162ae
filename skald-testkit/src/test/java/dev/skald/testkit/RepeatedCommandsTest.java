package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.KeyPolicy;
import dev.skald.api.Refusal;
import dev.skald.api.Retry;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.SecondLook;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A copy of an operator's command does nothing more, and gets the first one's answer. */
class RepeatedCommandsTest {
  record Bank(AtomicInteger attempts) {
    record Pay(String note) implements Action<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        bank.attempts.incrementAndGet();
        return CompletableFuture.failedStage(new IOException("no answer"));
      }
    }
  }

  record Seller() {
    @Exposed
    record Payout() implements Event<Seller> {
      @Override
      public Seller apply(Seller seller, Turn<Seller> turn) {
        turn.call(new Bank.Pay(""));
        turn.send(new Greet(), turn.key());
        return seller;
      }
    }

    @Exposed
    record PayAtLength() implements Event<Seller> {
      @Override
      public Seller apply(Seller seller, Turn<Seller> turn) {
        turn.call(new Bank.Pay("x".repeat(100_000)));
        return seller;
      }
    }

    record Greet() implements Event<Seller> {
      @Override
      public Seller apply(Seller seller, Turn<Seller> turn) throws Refusal {
        throw new Refusal("no greetings");
      }
    }
  }

  private static final Address ADA = new Address("seller", "ada");

  private final AtomicInteger attempts = new AtomicInteger();
  private final Cluster cluster = clusterOf(1);

  private Cluster clusterOf(int nodes) {
    return new Cluster(
        App.named("shop")
            .object("seller", new Seller())
            .service(
                Service.of("bank", Bank.class, new Bank(attempts))
                    .withKeys(
                        KeyPolicy.DEFAULT.withLifetime(Duration.ofHours(3)).withoutLateEffects())
                    .withRetry(Retry.DEFAULT.withMaxAttempts(1))),
        new Layout(nodes, 1, 1, Settings.DEFAULT),
        1,
        null);
  }

  @BeforeEach
  void stallACallAndAMessage() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(3000);
    ask(Request.invoke("seller", "ada", "payout", Json.write(new Seller.Payout()), "k"));
    assertThat(attempts).hasValue(1);
  }

  @Test
  void aRetryGrantsOneAttemptForEachKey() {
    Response first = ask(new Request.Retry(ADA, "k"));
    restart();
    // The node has yet to learn that its format has keys.
    assertThat(ask(new Request.Retry(ADA, "k")).status()).isIn(200, 429);
    assertThat(ask(new Request.Retry(ADA, "k")).body()).isEqualTo(first.body());
    assertThat(attempts).hasValue(2);

    ask(new Request.Retry(ADA, "another"));
    ask(new Request.Retry(ADA));
    assertThat(attempts).hasValue(4);
  }

  @Test
  void aCopyFinishesARetryWhoseLeaderDiedBetweenItsBatches() {
    int calls = 200;
    while (attempts.get() < calls) {
      ask(Request.invoke("seller", "ada", "payAtLength", Json.write(new Seller.PayAtLength()), ""));
    }
    List<Response> answers = new ArrayList<>();
    for (int copies = 0; copies < 2; copies++) {
      cluster.node(0).submit(List.of(new Request.Retry(ADA, "k")), answers::addAll);
    }
    cluster.time().runUntil(() -> !answers.isEmpty(), 1000);
    assertThat(answers).extracting(Response::status).containsExactly(503);
    restart();
    cluster.time().runFor(15_000);

    Response copy = ask(new Request.Retry(ADA, "k"));
    cluster.time().runFor(60_000);

    assertThat(copy.status()).isEqualTo(200);
    assertThat(Json.tree(copy.body()).path("retried").asInt()).isEqualTo(calls + 1);
    assertThat(attempts.get()).isBetween(2 * calls - 100, 2 * calls);
  }

  @Test
  void aResolveSucceedsAgainOnlyWithTheSameFinding() {
    String call = listed("call");
    Request again =
        new Request.Resolve(
            ADA, call, Json.write(Map.of("applied", false, "newKey", true, "afterAttempt", 1)));
    assertThat(ask(again).status()).isEqualTo(200);
    restart();
    assertThat(ask(again).status()).isEqualTo(200);
    assertThat(attempts).hasValue(2);

    Request other = new Request.Resolve(ADA, call, Json.write(Map.of("applied", true)));
    assertThat(ask(other).status()).isEqualTo(404);
  }

  @Test
  void aRepeatIsMadeOnceForEachIdempotencyKey() {
    String call = listed("call");
    byte[] repeat = Json.write(Map.of("applied", false, "repeat", true, "afterAttempt", 1));
    assertThat(ask(new Request.Resolve(ADA, call, repeat, "first")).status()).isEqualTo(200);
    restart();
    assertThat(ask(new Request.Resolve(ADA, call, repeat, "first")).status()).isEqualTo(200);
    assertThat(attempts).hasValue(2);

    Request second = new Request.Resolve(ADA, call, repeat, "second");
    assertThat(ask(second).status()).as("the repeat was the second attempt").isEqualTo(409);
    assertThat(SecondLook.resolve(this::ask, second).status()).isEqualTo(200);
    assertThat(attempts).hasValue(3);
  }

  @Test
  void aDismissalSaysWhetherTheMessageHasBeenDiscarded() {
    String id = listed("refused");
    assertThat(dismissed(id)).isOne();
    assertThat(dismissed(id)).isOne();
    assertThat(dismissed("other")).isZero();
    assertThat(dismissed("other")).isZero();
  }

  private int dismissed(String id) {
    return json(new Request.Dismiss(ADA, id)).path("dismissed").asInt();
  }

  private String listed(String field) {
    return json(new Request.ListStalled(0, "", 10)).findValue(field).asString();
  }

  private void restart() {
    cluster.node(0).crash();
    cluster.node(0).start();
    cluster.time().runUntil(cluster::healthy, 60_000);
  }

  private JsonNode json(Request request) {
    return Json.tree(ask(request).body());
  }

  private Response ask(Request request) {
    Response answer = cluster.ask(cluster.node(0), request);
    cluster.time().runFor(15_000);
    return answer;
  }
}
