package dev.skald.examples.spring;

import dev.skald.api.Refusal;
import dev.skald.api.Step;
import dev.skald.api.Turn;

/** What a customer owes, in cents. */
public record Account(long owed) {
  private static final long CREDIT_LIMIT = 10_000;

  /** Adds to the debt, up to the limit. */
  public record Bill(long cents) implements Step<Account> {
    @Override
    public Account apply(Account account, Turn<Account> turn) throws Refusal {
      if (cents > CREDIT_LIMIT - account.owed) {
        throw new Refusal("over the credit limit");
      }
      return new Account(account.owed + cents);
    }

    @Override
    public Account undo(Account account, Turn<Account> turn) {
      return new Account(account.owed - cents);
    }
  }
}
