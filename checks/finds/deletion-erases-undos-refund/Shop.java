import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** A paid sale that is undone gives the payment back as credit. No wallet is kept empty. */
public class Shop {
  public record Wallet(long balance) {
    @Exposed
    public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
        return new Wallet(wallet.balance + amount);
      }
    }

    /** The step right after the wait, whose undo refunds the payment. */
    public record Accept(long amount) implements Step<Wallet> {
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
        return wallet;
      }

      public Wallet undo(Wallet wallet, Turn<Wallet> turn) {
        return new Wallet(wallet.balance + amount);
      }
    }

    public record Bonus(long amount) implements Step<Wallet> {
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
        return new Wallet(wallet.balance + amount);
      }

      public Wallet undo(Wallet wallet, Turn<Wallet> turn) {
        if (wallet.balance == amount) turn.delete();
        return new Wallet(wallet.balance - amount);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("wallet", new Wallet(0)).saga(Saga.of("sale", String.class, plan -> {
      var paid = plan.awaitSignal("paid", Long.class, Duration.ofDays(1));
      plan.step("accept", (customer, done) -> new Wallet.Accept(done.get(paid)).to(customer));
      plan.step("bonus", (customer, done) -> new Wallet.Bonus(5).to(customer));
      return plan.awaitSignal("shipped", String.class, Duration.ofDays(1));
    })));
  }
}
