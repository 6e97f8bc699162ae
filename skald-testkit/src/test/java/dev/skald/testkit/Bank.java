package dev.skald.testkit;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.Named;
import dev.skald.api.Query;
import dev.skald.api.Recurrence;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.api.View;
import java.net.URI;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** A small application for the kit's own tests. */
final class Bank {
  static final Saga<Payout, String> PAYOUT =
      Saga.of(
          "payout",
          Payout.class,
          plan -> {
            plan.step("debit", (payout, done) -> new Wallet.Debit(payout.cents).to(payout.wallet));
            return plan.step("wire", (payout, done) -> new Wires.Send(payout.cents));
          });

  static final Saga<Payout, Boolean> APPROVED_DEBIT =
      Saga.of(
          "approvedDebit",
          Payout.class,
          plan -> {
            plan.step("debit", (payout, done) -> new Wallet.Debit(payout.cents).to(payout.wallet));
            return plan.awaitSignal("approval", Boolean.class, Duration.ofDays(3));
          });

  private Bank() {}

  static App app() {
    return App.named("bank")
        .object("wallet", new Wallet(0))
        .saga(PAYOUT)
        .saga(APPROVED_DEBIT)
        .service(
            Service.of("wires", Wires.class, new Wires(URI.create("https://wires.example/v1")))
                .withKeyLifetime(Duration.ofHours(3)));
  }

  record Payout(String wallet, long cents) {}

  record Wallet(long cents) {
    @Exposed
    record TopUp(long amount) implements Event<Wallet> {
      @Override
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) throws Refusal {
        if (amount < 1) {
          throw new Refusal("the amount must be positive");
        }
        return new Wallet(wallet.cents + amount);
      }
    }

    @Exposed
    @Named("allowance")
    record SetAllowance(String cron) implements Command<Wallet, List<Long>> {
      @Override
      public Reply<Wallet, List<Long>> apply(Wallet wallet, Turn<Wallet> turn) {
        turn.schedule("allowance", Recurrence.cron(cron, ZoneOffset.UTC), new TopUp(1));
        return turn.reply(wallet, List.of(wallet.cents));
      }
    }

    @Exposed
    record Covers(long amount) implements Query<Wallet, Boolean> {
      @Override
      public Boolean read(Wallet wallet, View view) {
        return wallet.cents >= amount;
      }
    }

    record Debit(long amount) implements Step<Wallet> {
      @Override
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) throws Refusal {
        if (wallet.cents < amount) {
          throw new Refusal("too poor");
        }
        return new Wallet(wallet.cents - amount);
      }

      @Override
      public Wallet undo(Wallet wallet, Turn<Wallet> turn) {
        return new Wallet(wallet.cents + amount);
      }
    }
  }

  record Wires(URI uri) {
    record Send(long cents) implements ExternalStep<Wires, String> {
      @Override
      public CompletionStage<String> run(Wires wires, Attempt attempt) {
        return wires.post(this, attempt);
      }

      @Override
      public CompletionStage<?> undo(Wires wires, String receipt, Attempt attempt) {
        return wires.post(new Send(-cents), attempt);
      }
    }

    private CompletionStage<String> post(Send send, Attempt attempt) {
      return attempt
          .http(Http.post(uri, send).header("Idempotency-Key", attempt.idempotencyKey()))
          .thenCompose(
              answer ->
                  answer.status() == 200
                      ? CompletableFuture.completedStage(answer.json(String.class))
                      : CompletableFuture.failedStage(answer.retryLater()));
    }
  }
}
