package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.KeyPolicy;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Pace;
import dev.skald.testkit.cluster.SecondLook;
import dev.skald.testkit.cluster.Snapshot;
import dev.skald.testsupport.OpenBug;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Payments that go wrong because a backup lacks what the lost cluster did after it. */
class LostPaymentsTest {
  /** The service's books, by idempotency key. A refund is negative. */
  static final class Cards {
    final Map<String, Integer> ledger = new LinkedHashMap<>();
    boolean failing;

    CompletionStage<String> enter(Attempt attempt, int amount) {
      if (failing) {
        return CompletableFuture.failedStage(new IOException("outage"));
      }
      ledger.putIfAbsent(attempt.idempotencyKey(), amount);
      return CompletableFuture.completedStage("ok");
    }

    record Tip(int amount) implements Action<Cards, String> {
      @Override
      public CompletionStage<String> run(Cards cards, Attempt attempt) {
        return cards.enter(attempt, amount);
      }
    }

    record Charge(int amount) implements ExternalStep<Cards, String> {
      @Override
      public CompletionStage<String> run(Cards cards, Attempt attempt) {
        return cards.enter(attempt, amount);
      }

      @Override
      public CompletionStage<?> undo(Cards cards, String result, Attempt attempt) {
        return cards.enter(attempt, -amount);
      }
    }
  }

  record Member() {
    @Exposed
    record BillIn(int minutes) implements Event<Member> {
      @Override
      public Member apply(Member member, Turn<Member> turn) {
        turn.schedule("fee", turn.now().plus(Duration.ofMinutes(minutes)), new Due());
        return member;
      }
    }

    record Due() implements Event<Member> {
      @Override
      public Member apply(Member member, Turn<Member> turn) {
        turn.start(BILL, "fee-" + turn.dueAt().getEpochSecond(), 30);
        return member;
      }
    }

    @Exposed
    record Thank() implements Event<Member> {
      @Override
      public Member apply(Member member, Turn<Member> turn) {
        turn.call(new Cards.Tip(30));
        return member;
      }
    }
  }

  private static final Saga<Integer, String> BILL =
      Saga.of(
          "bill",
          Integer.class,
          plan ->
              plan.deadline(Duration.ofHours(1))
                  .step("card", (amount, done) -> new Cards.Charge(amount)));

  private static final Saga<Integer, Boolean> BOOKING =
      Saga.of(
          "booking",
          Integer.class,
          plan -> {
            plan.step("card", (amount, done) -> new Cards.Charge(amount));
            return plan.awaitSignalOrContinue("hurry", Boolean.class, Duration.ofMinutes(1))
                .map(any -> true);
          });

  private final Cards cards = new Cards();
  private Cluster cluster = start(null);

  @Test
  void aRepeatUnderAnotherIdIsNotChargedAgain() throws IOException {
    Snapshot backup = backUp();
    assertThat(pay("bill", "first", 30)).isEqualTo("completed");
    restore(backup);

    pay("bill", "again", 30);

    expectTwoCharges("a purchase that returns under another id passes for a new one");
  }

  @Test
  void aRepeatIsNotChargedAgainOnceTheRecoveryAndItsKeyHaveEnded() throws IOException {
    Snapshot backup = backUp();
    assertThat(pay("bill", "a", 30)).isEqualTo("completed");
    restore(backup);
    ask(new Request.EndRecovery(0, 0, false));
    pass(Duration.ofDays(2));
    cards.ledger.put("forgotten", cards.ledger.remove(cards.ledger.keySet().iterator().next()));

    pay("bill", "a", 30);

    expectTwoCharges("a purchase that returns after the recovery passes for a new one");
  }

  @Test
  void aCallThatGotANewKeyAfterTheBackupIsNotChargedAgain() throws IOException {
    Snapshot backup = backUp();
    cards.failing = true;
    pay("bill", "a", 30);
    pass(Duration.ofMinutes(2));
    String call = ask(new Request.ListStalled(0, "", 10)).findValue("call").asString();
    Request newKey =
        Request.resolve("bill", "a", call, Json.write(Map.of("applied", false, "newKey", true)));
    assertThat(SecondLook.resolve(sent -> cluster.ask(cluster.node(0), sent), newKey).status())
        .isEqualTo(200);
    cards.failing = false;
    pass(Duration.ofMinutes(2));
    assertThat(status("bill", "a")).isEqualTo("completed");
    restore(backup);

    pay("bill", "a", 30);

    expectTwoCharges("a restored cluster sends a call under the key that an operator replaced");
  }

  @Test
  void aNewPurchaseUnderALostOnesIdIsCharged() throws IOException {
    Snapshot backup = backUp();
    assertThat(pay("bill", "order-1", 30)).isEqualTo("completed");
    restore(backup);

    assertThat(pay("bill", "order-1", 500)).isEqualTo("completed");

    OpenBug.expect(
        "a new purchase under a lost one's id gets that one's charge",
        () -> assertThat(cards.ledger.values()).containsExactly(30, 500),
        () -> assertThat(cards.ledger.values()).containsExactly(30));
  }

  @Test
  void aSagaThatTheLostClusterRefundedDoesNotComplete() throws IOException {
    assertThat(pay("booking", "a", 30)).isEqualTo("running");
    Snapshot backup = backUp();
    ask(Request.cancel("booking", "a"));
    assertThat(cards.ledger.values()).containsExactly(30, -30);

    restore(backup);
    pass(Duration.ofHours(1));

    String status = status("booking", "a");
    OpenBug.expect(
        "a restored saga completes on a charge that has been refunded",
        () -> assertThat(status).isNotEqualTo("completed"),
        () -> assertThat(cards.ledger.values()).containsExactly(30, -30));
  }

  @Test
  void aBillThatWasPutOffAfterTheBackupIsNotChargedAgain() throws IOException {
    tell("billIn", new Member.BillIn(5));
    Snapshot backup = backUp();
    tell("billIn", new Member.BillIn(6));
    pass(Duration.ofMinutes(7));
    assertThat(cards.ledger.values()).containsExactly(30);

    restore(backup);
    pass(Duration.ofMinutes(1));

    expectTwoCharges("a restored schedule fires as it was before it was changed");
  }

  @Test
  void aNewerBackupRepeatsNoCallOfAnOlderOneWhoseRestoreLeftNoMark() throws IOException {
    Snapshot older = backUp();
    cards.failing = true;
    tell("thank", new Member.Thank());
    Snapshot newer = backUp();
    restore(older);
    cards.failing = false;
    tell("thank", new Member.Thank());
    String call = ask(new Request.ListStalled(0, "", 10)).findValue("call").asString();
    byte[] absent = Json.write(Map.of("applied", false, "repeat", true));
    SecondLook.resolve(
        sent -> cluster.ask(cluster.node(0), sent), Request.resolve("member", "ada", call, absent));
    pass(Duration.ofMinutes(1));
    assertThat(cards.ledger.values()).containsExactly(30);

    restore(newer);
    pass(Duration.ofMinutes(1));

    expectTwoCharges("a restore trusts its keys unless it finds the mark of an older backup's");
  }

  private void tell(String handler, Event<Member> event) {
    ask(Request.call("member", "ada", handler, Json.write(event), ""));
  }

  private void expectTwoCharges(String bug) {
    OpenBug.expect(
        bug,
        () -> assertThat(cards.ledger.values()).containsExactly(30),
        () -> assertThat(cards.ledger.values()).containsExactly(30, 30));
  }

  private Cluster start(@Nullable Snapshot backup) {
    App app =
        App.named("shop")
            .object("member", new Member())
            .saga(BILL)
            .saga(BOOKING)
            .service(
                Service.of("cards", Cards.class, cards)
                    .withKeys(
                        KeyPolicy.DEFAULT.withLifetime(Duration.ofHours(3)).withoutLateEffects()));
    Cluster started = new Cluster(app, new Layout(1, 1, 1, Settings.DEFAULT), 1, null, backup);
    started.time().runUntil(started::healthy, 60_000);
    started.time().runFor(3000);
    return started;
  }

  private Snapshot backUp() throws IOException {
    return new Snapshot.Taker(cluster).take();
  }

  private void restore(Snapshot backup) {
    cluster = start(backup);
    cluster.time().skip(600_000);
    ask(new Request.ReleaseCalls(0));
  }

  private void pass(Duration duration) {
    new Pace(cluster).advance(duration);
  }

  private String pay(String saga, String id, int amount) {
    ask(Request.start(saga, id, Json.write(amount), 0));
    return status(saga, id);
  }

  private String status(String saga, String id) {
    return ask(Request.inspect(saga, id)).path("status").asString();
  }

  private JsonNode ask(Request request) {
    var response = cluster.ask(cluster.node(0), request);
    JsonNode answer = Json.tree(response.body());
    assertThat(response.code().succeeded()).as("%s", answer).isTrue();
    cluster.time().runFor(1000);
    return answer;
  }
}
