import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** Builds 2 and 3 send new messages in both steps. Build 2 also removes the one with which build 1 pays. */
public class Shop {
  public record Wallet(long spent) {
    public record Debit(long cents) implements Step<Wallet> { // build 1,3
      public Wallet apply(Wallet w, Turn<Wallet> turn) { return new Wallet(w.spent + cents); } // build 1,3
      public Wallet undo(Wallet w, Turn<Wallet> turn) { return new Wallet(w.spent - cents); } // build 1,3
    } // build 1,3

    public record Spend(long cents) implements Step<Wallet> { // build 2,3
      public Wallet apply(Wallet w, Turn<Wallet> turn) { return new Wallet(w.spent + cents); } // build 2,3
      public Wallet undo(Wallet w, Turn<Wallet> turn) { return new Wallet(w.spent - cents); } // build 2,3
    } // build 2,3
  }

  public record Stock(long held) {
    public record Reserve(long count) implements Step<Stock> {
      public Stock apply(Stock s, Turn<Stock> turn) { return new Stock(s.held + count); }
      public Stock undo(Stock s, Turn<Stock> turn) { return new Stock(s.held - count); }
    }

    public record Hold(long count) implements Step<Stock> { // build 2,3
      public Stock apply(Stock s, Turn<Stock> turn) { return new Stock(s.held + count); } // build 2,3
      public Stock undo(Stock s, Turn<Stock> turn) { return new Stock(s.held - count); } // build 2,3
    } // build 2,3
  }

  static final Saga<String, Void> CHECKOUT = Saga.of("checkout", String.class, plan -> {
    plan.deadline(Duration.ofSeconds(10));
    plan.step("pay", (customer, done) -> new Wallet.Debit(5).to(customer)); // build 1
    plan.step("pay", (customer, done) -> new Wallet.Spend(5).to(customer)); // build 2,3
    return plan.step("reserve", (customer, done) -> new Stock.Reserve(1).to("sku-" + customer)); // build 1
    return plan.step("reserve", (customer, done) -> new Stock.Hold(1).to("sku-" + customer)); // build 2,3
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("wallet", new Wallet(0)).object("stock", new Stock(0)).saga(CHECKOUT));
  }
}
