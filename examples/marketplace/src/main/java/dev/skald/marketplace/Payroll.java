package dev.skald.marketplace;

import dev.skald.api.Plan;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import java.util.List;

/** Pays all of these sellers, or none. */
public record Payroll(List<Share> shares) {
  public record Share(String seller, long cents) {
    public Share {
      Bank.checkAmount(cents);
    }
  }

  public static final Saga<Share, String> PAYOUT = Saga.of("payout", Share.class, Payroll::payOne);

  public static final Saga<Payroll, Void> SAGA =
      Saga.of(
          "payroll",
          Payroll.class,
          plan -> plan.children("pay", PAYOUT, (payroll, done) -> payroll.shares, Share::seller));

  private static Result<String> payOne(Plan<Share> plan) {
    plan.step("debit", (share, done) -> new Seller.Debit(share.cents).to(share.seller));
    return plan.step("transfer", (share, done) -> new Bank.Transfer(share.seller, share.cents));
  }
}
