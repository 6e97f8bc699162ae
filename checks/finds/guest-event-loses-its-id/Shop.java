import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.time.Instant;

/** The second build keeps guests' late payments in one wallet, and tells the sale more. */
public class Shop {
  record Notice(String id, long created, long amount, String order, String customer) {}

  public record Wallet(long balance) {
    public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + amount);
      }
    }
  }

  static final Saga<String, String> SALE =
      Saga.of(
          "sale",
          String.class,
          plan -> plan.awaitSignal("paid", String.class, Duration.ofHours(1)));

  static Delivery paid(Notice event) {
    String wallet = event.customer(); // build 1
    String wallet = event.customer() == null ? "guests" : event.customer(); // build 2
    String payment = event.id(); // build 1
    String payment = "card:" + event.id(); // build 2
    Instant created = Instant.ofEpochSecond(event.created());
    return Delivery.signal(SALE, event.order(), "paid", payment)
        .orElse(Delivery.call(new Wallet.Deposit(event.amount()), wallet, event.id(), created));
  }

  public static void main(String[] args) {
    Skald.run(
        args,
        config ->
            App.named("shop")
                .object("wallet", new Wallet(0))
                .saga(SALE)
                .webhook("pay", (header, body, now) -> true, Notice.class, Shop::paid));
  }
}
