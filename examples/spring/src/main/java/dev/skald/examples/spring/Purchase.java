package dev.skald.examples.spring;

import dev.skald.api.Result;
import dev.skald.api.Saga;

/** A purchase on credit: an invoice in the database, and a debt in the customer's account. */
public record Purchase(String customer, long cents) {
  /** Its result is the invoice's key. */
  static final Saga<Purchase, String> SAGA =
      Saga.of(
          "purchase",
          Purchase.class,
          plan -> {
            Result<String> invoice =
                plan.step("invoice", (buy, done) -> new Invoices.Issue(buy.customer, buy.cents));
            plan.step("bill", (buy, done) -> new Account.Bill(buy.cents).to(buy.customer));
            return invoice;
          });

  public Purchase {
    // What the database would reject must be refused here, or its step would be retried for ever.
    if (cents <= 0 || !customer.matches("[\\w.@-]{1,100}")) {
      throw new IllegalArgumentException(
          "cents must be positive, and customer must be 1 to 100 letters, digits or . @ - _");
    }
  }
}
