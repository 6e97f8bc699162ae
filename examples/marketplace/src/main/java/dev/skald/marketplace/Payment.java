package dev.skald.marketplace;

import dev.skald.api.Plan;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import java.time.Duration;

/** Takes an order's total from the buyer's wallet or, if that has too little, from their card. */
public record Payment(String buyer, String card, long cents) {
  /** Stock is held meanwhile, so a bank that does not answer must not be waited for long. */
  public static final Duration TIME_LIMIT = Duration.ofSeconds(15);

  public static final Saga<Payment, Void> SAGA = Saga.of("payment", Payment.class, Payment::plan);

  private static Result<Void> plan(Plan<Payment> plan) {
    plan.internal();
    return plan.step("wallet", (pay, done) -> new Wallet.Debit(pay.cents).to(pay.buyer))
        .within(TIME_LIMIT)
        .onRefused("card", (pay, done, reason) -> new Bank.Charge(pay.card, pay.cents));
  }
}
