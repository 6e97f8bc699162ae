package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Reply;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.StepWithResult;
import dev.skald.api.Turn;
import dev.skald.api.Work;
import dev.skald.model.catalog.ActionModel;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.deploy.Manifest;
import dev.skald.model.deploy.Schema;
import dev.skald.model.json.Json;
import dev.skald.model.value.Stored;
import dev.skald.model.value.UnreadableException;
import dev.skald.testsupport.OpenBug;
import java.time.Duration;
import java.util.Collections;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A deploy gives a result to a step or an action that sagas have applied without one. */
class AddedResultTest {
  record Taken(long cents) {}

  record Wallet(long cents) {
    record Debit() implements Step<Wallet> {
      @Override
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
        return new Wallet(wallet.cents - 30);
      }

      @Override
      public Wallet undo(Wallet wallet, Turn<Wallet> turn) {
        return new Wallet(wallet.cents + 30);
      }
    }
  }

  record NextWallet(long cents) {
    record Debit() implements StepWithResult<NextWallet, Taken> {
      @Override
      public Reply<NextWallet, Taken> apply(NextWallet wallet, Turn<NextWallet> turn) {
        return turn.reply(new NextWallet(wallet.cents - 30), new Taken(30));
      }

      @Override
      public NextWallet undo(NextWallet wallet, Taken taken, Turn<NextWallet> turn) {
        return new NextWallet(wallet.cents + taken.cents);
      }
    }
  }

  record Bank() {
    record Charge() implements ExternalStep<Bank, Void> {
      @Override
      public CompletionStage<Void> run(Bank bank, Attempt attempt) {
        return CompletableFuture.allOf();
      }

      @Override
      public CompletionStage<?> undo(Bank bank, Void none, Attempt attempt) {
        return run(bank, attempt);
      }
    }
  }

  record NextBank() {
    record Charge() implements ExternalStep<NextBank, String> {
      @Override
      public CompletionStage<String> run(NextBank bank, Attempt attempt) {
        return CompletableFuture.completedStage("ch_1");
      }

      @Override
      public CompletionStage<?> undo(NextBank bank, String id, Attempt attempt) {
        return run(bank, attempt);
      }
    }
  }

  private static final Saga<String, Boolean> BUY = buy(false, false);

  private final Sim sim = Sim.of(build(false, false));
  private final SagaRun<?> waiting = sim.start(BUY, "b", "ann");

  private static Saga<String, Boolean> buy(boolean nextWallet, boolean nextBank) {
    Work<?> debit = nextWallet ? new NextWallet.Debit().to("ann") : new Wallet.Debit().to("ann");
    Work<?> charge = nextBank ? new NextBank.Charge() : new Bank.Charge();
    return Saga.of(
        "buy",
        String.class,
        plan -> {
          plan.step("debit", (name, done) -> debit);
          plan.step("charge", (name, done) -> charge);
          return plan.awaitSignal("review", Boolean.class, Duration.ofDays(1));
        });
  }

  private static App build(boolean nextWallet, boolean nextBank) {
    App app = App.named("shop").saga(buy(nextWallet, nextBank));
    return (nextWallet
            ? app.object("wallet", new NextWallet(100))
            : app.object("wallet", new Wallet(100)))
        .service(
            nextBank
                ? Service.of("bank", NextBank.class, new NextBank())
                    .withKeyLifetime(Duration.ofHours(3))
                : Service.of("bank", Bank.class, new Bank()).withKeyLifetime(Duration.ofHours(3)));
  }

  @BeforeEach
  void awaitReview() {
    sim.advance(Duration.ofSeconds(5));
  }

  @Test
  void itIsRefusedWhileASagaMayUndoSuchAStepOrAction() {
    assertThatThrownBy(() -> sim.upgrade(build(true, false))).hasMessageContaining("debit");
    assertThatThrownBy(() -> sim.upgrade(build(false, true))).hasMessageContaining("charge");
  }

  @Test
  void itGoesAheadOnceThoseHaveEndedAndHoldsUpNoLaterDeploy() {
    waiting.cancel();
    waiting.await();
    sim.upgrade(build(true, true));
    SagaRun<?> next = sim.start(buy(true, true), "c", "ann");
    sim.advance(Duration.ofSeconds(5));
    sim.upgrade(build(true, true).object("other", new Taken(0)));
    next.cancel();
    next.await();

    assertThat(sim.state(NextWallet.class, "ann").cents).isEqualTo(100);
  }

  @Test
  void ifItIsForcedTheUndoStallsRatherThanGetAnInventedResult() {
    sim.forceDeploy(build(true, false)).finish();
    waiting.cancel();
    sim.advance(Duration.ofSeconds(30));

    assertThat(sim.stalled()).singleElement().asString().contains("none was stored");
  }

  @Test
  void soDoesAnActionsUndoUntilTheDeployIsRolledBack() {
    sim.forceDeploy(build(false, true)).finish();
    waiting.cancel();
    sim.advance(Duration.ofSeconds(30));

    assertThat(sim.stalled().toString()).contains("none was stored");
    assertThat(waiting.status()).isEqualTo(SagaRun.Status.COMPENSATING);

    sim.forceDeploy(build(false, false)).finish();
    sim.advance(Duration.ofMinutes(5));

    assertThat(waiting.status()).isEqualTo(SagaRun.Status.COMPENSATED);
  }

  @Test
  void aPlanWaitsRatherThanReadNullForAnActionsResult() {
    Sim shop = Sim.of(quoting(false));
    SagaRun<?> sale = shop.start(quote(false), "q", "ann");
    shop.advance(Duration.ofSeconds(2));
    shop.forceDeploy(quoting(true)).finish();
    shop.advance(Duration.ofMinutes(30));

    assertThat(shop.stalled().toString()).contains("gave no result when it ran");

    shop.forceDeploy(quoting(false)).finish();
    shop.advance(Duration.ofMinutes(5));

    assertThat(sale.status()).isEqualTo(SagaRun.Status.COMPLETED);
  }

  @Test
  void aNullThatFormat5KeptIsNoResult() {
    ActionModel charge = new Catalog(build(false, true)).service("bank").action("charge");

    assertThatThrownBy(() -> charge.readKept(Stored.ofNull()))
        .isInstanceOf(UnreadableException.class)
        .hasMessageContaining("Optional");
  }

  record Lookup() {
    record Find() implements ExternalStep<Lookup, String> {
      @Override
      public CompletionStage<String> run(Lookup lookup, Attempt attempt) {
        return new CompletableFuture<String>().completeAsync(() -> null, Runnable::run);
      }

      @Override
      public CompletionStage<?> undo(Lookup lookup, String id, Attempt attempt) {
        return run(lookup, attempt);
      }
    }
  }

  @Test
  void aNullThatAnActionGivesReachesItsPlanAndItsUndo() {
    Saga<String, String> find =
        Saga.of(
            "find",
            String.class,
            plan -> {
              var found = plan.step("find", (name, done) -> new Lookup.Find());
              plan.require("found", (name, done) -> done.get(found) != null, "it gave null");
              return found;
            });
    Service<Lookup> lookup =
        Service.of("lookup", Lookup.class, new Lookup()).withKeyLifetime(Duration.ofHours(3));
    SagaRun<String> run = Sim.of(App.named("shop").saga(find).service(lookup)).start(find, "f", "");
    run.await();

    assertThat(run.status()).isEqualTo(SagaRun.Status.COMPENSATED);
    assertThat(run.reason()).isEqualTo("it gave null");
  }

  @Test
  void aPlanGoesOnIfItsStepsFunctionNoLongerGivesWork() {
    Sim shop = Sim.of(quoting(false));
    SagaRun<?> sale = shop.start(quote(false), "q", "ann");
    shop.advance(Duration.ofSeconds(2));
    Supplier<Work<?>> refusing =
        () -> {
          throw new IllegalStateException("this build takes no such card");
        };
    shop.forceDeploy(build(false, false).saga(quote(false, refusing))).finish();
    shop.advance(Duration.ofMinutes(30));

    assertThat(sale.status()).isEqualTo(SagaRun.Status.COMPLETED);
  }

  @Test
  void butItWaitsIfItNowNeedsThatStepsResult() {
    Sim shop = Sim.of(quoting(false));
    SagaRun<?> sale = shop.start(quote(false), "q", "ann");
    shop.advance(Duration.ofSeconds(2));
    Supplier<Work<?>> refusing =
        () -> {
          throw new IllegalStateException("this build takes no such card");
        };
    shop.forceDeploy(build(false, false).saga(quote(true, refusing))).finish();
    shop.advance(Duration.ofMinutes(30));

    assertThat(sale.status()).isEqualTo(SagaRun.Status.RUNNING);
    assertThat(shop.stalled().toString()).contains("gave no result when it ran");

    shop.forceDeploy(quoting(false)).finish();
    shop.advance(Duration.ofMinutes(5));

    assertThat(sale.status()).isEqualTo(SagaRun.Status.COMPLETED);
  }

  @Test
  void orWouldPassItOn() {
    assertThat(saleAfter(id -> "paid by " + Objects.requireNonNullElse(id, "nobody")).status())
        .isEqualTo(SagaRun.Status.RUNNING);
  }

  /** The sale of a build whose charge has a result, of which it makes its own. */
  private static SagaRun<String> saleAfter(Function<String, String> receipt) {
    Saga<String, String> next =
        Saga.of(
            "quote",
            String.class,
            plan -> {
              plan.deadline(Duration.ofDays(1));
              Result<String> paid =
                  plan.<String>step(
                      "charge",
                      (name, done) -> {
                        throw new IllegalStateException("this build takes no such card");
                      });
              plan.awaitSignalOrContinue("review", Boolean.class, Duration.ofMinutes(20));
              plan.require("paid", (name, done) -> true, "it got null");
              return paid.map(receipt);
            });
    Sim shop = Sim.of(quoting(false));
    SagaRun<String> sale = shop.start(quote(false), "q", "ann");
    shop.advance(Duration.ofSeconds(2));
    shop.forceDeploy(build(false, false).saga(next)).finish();
    shop.advance(Duration.ofMinutes(30));
    return sale;
  }

  @Test
  void aPlanThatTakesItForAnyObjectShouldWaitToo() {
    Function<Object, String> any = String::valueOf;
    SagaRun<String> sale = saleAfter(Function.<String>identity().andThen(any));

    OpenBug.expect(
        "a plan that never uses a result as its own class gets null for one that was never stored",
        () -> assertThat(sale.status()).isEqualTo(SagaRun.Status.RUNNING),
        () -> assertThat(sale.result(String.class)).isEqualTo("null"));
  }

  @Test
  void manyFinalActionsWithNoResultEachGiveThePlanNull() {
    Saga<String, Integer> notify =
        Saga.of(
            "notify",
            String.class,
            plan ->
                plan.pointOfNoReturn()
                    .<Void>finishAll(
                        "all", (name, done) -> Collections.nCopies(100, new Bank.Charge()))
                    .map(results -> Collections.frequency(results, null)));
    SagaRun<Integer> run = Sim.of(build(false, false).saga(notify)).start(notify, "n", "ann");
    run.await();

    assertThat(run.result(Integer.class)).isEqualTo(100);
  }

  private static Saga<String, String> quote(boolean next) {
    return quote(next, () -> next ? new NextBank.Charge() : new Bank.Charge());
  }

  private static Saga<String, String> quote(boolean next, Supplier<Work<?>> charge) {
    return Saga.of(
        "quote",
        String.class,
        plan -> {
          plan.deadline(Duration.ofDays(1));
          var paid = plan.step("charge", (name, done) -> charge.get());
          plan.awaitSignalOrContinue("review", Boolean.class, Duration.ofMinutes(20));
          plan.require("paid", (name, done) -> !next || done.get(paid) != null, "it got null");
          return paid.map(String::valueOf);
        });
  }

  private static App quoting(boolean next) {
    return build(false, next).saga(quote(next));
  }

  @Test
  void aStoppedClusterShowsItByItsManifests() {
    Manifest before = new Catalog(build(false, false)).manifest();

    assertThat(before.gainingResultIn(new Catalog(build(true, true)).manifest()))
        .containsExactly("action bank.charge", "handler wallet.debit");
  }

  @Test
  void theHistoryOfFormat4ShowsWhatHadNoResult() {
    Schema history = Schema.empty().union(schemaOf(false));
    history.values().keySet().removeIf(what -> what.startsWith("the duties of "));
    Schema read = Schema.readAllWritten(Json.write(history));

    assertThat(read.commandsUnreadableBy(schemaOf(false))).isEmpty();
    assertThat(read.commandsUnreadableBy(schemaOf(true))).hasSize(2);
  }

  private static Schema schemaOf(boolean next) {
    return new Catalog(build(next, next)).manifest().schema();
  }
}
