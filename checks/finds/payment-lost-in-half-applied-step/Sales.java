import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** The webhook of docs/webhooks.md, and a step after the wait that takes the payment over line by line. */
public class Sales {
  record Notice(String id, long created, long amount, String order) {}

  public record Wallet(long balance) {
    @Exposed
    public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + amount);
      }
    }
  }

  public record Stock(long sold) {
    /** Its undo refunds the line's price. */
    public record Sell(String order, long price) implements Step<Stock> {
      public Stock apply(Stock old, Turn<Stock> turn) throws Refusal {
        if (turn.key().startsWith("gone")) throw new Refusal("sold out");
        return new Stock(old.sold + 1);
      }

      public Stock undo(Stock old, Turn<Stock> turn) {
        turn.send(new Wallet.Deposit(price), order);
        return new Stock(old.sold - 1);
      }
    }
  }

  public record Line(String order, String sku, long price) {}

  public record Cart(List<Line> lines) {}

  static final Saga<Cart, String> SALE =
      Saga.of(
          "sale",
          Cart.class,
          plan -> {
            var paid = plan.awaitSignal("paid", String.class, Duration.ofHours(1));
            plan.each("sell", Cart::lines, line -> new Stock.Sell(line.order(), line.price()).to(line.sku()));
            return paid;
          });

  static Delivery paid(Notice event) {
    var credit = new Wallet.Deposit(event.amount());
    return Delivery.signal(SALE, event.order(), "paid", event.id())
        .orElse(Delivery.call(credit, event.order(), event.id(), Instant.ofEpochSecond(event.created())));
  }

  public static void main(String[] args) {
    Skald.run(
        args,
        config ->
            App.named("sales")
                .object("wallet", new Wallet(0))
                .object("stock", new Stock(0))
                .saga(SALE)
                .webhook("stripe", WebhookVerifier.stripe("whsec_a"), Notice.class, Sales::paid));
  }
}
