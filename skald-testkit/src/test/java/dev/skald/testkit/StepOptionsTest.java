package dev.skald.testkit;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Plan;
import dev.skald.api.Planned;
import dev.skald.api.Refusal;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.testkit.SagaRun.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Steps' time limits, fallbacks and rounds, and waits' conditions. */
class StepOptionsTest {
  record Account(int balance, String note) {
    record Add(int amount) implements Step<Account> {
      @Override
      public Account apply(Account account, Turn<Account> turn) throws Refusal {
        if (account.note.equals("broken")) {
          throw new IllegalStateException("a bug");
        } else if (account.balance + amount < 0) {
          throw new Refusal("too little in " + turn.key());
        }
        return new Account(account.balance + amount, account.note);
      }

      @Override
      public Account undo(Account account, Turn<Account> turn) {
        return new Account(account.balance - amount, account.note);
      }
    }

    @Exposed
    record Reset(int balance, String note) implements Event<Account> {
      @Override
      public Account apply(Account account, Turn<Account> turn) {
        return new Account(balance, note);
      }
    }

    @Exposed
    record Forward(String payment) implements Event<Account> {
      @Override
      public Account apply(Account account, Turn<Account> turn) {
        turn.signal(PAID, "o", "paid", payment);
        return account;
      }
    }
  }

  /** It remembers each key's outcome, and says nothing of a silent card's. */
  record Cards(Set<String> good, Set<String> silent, Map<String, String> byKey) {
    Cards() {
      this(new HashSet<>(Set.of("good")), new HashSet<>(), new LinkedHashMap<>());
    }

    record Charge(String card) implements ExternalStep<Cards, String> {
      @Override
      public CompletionStage<String> run(Cards cards, Attempt attempt) {
        String outcome =
            cards.byKey.computeIfAbsent(
                attempt.idempotencyKey(),
                key -> (cards.good.contains(card) ? "charged " : "declined ") + card);
        if (cards.silent.contains(card)) {
          return CompletableFuture.failedStage(new IOException("no answer"));
        }
        return outcome.startsWith("charged")
            ? CompletableFuture.completedStage(outcome)
            : CompletableFuture.failedStage(Refusal.keyChecked(outcome));
      }

      @Override
      public CompletionStage<?> undo(Cards cards, String charge, Attempt attempt) {
        cards.byKey.put(attempt.idempotencyKey(), "refunded " + card);
        return CompletableFuture.completedStage(true);
      }
    }
  }

  private static final Saga<String, String> DUNNING =
      order(
          plan -> {
            plan.step("hold", (card, done) -> new Account.Add(1).to("held"));
            return plan.step("charge", (card, done) -> new Cards.Charge(card))
                .retryRefusals(ofDays(1), ofDays(3))
                .orElse("backup", (card, done) -> new Cards.Charge("spare"))
                .retryRefusals(ofDays(1));
          });

  private static final Saga<Card, String> PAID =
      Saga.of(
          "order",
          Card.class,
          plan -> {
            plan.awaitSignal("go", String.class, ofHours(1));
            return plan.awaitSignal("paid", String.class, ofHours(1))
                .matching((card, payment) -> payment.equals("paid by " + card.name));
          });

  private final Cards cards = new Cards();

  private static <O> Saga<String, O> order(Function<Plan<String>, Result<O>> plan) {
    return Saga.of("order", String.class, plan);
  }

  private static App app(Cards cards, Saga<?, ?> saga) {
    return App.named("shop")
        .object("account", new Account(0, ""))
        .service(Service.of("cards", Cards.class, cards).withKeyLifetime(Duration.ofHours(3)))
        .saga(saga);
  }

  private static int balance(Sim sim, String account) {
    return sim.state(Account.class, account).balance();
  }

  @Test
  void eachRoundAndFallbackHasItsOwnKeyAndTime() {
    Sim sim = Sim.of(app(cards, DUNNING));
    SagaRun<String> run = sim.start(DUNNING, "o", "visa");
    sim.advance(ofDays(1).minusSeconds(1));
    assertThat(cards.byKey).hasSize(1);
    sim.restart();
    sim.advance(ofDays(3));
    assertThat(cards.byKey).hasSize(2);
    assertThat(sim.stalled()).isEmpty();
    sim.advance(ofMinutes(1));
    cards.good.add("spare");

    assertThat(run.result(String.class)).isEqualTo("charged spare");
    assertThat(cards.byKey.values())
        .containsExactly(
            "declined visa", "declined visa", "declined visa", "declined spare", "charged spare");
  }

  @ParameterizedTest
  @CsvSource({"false, declined spare, 5", "true, it was cancelled, 1"})
  void theLastRefusalOrACancelUndoesTheSaga(boolean cancel, String reason, int keys) {
    Sim sim = Sim.of(app(cards, DUNNING));
    SagaRun<String> run = sim.start(DUNNING, "o", "visa");
    sim.advance(ofHours(1));
    if (cancel) {
      run.cancel();
    }

    assertThat(run.await()).isEqualTo(Status.COMPENSATED);
    assertThat(run.reason()).isEqualTo(reason);
    sim.advance(ofDays(6));
    assertThat(cards.byKey).hasSize(keys);
    assertThat(balance(sim, "held")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"good, 1", "visa, 2"})
  void anUnknownCallIsSettledBeforeItsFallback(String first, int keys) {
    Saga<String, String> saga =
        order(
            plan ->
                plan.deadline(ofHours(1))
                    .step("charge", (card, done) -> new Cards.Charge(card))
                    .orElse("backup", (card, done) -> new Cards.Charge("good")));
    cards.silent.add(first);
    Sim sim = Sim.of(app(cards, saga));
    SagaRun<String> run = sim.start(saga, "o", first);
    sim.advance(ofMinutes(1));
    sim.restart();
    sim.advance(ofMinutes(1));
    assertThat(cards.byKey).hasSize(1);
    cards.silent.clear();

    assertThat(run.result(String.class)).isEqualTo("charged good");
    assertThat(cards.byKey).hasSize(keys);
  }

  @Test
  void aFallbackIsUndoneWithItsSagaAndNamedInItsTimeline() {
    Saga<String, Void> saga =
        order(
            plan -> {
              plan.step("debit", (card, done) -> new Account.Add(-1).to("ada"))
                  .retryRefusals(ofSeconds(1))
                  .orElse("lend", (card, done) -> new Account.Add(1).to("debts"));
              return plan.step("fee", (card, done) -> new Account.Add(-1).to("bob"));
            });
    Sim sim = Sim.of(app(cards, saga));
    SagaRun<Void> run = sim.start(saga, "o", "");

    assertThat(run.await()).isEqualTo(Status.COMPENSATED);
    assertThat(run.timeline())
        .containsSubsequence("debit refused", "debit#2 refused", "lend applied", "lend undone");
    assertThat(List.of(balance(sim, "ada"), balance(sim, "debts"))).containsOnly(0);
  }

  @ParameterizedTest
  @CsvSource({"stolen, declined stolen, 1", "visa, declined spare, 4"})
  void conditionsLeaveTriesOutWithTheirRounds(String first, String reason, int keys) {
    Saga<String, String> saga =
        order(
            plan ->
                plan.step("charge", (card, done) -> new Cards.Charge(card))
                    .retryRefusalsIf(why -> !why.endsWith("stolen"), ofDays(1))
                    .orElseIf(
                        "backup",
                        (card, done, why) -> why.endsWith("visa"),
                        (card, done) -> new Cards.Charge("spare"))
                    .retryRefusals(ofDays(1)));
    SagaRun<String> run = Sim.of(app(cards, saga)).start(saga, "o", first);

    assertThat(run.await()).isEqualTo(Status.COMPENSATED);
    assertThat(run.reason()).isEqualTo(reason);
    assertThat(cards.byKey).hasSize(keys);
  }

  /** With 5,000 pieces beside it, the step runs in a page that is put away. */
  @ParameterizedTest
  @CsvSource({
    "good, 0, false charged good, ''",
    "visa, 0, true null, declined visa",
    "visa, 5000, true null, declined visa"
  })
  void aRefusalAfterThePointOfNoReturnIsHandled(
      String first, int beside, String seen, String note) {
    Saga<String, Void> saga =
        order(
            plan -> {
              plan.pointOfNoReturn();
              var open = plan.finish("open", (card, done) -> new Cards.Charge("good"));
              var charge =
                  plan.finish("charge", (card, done) -> new Cards.Charge(card))
                      .retryRefusals(ofHours(1))
                      .onRefused(
                          "dispute", (card, done, why) -> new Account.Reset(0, why).to("case"));
              plan.alongside()
                  .finishAll(
                      "fees",
                      (card, done) ->
                          Collections.nCopies(beside, new Account.Add(1).to(done.get(open))));
              return plan.finish(
                  "report",
                  (card, done) ->
                      new Account.Reset(0, done.get(charge.fellBack()) + " " + done.get(charge))
                          .to("report"));
            });
    Sim sim = Sim.of(app(cards, saga));

    assertThat(sim.start(saga, "o", first).await()).isEqualTo(Status.COMPLETED);
    assertThat(sim.state(Account.class, "report").note()).isEqualTo(seen);
    assertThat(sim.state(Account.class, "case").note()).isEqualTo(note);
    assertThat(balance(sim, "charged good")).isEqualTo(beside);
  }

  @Test
  void theLastFinalTryStallsUntilItIsApplied() throws Refusal {
    Saga<String, Boolean> saga =
        order(
            plan ->
                plan.pointOfNoReturn()
                    .finish("debit", (card, done) -> new Account.Add(-1).to("ada"))
                    .orElse("other", (card, done) -> new Account.Add(-1).to("bob"))
                    .fellBack());
    Sim sim = Sim.of(app(cards, saga));
    SagaRun<Boolean> run = sim.start(saga, "o", "");
    sim.advance(ofMinutes(1));
    assertThat(run.stalled()).hasValue("other on account/bob: too little in bob");
    sim.send(new Account.Reset(1, ""), "bob");

    assertThat(run.result(Boolean.class)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aThrowIsNoRefusal(boolean decided) throws Refusal {
    Saga<String, Void> saga =
        order(
            plan ->
                (decided ? plan.pointOfNoReturn() : plan)
                    .step("credit", (card, done) -> new Account.Add(1).to("ada"))
                    .orElse("other", (card, done) -> new Account.Add(1).to("bob")));
    Sim sim = Sim.of(app(cards, saga));
    sim.send(new Account.Reset(0, "broken"), "ada");
    SagaRun<Void> run = sim.start(saga, "o", "");
    sim.advance(ofSeconds(1));
    sim.send(new Account.Reset(0, ""), "ada");

    assertThat(run.await()).isEqualTo(decided ? Status.COMPLETED : Status.COMPENSATED);
    assertThat(balance(sim, "bob")).isZero();
  }

  @Test
  void aFallbackCannotReadItsOwnStage() {
    Saga<String, String> saga =
        order(
            plan -> {
              var first = plan.step("first", (card, done) -> new Cards.Charge("good"));
              return plan.alongside()
                  .step("second", (card, done) -> new Cards.Charge(card))
                  .orElse("backup", (card, done) -> new Cards.Charge(done.get(first)));
            });
    SagaRun<String> run = Sim.of(app(cards, saga)).start(saga, "o", "visa");

    assertThat(run.await()).isEqualTo(Status.COMPENSATED);
    assertThat(run.reason()).contains("The result of first is used before");
  }

  /** The shorter limit passes while the saga is resident. */
  @ParameterizedTest
  @CsvSource({"good, 200, refunded good", "visa, 5000, declined visa"})
  void aTimeLimitUndoesTheSagaAndLeadsToNoFallback(String first, int limit, String last) {
    Saga<String, String> saga =
        order(
            plan -> {
              plan.deadline(ofDays(2)).undoIndependently();
              plan.step("deposit", (card, done) -> new Cards.Charge("deposit"));
              plan.step("hold", (card, done) -> new Account.Add(1).to("held"));
              return plan.step("charge", (card, done) -> new Cards.Charge(card))
                  .within(ofMillis(limit))
                  .orElse("backup", (card, done) -> new Cards.Charge("spare"));
            });
    cards.good.add("deposit");
    cards.silent.add(first);
    Sim sim = Sim.of(app(cards, saga));
    SagaRun<String> run = sim.start(saga, "o", first);
    sim.advance(ofMillis(limit - 50));
    assertThat(run.status()).isEqualTo(Status.RUNNING);
    sim.advance(ofMillis(400));
    assertThat(run.reason()).isEqualTo("its step charge did not end within its time limit");
    assertThat(balance(sim, "held")).isZero();
    cards.silent.clear();

    assertThat(run.await()).isEqualTo(Status.COMPENSATED);
    assertThat(cards.byKey.values()).contains(last).doesNotContain("declined spare");
  }

  @Test
  void aFallbackThatOutlastsTheLimitIsNamed() {
    Saga<String, String> saga =
        order(
            plan ->
                plan.step("charge", (card, done) -> new Cards.Charge(card))
                    .within(ofSeconds(5))
                    .orElse("backup", (card, done) -> new Cards.Charge("spare")));
    cards.silent.add("spare");
    Sim sim = Sim.of(app(cards, saga));
    SagaRun<String> run = sim.start(saga, "o", "visa");
    sim.advance(ofSeconds(7));

    assertThat(run.reason()).isEqualTo("its step backup did not end within its time limit");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLimitBoundsChildrenAndEndsWithItsStep(boolean silent) {
    Saga<String, String> pay =
        Saga.of(
            "pay",
            String.class,
            plan -> plan.step("charge", (card, done) -> new Cards.Charge(card)));
    Saga<String, String> saga =
        order(
            plan -> {
              plan.deadline(ofDays(2)).child("pay", pay, (card, done) -> card).within(ofSeconds(5));
              return plan.awaitSignal("review", String.class, ofDays(1));
            });
    cards.silent.add(silent ? "good" : "");
    Sim sim = Sim.of(app(cards, saga).saga(pay));
    SagaRun<String> run = sim.start(saga, "o", "good");
    sim.advance(ofSeconds(6));

    assertThat(run.status()).isEqualTo(silent ? Status.COMPENSATING : Status.RUNNING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWaitPassesOverSignalsThatDoNotMatch(boolean early) throws Refusal {
    Sim sim = Sim.of(app(cards, PAID));
    SagaRun<String> run = sim.start(PAID, "o", new Card("visa"));
    if (!early) {
      run.signal("go", "");
    }
    assertThat(run.signal("paid", "failed")).isFalse();
    sim.send(new Account.Forward("paid by another"), "ada");
    sim.restart();
    assertThat(run.signal("paid", "paid by visa")).isTrue();
    assertThat(run.signal("paid", "failed")).isFalse();
    run.signal("go", "");

    assertThat(run.result(String.class)).isEqualTo("paid by visa");
    assertThat(run.timeline()).containsSubsequence("paid dropped", "paid dropped", "paid applied");
    assertThat(sim.refusedMessages()).isEmpty();
  }

  @Test
  void childrenThatRestMakeWayForTheRest() {
    Saga<String, String> pay =
        Saga.of(
            "pay",
            String.class,
            plan ->
                plan.pointOfNoReturn()
                    .finish("charge", (name, done) -> new Cards.Charge("visa"))
                    .retryRefusals(ofDays(1)));
    List<String> names = IntStream.range(0, 300).mapToObj(Integer::toString).toList();
    Saga<String, Void> saga =
        order(plan -> plan.children("pay", pay, (card, done) -> names, name -> name));
    Sim sim = Sim.of(app(cards, saga).saga(pay));
    SagaRun<Void> run = sim.start(saga, "o", "");
    sim.advance(ofHours(1));
    assertThat(cards.byKey).hasSize(names.size());
    cards.good.add("visa");

    assertThat(run.await()).isEqualTo(Status.COMPLETED);
    assertThat(cards.byKey).hasSize(2 * names.size());
  }

  @Test
  void aSignalThatIsPassedOverAddsNoTime() {
    Sim sim = Sim.of(app(cards, PAID));
    SagaRun<String> run = sim.start(PAID, "o", new Card("visa"));
    run.signal("go", "");
    sim.advance(ofMinutes(59));
    run.signal("paid", "failed");
    sim.advance(ofMinutes(2));

    assertThat(run.reason()).isEqualTo("its signal did not come in time");
  }

  private static Saga<String, String> withRounds(int rounds, int days, boolean matching) {
    return order(
        plan -> {
          var charge = plan.step("charge", (card, done) -> new Cards.Charge(card));
          for (int i = 0; i < rounds; i++) {
            charge.retryRefusals(ofDays(days));
          }
          var paid = plan.awaitSignal("paid", String.class, ofDays(1));
          return matching ? paid.matching(String::equals) : paid;
        });
  }

  @Test
  void anUpgradeMayChangeTimesButNotTriesOrWhetherAWaitHasACondition() {
    Sim sim = Sim.of(app(cards, withRounds(2, 1, true)));
    sim.start(withRounds(2, 1, true), "o", "visa");

    for (var changed : List.of(withRounds(1, 1, true), withRounds(2, 1, false))) {
      assertThatThrownBy(() -> sim.upgrade(app(cards, changed)))
          .hasMessageContaining("plan 1 of order");
    }
    sim.upgrade(app(cards, withRounds(2, 5, true)));
    sim.advance(ofDays(5));
    assertThat(cards.byKey).hasSize(2);
  }

  @Test
  void aRoundWaitsForABuildThatHasItsPlan() {
    Sim sim = Sim.of(app(cards, DUNNING));
    SagaRun<String> run = sim.start(DUNNING, "o", "visa");
    sim.advance(ofDays(1).minusSeconds(5));
    sim.forceDeploy(app(cards, PAID)).finish();
    sim.advance(ofSeconds(10));
    assertThat(sim.stalled()).singleElement().asString().contains("lacks version 1");
    cards.good.add("visa");
    sim.upgrade(app(cards, DUNNING));

    assertThat(run.result(String.class)).isEqualTo("charged visa");
    assertThat(cards.byKey).hasSize(2);
  }

  record Card(String name) {}

  record OldCard(String name) {}

  @Test
  void aHandlersSignalWaitsForABuildThatCanJudgeIt() throws Refusal {
    App older = app(cards, PAID);
    App newer = older.migration(Card.class, OldCard.class, old -> new Card(old.name));
    Sim sim = Sim.of(newer);
    SagaRun<String> run = sim.start(PAID, "o", new Card("visa"));
    run.signal("go", "");
    sim.forceDeploy(older).finish();
    sim.send(new Account.Forward("failed"), "ada");
    sim.send(new Account.Forward("paid by visa"), "ada");
    sim.advance(ofMinutes(1));
    assertThat(run.stalled()).isPresent();
    sim.upgrade(newer);

    assertThat(run.result(String.class)).isEqualTo("paid by visa");
  }

  @Test
  void optionsThatCannotWorkAreRefusedAtStartUp() {
    Map<String, Function<Plan<String>, Result<Void>>> plans =
        Map.of(
            "needs a deadline of at least PT1M",
            plan -> hold(plan).within(ofMinutes(1)),
            "may time out, so it must come before",
            plan -> hold(plan.pointOfNoReturn()).within(ofSeconds(1)),
            "may leave a refusal unhandled",
            plan -> hold(plan.pointOfNoReturn()).retryRefusalsIf(String::isEmpty, ofDays(1)),
            "Two steps are named hold",
            plan -> hold(plan).orElse("hold", (card, done) -> new Account.Add(1).to(card)),
            "needs a wait for each further round",
            plan -> hold(plan).retryRefusals(),
            "must be from 1 ms",
            plan -> hold(plan).retryRefusals(ofDays(-1)),
            "needs a deadline of more than PT120H",
            plan -> plan.deadline(ofDays(4)).child("bill", DUNNING, (card, done) -> card));

    plans.forEach((why, plan) -> assertThatThrownBy(() -> order(plan)).hasMessageContaining(why));
  }

  private static Planned.Single<String, Void, Void> hold(Plan<String> plan) {
    return plan.step("hold", (card, done) -> new Account.Add(1).to("held"));
  }
}
