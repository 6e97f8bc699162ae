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
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Pace;
import dev.skald.testkit.cluster.SecondLook;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A backup lacks what the lost cluster did after it, so payments in doubt wait for an operator. */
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

    record Greet() implements Step<Member> {
      @Override
      public Member apply(Member member, Turn<Member> turn) {
        return member;
      }

      @Override
      public Member undo(Member member, Turn<Member> turn) {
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

  private static final Saga<Integer, Void> FREE =
      Saga.of(
          "free",
          Integer.class,
          plan -> plan.step("greet", (amount, done) -> new Member.Greet().to("ada")));

  private static final Saga<Integer, Boolean> BOOKING =
      Saga.of(
          "booking",
          Integer.class,
          plan -> {
            plan.step("card", (amount, done) -> new Cards.Charge(amount));
            return plan.awaitSignalOrContinue("hurry", Boolean.class, Duration.ofMinutes(1))
                .map(any -> true);
          });

  private static final Saga<Integer, Boolean> ORDER =
      Saga.of(
          "order",
          Integer.class,
          plan -> {
            plan.step("card", (amount, done) -> new Cards.Charge(amount));
            return plan.awaitSignalOrContinue("packed", Boolean.class, Duration.ofDays(2))
                .map(any -> true);
          });

  private static final Saga<Integer, Void> TOUR =
      Saga.of(
          "tour",
          Integer.class,
          plan -> {
            plan.child("fare", BILL, (amount, done) -> amount);
            plan.awaitSignalOrContinue("hurry", Boolean.class, Duration.ofMinutes(1));
            return plan.child("tip", FREE, (amount, done) -> 0);
          });

  private static final String DECISION = "reconcile-decision";

  private final Cards cards = new Cards();
  private Cluster cluster = start(null);

  @Test
  void aRepeatUnderAnotherIdIsNotChargedAgain() throws IOException {
    Snapshot backup = backUp();
    assertThat(pay("bill", "first", 30)).isEqualTo("completed");
    restore(backup);

    pay("bill", "again", 30);

    assertSecondChargeWaits();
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

    assertSecondChargeWaits();
  }

  @Test
  void aNewPurchaseUnderALostOnesIdDoesNotGetItsCharge() throws IOException {
    Snapshot backup = backUp();
    assertThat(pay("bill", "order-1", 30)).isEqualTo("completed");
    restore(backup);

    assertThat(pay("bill", "order-1", 500)).isEqualTo("running");

    assertThat(listedCall().at("/body/amount").asInt()).isEqualTo(500);
    assertThat(cards.ledger.values()).containsExactly(30);
  }

  @ParameterizedTest
  @ValueSource(strings = {"booking", "tour"})
  void refundedSagaWaitsUntilItIsCancelled(String saga) throws IOException {
    assertThat(pay(saga, "a", 30)).isEqualTo("running");
    Snapshot backup = backUp();
    ask(Request.cancel(saga, "a"));
    assertThat(cards.ledger.values()).containsExactly(30, -30);

    restore(backup);
    endRecovery(false);
    pass(Duration.ofHours(5));
    assertThat(status(saga, "a")).isEqualTo("running");
    assertThat(listed()).containsOnlyOnce(DECISION);

    ask(Request.cancel(saga, "a"));
    assertThat(listed()).doesNotContain(DECISION);
    resolve(Map.of("applied", true));
    assertThat(status(saga, "a")).isEqualTo("compensated");
    assertThat(cards.ledger.values()).containsExactly(30, -30);
  }

  @Test
  void heldSagaCompletesOnlyOnceItsOwnEntryIsDismissed() throws IOException {
    holdBookingAndBill();
    JsonNode entry = rows().filter(row -> row.has("refused")).findAny().orElseThrow();
    assertThat(entry.at("/body/calls/0/key").asString()).isIn(cards.ledger.keySet());

    dismiss("booking", "a", "reconcile-repeat");
    ask(Request.retry("booking", "a"));
    restart();
    assertThat(status("booking", "a")).isEqualTo("running");

    dismiss("booking", "a", DECISION);
    assertThat(status("booking", "a")).isEqualTo("completed");
  }

  @Test
  void sameCourseLetsHeldWorkGoHoweverLateItIsAssumed() throws IOException {
    holdBookingAndBill();
    endRecovery(false);
    pass(Duration.ofHours(2));

    ask(new Request.ReleaseCalls(0, true));

    assertThat(status("booking", "a")).isEqualTo("completed");
    assertThat(status("bill", "b")).isEqualTo("completed");
    assertThat(cards.ledger.values()).containsExactly(30, 40);
  }

  @Test
  void forgettingTheLossNeitherSendsNorTimesOutWhatIsListed() throws IOException {
    holdBookingAndBill();

    endRecovery(true);
    ask(new Request.ReleaseCalls(0, false));
    restart();
    pass(Duration.ofHours(5));

    assertThat(status("booking", "a")).isEqualTo("running");
    assertThat(status("bill", "b")).isEqualTo("running");
    assertThat(listedCall().at("/body/amount").asInt()).isEqualTo(40);
    assertThat(cards.ledger.values()).containsExactly(30);
  }

  @ParameterizedTest
  @ValueSource(strings = {"recovering", "ended", "forgotten"})
  void heldSagasOutlastASecondRestore(String stage) throws IOException {
    holdBookingAndBill();
    if (!stage.equals("recovering")) {
      endRecovery(stage.equals("forgotten"));
    }
    pass(Duration.ofMinutes(70));

    restore(backUp());
    endRecovery(false);
    restart();
    endRecovery(true);
    pass(Duration.ofHours(3));

    assertThat(cards.ledger.values()).containsExactly(30);
    dismiss("booking", "a", DECISION);
    assertThat(status("booking", "a")).isEqualTo("completed");
    resolve(Map.of("applied", true, "result", "ok"));
    dismiss("bill", "b", DECISION);
    assertThat(status("bill", "b")).isEqualTo("completed");
    assertThat(cards.ledger.values()).containsExactly(30);
  }

  @Test
  void refundedSagaThatIsNotYetListedWaitsEvenOnceTheLossIsForgotten() throws IOException {
    pay("order", "a", 30);
    Snapshot backup = backUp();
    ask(Request.cancel("order", "a"));
    restore(backup);
    endRecovery(false);
    assertThat(listed()).isEmpty();
    endRecovery(true);
    restart();

    ask(Request.signal("order", "a", "packed", Json.write(true)));

    assertThat(cards.ledger.values()).containsExactly(30, -30);
    assertThat(status("order", "a")).isEqualTo("running");
    assertThat(listed()).containsExactly(DECISION);
    assertThat(pay("bill", "b", 40)).isEqualTo("completed");
    ask(new Request.ReleaseCalls(0, true));
    assertThat(status("order", "a")).isEqualTo("completed");
  }

  @Test
  void retrySendsNoHeldCall() throws IOException {
    holdBookingAndBill();

    assertThat(ask(Request.retry("bill", "b")).path("notSent")).hasSize(1);

    assertThat(cards.ledger.values()).containsExactly(30);
  }

  @Test
  void callThatWasNotMadeIsSentAndItsSagaThenWaits() throws IOException {
    holdBookingAndBill();

    resolve(Map.of("applied", false, "repeat", true));

    assertThat(cards.ledger.values()).containsExactly(30, 40);
    assertThat(status("bill", "b")).isEqualTo("running");
    dismiss("bill", "b", DECISION);
    assertThat(status("bill", "b")).isEqualTo("completed");
  }

  @Test
  void newWorkAndSagasOfObjectsAloneNeedNoOperator() throws IOException {
    holdBookingAndBill();
    assertThat(pay("free", "c", 0)).isEqualTo("completed");

    endRecovery(false);

    assertThat(pay("bill", "d", 50)).isEqualTo("completed");
    assertThat(cards.ledger.values()).containsExactly(30, 50);
  }

  /** The booking has been charged, and waits to decide. The bill's call waits to be sent. */
  private void holdBookingAndBill() throws IOException {
    pay("booking", "a", 30);
    restore(backUp());
    ask(Request.signal("booking", "a", "hurry", Json.write(true)));
    pay("bill", "b", 40);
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

    assertSecondChargeWaits();
  }

  @Test
  void aNewerBackupRepeatsNoCallOfAnOlderOne() throws IOException {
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

    assertSecondChargeWaits();
  }

  private void tell(String handler, Event<Member> event) {
    ask(Request.invoke("member", "ada", handler, Json.write(event), ""));
  }

  private void assertSecondChargeWaits() {
    pass(Duration.ofHours(2));
    assertThat(cards.ledger.values()).containsExactly(30);
    assertThat(listedCall().at("/body/amount").asInt()).isEqualTo(30);
  }

  private Stream<JsonNode> rows() {
    return ask(new Request.ListStalled(0, "", 10)).path("stalled").valueStream();
  }

  private List<String> listed() {
    return rows().map(row -> row.path("what").asString()).toList();
  }

  private JsonNode listedCall() {
    return rows().filter(row -> row.has("call")).findAny().orElseThrow();
  }

  private void resolve(Map<String, Object> finding) {
    JsonNode row = listedCall();
    ask(
        Request.resolve(
            row.path("type").asString(),
            row.path("key").asString(),
            row.path("call").asString(),
            Json.write(finding)));
  }

  private void dismiss(String saga, String id, String entry) {
    ask(new Request.Dismiss(new Address(saga, id), entry));
  }

  private void endRecovery(boolean all) {
    ask(new Request.EndRecovery(0, 0, all));
  }

  private void restart() {
    cluster.node(0).crash();
    cluster.node(0).start();
    cluster.time().runUntil(cluster::healthy, 60_000);
  }

  private Cluster start(@Nullable Snapshot backup) {
    App app =
        App.named("shop")
            .object("member", new Member())
            .saga(BILL)
            .saga(BOOKING)
            .saga(FREE)
            .saga(ORDER)
            .saga(TOUR)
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
    ask(new Request.ReleaseCalls(0, false));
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
