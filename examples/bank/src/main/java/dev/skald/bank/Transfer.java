package dev.skald.bank;

import dev.skald.api.Saga;

/**
 * Moves money between two of the bank's accounts. The payee gets it only after the point of no
 * return, so no undo ever takes back money that may have been spent.
 */
public record Transfer(String from, String to, long amount) {
  public static final Saga<Transfer, Void> SAGA =
      Saga.of(
          "transfer",
          Transfer.class,
          plan -> {
            plan.step("debit", (t, done) -> new Account.Debit(t.amount).to(t.from));
            plan.alongside().step("expect", (t, done) -> new Account.Expect().to(t.to));
            plan.pointOfNoReturn();
            plan.step("settle", (t, done) -> new Account.Settle(0).to(t.from));
            return plan.alongside()
                .step("credit", (t, done) -> new Account.Settle(t.amount).to(t.to));
          });

  public Transfer {
    Check.name("from", from);
    Check.name("to", to);
    Check.amount(amount);
  }
}
