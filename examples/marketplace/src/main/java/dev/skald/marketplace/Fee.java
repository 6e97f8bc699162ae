package dev.skald.marketplace;

import dev.skald.api.Saga;
import java.time.Duration;

/** A seller's subscription fee. Its result says whether the spare card paid. */
public record Fee(String card, String spareCard, long cents) {
  public Fee {
    Bank.checkAmount(cents);
  }

  /** Tries the card three times, {@code grace} apart, and then the spare. */
  public static Saga<Fee, Boolean> saga(Duration grace) {
    return Saga.of(
        "fee",
        Fee.class,
        plan ->
            plan.step("charge", (fee, done) -> new Bank.Charge(fee.card, fee.cents))
                .retryRefusals(grace, grace)
                .orElse("spare", (fee, done) -> new Bank.Charge(fee.spareCard, fee.cents))
                .fellBack());
  }
}
