package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Plan;
import dev.skald.api.Refusal;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.testkit.SagaRun.Status;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sagas that are steps of other sagas. */
class ChildSagasTest {
  /** More than are at work at once. */
  private static final int MANY = 300;

  record Seller(int credits, boolean open) {
    record Credit() implements Step<Seller> {
      @Override
      public Seller apply(Seller seller, Turn<Seller> turn) throws Refusal {
        if (turn.key().equals("closed")) {
          throw new Refusal("the account is closed");
        }
        return new Seller(seller.credits + 1, seller.open);
      }

      @Override
      public Seller undo(Seller seller, Turn<Seller> turn) {
        return new Seller(seller.credits - 1, seller.open);
      }
    }

    record Enrol() implements Step<Seller> {
      @Override
      public Seller apply(Seller seller, Turn<Seller> turn) {
        return seller;
      }

      @Override
      public Seller undo(Seller seller, Turn<Seller> turn) {
        turn.send(new Leave(), turn.key());
        return seller;
      }
    }

    record Leave() implements Event<Seller> {
      @Override
      public Seller apply(Seller seller, Turn<Seller> turn) {
        turn.delete();
        return seller;
      }
    }

    record Enter() implements Event<Seller> {
      @Override
      public Seller apply(Seller seller, Turn<Seller> turn) throws Refusal {
        if (!seller.open) {
          throw new Refusal("not open yet");
        }
        return seller;
      }
    }

    record Open() implements Event<Seller> {
      @Override
      public Seller apply(Seller seller, Turn<Seller> turn) {
        return new Seller(seller.credits, true);
      }
    }

    @Exposed
    record Start(String id) implements Event<Seller> {
      @Override
      public Seller apply(Seller seller, Turn<Seller> turn) {
        turn.start(PAYOUT, id, "ada");
        return seller;
      }
    }
  }

  record Bank(Set<String> standing, Set<String> notified) {
    record Transfer(String seller) implements ExternalStep<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        bank.standing.add(attempt.idempotencyKey());
        return CompletableFuture.completedStage(attempt.idempotencyKey());
      }

      @Override
      public CompletionStage<?> undo(Bank bank, String transfer, Attempt attempt) {
        return CompletableFuture.completedStage(bank.standing.remove(transfer));
      }
    }

    record Notify(String seller) implements Action<Bank, Boolean> {
      @Override
      public CompletionStage<Boolean> run(Bank bank, Attempt attempt) {
        return CompletableFuture.completedStage(bank.notified.add(seller));
      }
    }

    record CountNotified() implements Action<Bank, Integer> {
      @Override
      public CompletionStage<Integer> run(Bank bank, Attempt attempt) {
        return CompletableFuture.completedStage(bank.notified.size());
      }
    }
  }

  record Payroll(List<String> sellers) {
    static Payroll of(int count, String last) {
      return new Payroll(
          IntStream.rangeClosed(1, count).mapToObj(i -> i == count ? last : "s" + i).toList());
    }
  }

  private static final Saga<String, String> PAYOUT =
      Saga.of(
          "payout",
          String.class,
          plan -> {
            plan.step("credit", (seller, done) -> new Seller.Credit().to(seller));
            var transfer = plan.step("transfer", (seller, done) -> new Bank.Transfer(seller));
            plan.pointOfNoReturn();
            plan.action("notify", (seller, done) -> new Bank.Notify(seller));
            return transfer;
          });

  private static final Saga<String, String> PARCEL =
      Saga.of(
          "parcel",
          String.class,
          plan -> {
            plan.step("credit", (seller, done) -> new Seller.Credit().to(seller));
            return plan.awaitSignal("shipped", String.class, Duration.ofMinutes(2));
          });

  private static final Saga<Payroll, Integer> PAYROLL =
      parent(
          plan -> {
            plan.step("fee", (payroll, done) -> new Seller.Credit().to("house"));
            plan.children("pay", PAYOUT, (payroll, done) -> payroll.sellers, name -> name);
            plan.pointOfNoReturn();
            return plan.action("count", (payroll, done) -> new Bank.CountNotified());
          });

  private static final Saga<Payroll, String> APPROVED =
      parent(
          plan -> {
            plan.children("pay", PAYOUT, (payroll, done) -> payroll.sellers, name -> name);
            return plan.awaitSignal("approval", String.class, Duration.ofMinutes(5));
          });

  private static final Saga<Payroll, String> SHIPPING =
      parent(
          plan ->
              plan.deadline(Duration.ofMinutes(3))
                  .children("ship", PARCEL, (all, done) -> all.sellers, name -> name, String.class)
                  .map(codes -> String.join(",", codes)));

  private final Bank bank = newBank();

  private static Bank newBank() {
    return new Bank(new HashSet<>(), new HashSet<>());
  }

  private static <O> Saga<Payroll, O> parent(Function<Plan<Payroll>, Result<O>> plan) {
    return Saga.of("payroll", Payroll.class, plan);
  }

  private static App app(Bank bank, Saga<?, ?>... sagas) {
    App app =
        App.named("market")
            .object("seller", new Seller(0, false))
            .service(Service.of("bank", Bank.class, bank).withKeyLifetime(Duration.ofHours(3)));
    for (Saga<?, ?> saga : sagas) {
      app = app.saga(saga);
    }
    return app;
  }

  private Sim simOf(Saga<?, ?> parent) {
    return Sim.of(app(bank, PAYOUT, PARCEL, parent));
  }

  private static int credits(Sim sim, String seller) {
    return sim.state(Seller.class, seller).credits();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10_000})
  void everyChildCompletesBeforeItsParentsFinalSteps(int sellers) {
    Sim sim = simOf(PAYROLL);

    assertThat(sim.start(PAYROLL, "may", Payroll.of(sellers, "ada")).result(Integer.class))
        .isEqualTo(sellers);
    assertThat(bank.standing).hasSize(sellers);
  }

  @Test
  void wideStepsShareTheirShardsWindowAndGiveItBack() {
    AtomicInteger atWork = new AtomicInteger();
    AtomicInteger most = new AtomicInteger();
    Saga<String, ?> counted =
        Saga.of(
            "counted",
            String.class,
            plan -> {
              plan.step(
                  "transfer",
                  (seller, done) -> {
                    most.accumulateAndGet(atWork.incrementAndGet(), Math::max);
                    return new Bank.Transfer(seller);
                  });
              return plan.step(
                  "credit",
                  (seller, done) -> {
                    atWork.decrementAndGet();
                    return new Seller.Credit().to(seller);
                  });
            });
    List<String> sellers = Payroll.of(100, "ada").sellers;
    Saga<String, ?> region =
        Saga.of(
            "region",
            String.class,
            plan -> plan.children("pay", counted, (name, done) -> sellers, name -> name));
    Saga<Payroll, ?> world =
        parent(plan -> plan.children("each", region, (all, done) -> all.sellers, name -> name));
    Sim sim = Sim.of(app(bank, counted, region, world));

    assertThat(sim.start(world, "may", Payroll.of(40, "eu")).await()).isEqualTo(Status.COMPLETED);
    assertThat(most.getAndSet(0)).isLessThan(40 * sellers.size() / 2);

    assertThat(sim.start(world, "june", Payroll.of(1, "eu")).await()).isEqualTo(Status.COMPLETED);
    assertThat(most.get()).isGreaterThan(sellers.size() / 2);
  }

  @Test
  void oneChildsRefusalUndoesTheWholeTree() {
    Sim sim = simOf(PAYROLL);
    SagaRun<Integer> run = sim.start(PAYROLL, "may", Payroll.of(2 * MANY, "closed"));

    assertThat(run.await()).isEqualTo(Status.COMPENSATED);
    assertThat(run.reason()).isEqualTo("payout/may~payroll.pay.closed: the account is closed");
    assertThat(bank.standing).isEmpty();
    assertThat(bank.notified).isEmpty();
    assertThat(List.of(credits(sim, "s1"), credits(sim, "house"))).containsOnly(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChildOutlastsItsOwnDeadlineAndFollowsItsRoot(boolean approved) {
    Sim sim = simOf(APPROVED);
    SagaRun<String> run = sim.start(APPROVED, "may", Payroll.of(1, "ada"));
    sim.advance(Duration.ofMinutes(1));
    sim.restart();
    SagaRun<String> child = sim.saga(PAYOUT, APPROVED.childId("may", "pay", "ada"));

    assertThat(child.cancel()).isFalse();
    assertThat(child.status()).isEqualTo(Status.RUNNING);
    assertThat(bank.notified).isEmpty();
    assertThat(approved ? run.signal("approval", "yes") : run.cancel()).isTrue();
    assertThat(List.of(run.await(), child.status()))
        .containsOnly(approved ? Status.COMPLETED : Status.COMPENSATED);
    assertThat(credits(sim, "ada")).isEqualTo(approved ? 1 : 0);
  }

  @Test
  void childrenThatWaitMakeWayForTheRestAndGiveTheirResultsInOrder() {
    Sim sim = simOf(SHIPPING);
    Payroll all = Payroll.of(MANY, "a~b%");
    SagaRun<String> run = sim.start(SHIPPING, "o", all);
    sim.advance(Duration.ofSeconds(40));
    for (String seller : all.sellers.reversed()) {
      sim.saga(PARCEL, SHIPPING.childId("o", "ship", seller)).signal("shipped", seller);
    }

    assertThat(run.result(String.class)).isEqualTo(String.join(",", all.sellers));
  }

  @Test
  void childrenWhoseFinalStepsStallMakeWayForTheRest() {
    Saga<String, Void> visit =
        Saga.of(
            "visit",
            String.class,
            plan ->
                plan.pointOfNoReturn()
                    .finish(
                        "go",
                        (name, done) ->
                            (name.equals("s1") ? new Seller.Open() : new Seller.Enter())
                                .to("hall")));
    var party = parent(plan -> plan.children("all", visit, (in, done) -> in.sellers, name -> name));
    Sim sim = Sim.of(app(bank, visit, party));

    assertThat(sim.start(party, "p", Payroll.of(MANY, "ada")).await()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aDeletionThatAnUndoSendsDoesNotHoldUpItsOwnTree() {
    Saga<String, Void> enrol =
        Saga.of(
            "enrol",
            String.class,
            plan -> plan.step("enrol", (name, done) -> new Seller.Enrol().to(name)));
    var doomed =
        parent(
            plan -> {
              plan.step("own", (in, done) -> new Seller.Credit().to("ada"));
              plan.child("sibling", PAYOUT, (in, done) -> "ada");
              plan.child("enrol", enrol, (in, done) -> "ada");
              return plan.step("last", (in, done) -> new Seller.Credit().to("closed"));
            });
    Sim sim = Sim.of(app(bank, PAYOUT, enrol, doomed));

    assertThat(sim.start(doomed, "p", Payroll.of(0, "")).await()).isEqualTo(Status.COMPENSATED);
    sim.advance(Duration.ofSeconds(15));
    assertThat(credits(sim, "ada")).isZero();
    assertThat(sim.stalled()).isEmpty();
  }

  @Test
  void nobodyElseCanTakeAChildsId() {
    Sim sim = simOf(PAYROLL);
    String id = PAYROLL.childId("may", "pay", "ada");

    assertThatThrownBy(() -> sim.start(PAYOUT, id, "eve")).hasMessageContaining("kept for child");
    assertThatThrownBy(() -> sim.send(new Seller.Start(id), "eve"))
        .hasMessageContaining("kept for child");
    assertThat(sim.start(PAYOUT, "alone", "bob").await()).isEqualTo(Status.COMPLETED);
    assertThat(sim.start(PAYROLL, "may", Payroll.of(1, "ada")).await()).isEqualTo(Status.COMPLETED);
    assertThat(PAYROLL.childId("a", "pay", "b~payroll.pay.c"))
        .isNotEqualTo(PAYROLL.childId("a~payroll.pay.b", "pay", "c"));
  }

  @Test
  void aSagaThatHadTheIdBeforeIsNotTakenForTheChild() {
    Sim sim = Sim.of(app(bank, PARCEL));
    SagaRun<String> earlier = sim.start(PARCEL, SHIPPING.childId("o", "ship", "ada"), "eve");
    sim.upgrade(app(bank, PARCEL, SHIPPING));
    SagaRun<String> run = sim.start(SHIPPING, "o", Payroll.of(2, "ada"));

    assertThat(run.await()).isEqualTo(Status.COMPENSATED);
    assertThat(run.reason()).endsWith("a saga with that id exists");
    assertThat(earlier.status()).isEqualTo(Status.RUNNING);
  }

  @ParameterizedTest
  @CsvSource({"2,s1,1,have the name s1", "1,x,512,A child's id", "20001,x,1,up to 20000 children"})
  void aStepWhoseChildrenCantAllStartStartsNone(int count, String last, int times, String reason) {
    Sim sim = simOf(PAYROLL);
    SagaRun<Integer> run = sim.start(PAYROLL, "may", Payroll.of(count, last.repeat(times)));

    assertThat(run.await()).isEqualTo(Status.COMPENSATED);
    assertThat(run.reason()).contains(reason);
    assertThat(credits(sim, "house")).isZero();
  }

  @Test
  void anUpgradeMayNotChangeThePlanOfAChildThatIsStillToStart() {
    Function<Saga<String, String>, Saga<Payroll, Void>> with =
        child ->
            parent(
                plan -> {
                  plan.awaitSignal("approval", String.class, Duration.ofDays(1));
                  return plan.child("pay", child, (in, done) -> "ada");
                });
    Saga<String, String> changed =
        Saga.of(
            "payout",
            2,
            String.class,
            plan -> plan.step("transfer", (seller, done) -> new Bank.Transfer(seller)));
    var before = with.apply(PAYOUT);
    Sim sim = Sim.of(app(bank, PAYOUT, before));
    sim.start(before, "may", Payroll.of(0, ""));

    assertThatThrownBy(() -> sim.upgrade(app(bank, changed, with.apply(changed))))
        .hasMessageContaining("plan 1 of payroll");
  }

  @Test
  void whatTheRulesDoNotCoverIsRefusedAtStartUp() {
    assertThatThrownBy(() -> Sim.of(app(bank, PAYROLL))).hasMessageContaining("app.saga");
    assertThatThrownBy(
            () -> parent(plan -> plan.pointOfNoReturn().child("pay", PAYOUT, (in, done) -> "ada")))
        .hasMessageContaining("before pointOfNoReturn()");
    assertThatThrownBy(() -> parent(plan -> plan.child("ship", PARCEL, (in, done) -> "ada")))
        .hasMessageContaining("needs a deadline of more than PT2M");
    assertThatThrownBy(
            () -> parent(plan -> plan.child("all", PAYROLL, (in, done) -> in, Integer.class)))
        .hasMessageContaining("can't have the result");
  }
}
