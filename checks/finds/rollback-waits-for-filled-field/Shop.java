import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.Optional;

/** Builds 2 and 3 pay with a new message, and add a note to the next step's. Only build 2 fills that. */
public class Shop {
  public record Wallet(long spent) {
    public record Debit(long cents) implements Step<Wallet> {
      public Wallet apply(Wallet w, Turn<Wallet> turn) { return new Wallet(w.spent + cents); }
      public Wallet undo(Wallet w, Turn<Wallet> turn) { return new Wallet(w.spent - cents); }
    }

    public record Spend(long cents) implements Step<Wallet> { // build 2,3
      public Wallet apply(Wallet w, Turn<Wallet> turn) { return new Wallet(w.spent + cents); } // build 2,3
      public Wallet undo(Wallet w, Turn<Wallet> turn) { return new Wallet(w.spent - cents); } // build 2,3
    } // build 2,3
  }

  public record Stock(long held) {
    public record Reserve(long count) implements Step<Stock> { // build 1
    public record Reserve(long count, Optional<String> note) implements Step<Stock> { // build 2,3
      public Stock apply(Stock s, Turn<Stock> turn) { return new Stock(s.held + count); }
      public Stock undo(Stock s, Turn<Stock> turn) { return new Stock(s.held - count); }
    }
  }

  static final Saga<String, Void> CHECKOUT = Saga.of("checkout", String.class, plan -> {
    plan.deadline(Duration.ofSeconds(5));
    plan.step("pay", (customer, done) -> new Wallet.Debit(5).to(customer)); // build 1
    plan.step("pay", (customer, done) -> new Wallet.Spend(5).to(customer)); // build 2,3
    return plan.step("reserve", (customer, done) -> new Stock.Reserve(1).to("sku-" + customer)); // build 1
    return plan.step("reserve", (customer, done) -> new Stock.Reserve(1, Optional.of("gift")).to("sku-" + customer)); // build 2
    return plan.step("reserve", (customer, done) -> new Stock.Reserve(1, Optional.empty()).to("sku-" + customer)); // build 3
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("wallet", new Wallet(0)).object("stock", new Stock(0)).saga(CHECKOUT));
  }
}
