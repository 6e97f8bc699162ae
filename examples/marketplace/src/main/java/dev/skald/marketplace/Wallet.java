package dev.skald.marketplace;

import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Refusal;
import dev.skald.api.Step;
import dev.skald.api.Turn;

/** A buyer's prepaid money. */
public record Wallet(long cents) {
  @Exposed
  public record Deposit(long cents) implements Event<Wallet> {
    public Deposit {
      Bank.checkAmount(cents);
    }

    @Override
    public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
      return new Wallet(wallet.cents + cents);
    }
  }

  public record Debit(long cents) implements Step<Wallet> {
    @Override
    public Wallet apply(Wallet wallet, Turn<Wallet> turn) throws Refusal {
      if (wallet.cents < cents) {
        throw new Refusal("the wallet has too little");
      }
      return new Wallet(wallet.cents - cents);
    }

    @Override
    public Wallet undo(Wallet wallet, Turn<Wallet> turn) {
      return new Wallet(wallet.cents + cents);
    }
  }
}
