package dev.skald.bank;

import dev.skald.api.Saga;
import java.time.Duration;

/**
 * Sends money to another bank, if it is approved within a day. The clearing house can't recall a
 * payment, so that comes after the point of no return. The result is its reference.
 */
public record Wire(String from, String iban, long amount) {
  /** The body of {@code POST /v1/sagas/wire/ID/signals/approval}. */
  public record Approval(boolean granted) {}

  public static final Saga<Wire, String> SAGA =
      Saga.of(
          "wire",
          Wire.class,
          plan -> {
            plan.step("debit", (w, done) -> new Account.Debit(w.amount).to(w.from));
            var approval = plan.awaitSignal("approval", Approval.class, Duration.ofDays(1));
            plan.require("granted", (w, done) -> done.get(approval).granted(), "not approved");
            plan.pointOfNoReturn();
            var reference = plan.action("pay", (w, done) -> new Clearing.Pay(w.iban, w.amount));
            plan.step("settle", (w, done) -> new Account.Settle(0).to(w.from));
            return reference;
          });

  public Wire {
    Check.name("from", from);
    Check.name("iban", iban);
    Check.amount(amount);
  }
}
