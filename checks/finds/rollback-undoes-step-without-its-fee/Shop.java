import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.Optional;

/** Build 2 adds an optional fee to a debit. */
public class Shop {
  public record Order(String wallet, boolean rush) {}

  public record Wallet(long spent) {
    public record Debit(long cents) implements Step<Wallet> { // build 1
      long total() { return cents; } // build 1
    public record Debit(long cents, Optional<Long> fee) implements Step<Wallet> { // build 2
      long total() { return cents + fee.orElse(0L); } // build 2
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) { return new Wallet(wallet.spent + total()); }
      public Wallet undo(Wallet wallet, Turn<Wallet> turn) { return new Wallet(wallet.spent - total()); }
    }
  }

  static Wallet.Debit debit(Order order) {
    return new Wallet.Debit(100); // build 1
    return new Wallet.Debit(100, order.rush() ? Optional.of(5L) : Optional.empty()); // build 2
  }

  static final Saga<Order, Boolean> BUY = Saga.of("buy", Order.class, plan -> {
    plan.deadline(Duration.ofHours(2)).step("debit", (order, done) -> debit(order).to(order.wallet()));
    return plan.awaitSignal("shipped", Boolean.class, Duration.ofHours(1));
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("wallet", new Wallet(0)).saga(BUY));
  }
}
