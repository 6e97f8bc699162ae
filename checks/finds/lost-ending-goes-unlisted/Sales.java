import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** A sale debits a wallet, and then waits to be approved. */
public class Sales {
  public record Wallet(long spent, long visits) {
    public record Debit(long amount) implements Step<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.spent + amount, old.visits);
      }

      public Wallet undo(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.spent - amount, old.visits);
      }
    }

    @Exposed
    public record Visit() implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.spent, old.visits + 1);
      }
    }
  }

  public record Sale(String wallet) {}

  public record Approval() {}

  static final Saga<Sale, Void> SALE = Saga.of("sale", Sale.class, plan -> {
    var debited = plan.step("debit", (sale, done) -> new Wallet.Debit(10).to(sale.wallet));
    plan.awaitSignal("approval", Approval.class, Duration.ofHours(1));
    return debited;
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("sales").object("wallet", new Wallet(0, 0)).saga(SALE));
  }
}
