package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Plan;
import dev.skald.api.Reply;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.StepWithResult;
import dev.skald.api.Turn;
import dev.skald.testkit.SagaRun.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a plan learns of its conditional steps, and what becomes of one that asks for too much. */
class PlansTest {
  record Wallet(int spent) {
    record Debit() implements Step<Wallet> {
      @Override
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
        return new Wallet(wallet.spent + 1);
      }

      @Override
      public Wallet undo(Wallet wallet, Turn<Wallet> turn) {
        return new Wallet(wallet.spent - 1);
      }
    }

    record Coupon() implements StepWithResult<Wallet, String> {
      @Override
      public Reply<Wallet, String> apply(Wallet wallet, Turn<Wallet> turn) {
        return turn.reply(wallet, null);
      }

      @Override
      public Wallet undo(Wallet wallet, String coupon, Turn<Wallet> turn) {
        return wallet;
      }
    }

    record Report(Optional<Void> debit) implements StepWithResult<Wallet, Boolean> {
      @Override
      public Reply<Wallet, Boolean> apply(Wallet wallet, Turn<Wallet> turn) {
        return turn.reply(wallet, debit.isPresent());
      }

      @Override
      public Wallet undo(Wallet wallet, Boolean debited, Turn<Wallet> turn) {
        return wallet;
      }
    }

    record Touch() implements Event<Wallet> {
      @Override
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
        return wallet;
      }
    }
  }

  record Mail(List<String> sent) {
    record Lookup() implements Action<Mail, String> {
      @Override
      public CompletionStage<String> run(Mail mail, Attempt attempt) {
        return CompletableFuture.completedStage(null);
      }
    }

    record Ping() implements Action<Mail, Void> {
      @Override
      public CompletionStage<Void> run(Mail mail, Attempt attempt) {
        return CompletableFuture.completedStage(null);
      }
    }

    record Send() implements Action<Mail, Integer> {
      @Override
      public CompletionStage<Integer> run(Mail mail, Attempt attempt) {
        mail.sent.add(attempt.idempotencyKey());
        return CompletableFuture.completedStage(mail.sent.size());
      }
    }
  }

  private final List<String> sent = new ArrayList<>();
  private int spent;

  private Sim simOf(Saga<?, ?> saga) {
    return Sim.of(
        App.named("club")
            .object("wallet", new Wallet(0))
            .service(
                Service.of("mail", Mail.class, new Mail(sent)).withKeyLifetime(Duration.ofHours(3)))
            .saga(saga));
  }

  private <O> SagaRun<O> run(int input, Function<Plan<Integer>, Result<O>> steps) {
    Saga<Integer, O> saga = Saga.of("party", Integer.class, steps);
    Sim sim = simOf(saga);
    SagaRun<O> run = sim.start(saga, "p", input);
    sim.advance(Duration.ofSeconds(30));
    spent = sim.state(Wallet.class, "ada").spent();
    return run;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aConditionalStepWithNoResultIsPresentIfItRan(int times) {
    SagaRun<String> run =
        run(
            times,
            plan -> {
              var debited =
                  plan.stepIf(
                      "debit", (n, done) -> n > 0, (n, done) -> new Wallet.Debit().to("ada"));
              plan.pointOfNoReturn();
              return plan.finishIf(
                      "touch",
                      (n, done) -> done.get(debited).isPresent(),
                      (n, done) -> new Wallet.Touch().to("ada"))
                  .map(touched -> touched.map(nothing -> "ran").orElse("skipped"));
            });

    assertThat(run.result(String.class)).isEqualTo(times == 0 ? "skipped" : "ran");
  }

  @Test
  void aConditionalResultThatIsNullIsEmptyUnlessItsTypeIsVoid() {
    SagaRun<String> run =
        run(
            1,
            plan -> {
              var coupon =
                  plan.stepIf(
                      "coupon", (n, done) -> true, (n, done) -> new Wallet.Coupon().to("ada"));
              plan.pointOfNoReturn();
              var found = plan.finishIf("find", (n, done) -> true, (n, done) -> new Mail.Lookup());
              return plan.finishIf(
                      "ping",
                      (n, done) ->
                          done.get(coupon).orElse("").isEmpty()
                              && done.get(found).orElse("").isEmpty(),
                      (n, done) -> new Mail.Ping())
                  .map(pinged -> pinged.map(nothing -> "ran").orElse("skipped"));
            });

    assertThat(run.result(String.class)).isEqualTo("ran");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aLaterMessageCanCarryWhetherAConditionalStepRan(int times) {
    SagaRun<Boolean> run =
        run(
            times,
            plan -> {
              var debited =
                  plan.stepIf(
                      "debit", (n, done) -> n > 0, (n, done) -> new Wallet.Debit().to("ada"));
              return plan.step(
                  "report", (n, done) -> new Wallet.Report(done.get(debited)).to("ada"));
            });

    assertThat(run.result(Boolean.class)).isEqualTo(times > 0);
  }

  @Test
  void aPlanMayReturnAConditionalStepWithNoResult() {
    assertThat(
            run(
                    1,
                    plan ->
                        plan.stepIf(
                            "debit", (n, done) -> true, (n, done) -> new Wallet.Debit().to("ada")))
                .status())
        .isEqualTo(Status.COMPLETED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"calls", "later calls", "key", "result"})
  void aSagaThatWouldPassALimitAfterItsPointOfNoReturnIsUndone(String excess) {
    SagaRun<String> run =
        run(
            101,
            plan -> {
              var paid = plan.step("pay", (n, done) -> new Wallet.Debit().to("ada"));
              plan.pointOfNoReturn();
              plan.finishAll("invite", (n, done) -> mails(excess.equals("calls") ? n : 50));
              plan.finishAll("remind", (n, done) -> mails(excess.equals("later calls") ? 51 : 0));
              plan.finish(
                  "touch", (n, done) -> new Wallet.Touch().to(excess.equals("key") ? "" : "ada"));
              return paid.map(nothing -> "x".repeat(excess.equals("result") ? 2 << 20 : 1));
            });

    assertThat(run.status()).isEqualTo(Status.COMPENSATED);
    assertThat(spent).isZero();
    assertThat(sent).isEmpty();
  }

  @Test
  void moreCallsThanCouldBeForeseenAreAllMade() {
    SagaRun<List<Integer>> run =
        run(
            150,
            plan -> {
              plan.pointOfNoReturn();
              var first = plan.action("first", (n, done) -> new Mail.Send());
              return plan.finishAll("rest", (n, done) -> mails(n * done.get(first)));
            });

    assertThat(run.status()).isEqualTo(Status.COMPLETED);
    assertThat(sent).hasSize(151).doesNotHaveDuplicates();
  }

  @Test
  void aSagaEndsHoweverMuchWorkAFinalStepLeadsTo() {
    SagaRun<List<Integer>> run =
        run(
            10_001,
            plan -> {
              plan.pointOfNoReturn();
              var first = plan.action("first", (n, done) -> new Mail.Send());
              return plan.finishAll("rest", (n, done) -> mails(n * done.get(first)));
            });

    assertThat(run.status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void finalStagesThatRunInPagesKeepTheirEffectsAndResultsThroughPowerCuts() {
    Saga<Integer, Long> saga =
        Saga.of(
            "party",
            Integer.class,
            plan -> {
              plan.pointOfNoReturn();
              var first = plan.action("first", (n, done) -> new Mail.Send());
              var rest = plan.finishAll("rest", (n, done) -> mails(n * done.get(first)));
              plan.finishAll(
                  "pay",
                  (n, done) ->
                      Collections.nCopies(done.get(rest).size(), new Wallet.Debit().to("ada")));
              plan.action("last", (n, done) -> new Mail.Send());
              return rest.map(numbers -> numbers.stream().distinct().count());
            });
    Sim sim = simOf(saga);
    SagaRun<Long> run = sim.start(saga, "p", 5001);
    sim.await(() -> sent.size() > 2500, "some pages of calls");
    sim.restart();
    sim.await(() -> sim.state(Wallet.class, "ada").spent() > 0, "a page of steps");
    sim.restart();

    assertThat(run.result(Long.class)).isEqualTo(5001);
    assertThat(sent.stream().distinct()).hasSize(5003);
    assertThat(sim.state(Wallet.class, "ada").spent()).isEqualTo(5001);
  }

  private static List<Mail.Send> mails(int count) {
    return Collections.nCopies(count, new Mail.Send());
  }
}
