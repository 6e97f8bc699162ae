package dev.skald.tidewell;

import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Refusal;
import dev.skald.api.Step;
import dev.skald.api.Turn;

/** A customer's money, in cents. The sum always fits a long, so an undo can't overflow. */
public record Wallet(long balance, long spent) {
  /** Adds to the balance. */
  @Exposed
  public record Deposit(long amount) implements Event<Wallet> {
    public Deposit {
      Require.notNegative("amount", amount);
    }

    @Override
    public Wallet apply(Wallet wallet, Turn<Wallet> turn) throws Refusal {
      if (amount > Long.MAX_VALUE - wallet.balance - wallet.spent) {
        throw new Refusal("the balance would overflow");
      }
      return new Wallet(wallet.balance + amount, wallet.spent);
    }
  }

  /** Pays for part of a checkout. */
  public record Debit(long amount) implements Step<Wallet> {
    @Override
    public Wallet apply(Wallet wallet, Turn<Wallet> turn) throws Refusal {
      if (wallet.balance < amount) {
        throw new Refusal("the balance is too low");
      }
      return new Wallet(wallet.balance - amount, wallet.spent + amount);
    }

    @Override
    public Wallet undo(Wallet wallet, Turn<Wallet> turn) {
      return new Wallet(wallet.balance + amount, wallet.spent - amount);
    }
  }
}
