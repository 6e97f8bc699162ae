import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Instant;

/** Build 2 only renames the route. Build 3 only mends the wallet's key. */
public class Shop {
  record Notice(String id, long created, long amount, String order) {}

  public record Wallet(boolean open, long balance) {
    @Exposed public record Open() implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) { return new Wallet(true, old.balance); }
    }

    @Exposed public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        if (!old.open) throw new IllegalStateException("no such wallet");
        return new Wallet(true, old.balance + amount);
      }
    }
  }

  static Delivery paid(Notice event) {
    String wallet = event.order(); // build 0,1,2
    String wallet = "eu-" + event.order(); // build 3
    return Delivery.call(new Wallet.Deposit(event.amount()), wallet, event.id(), Instant.ofEpochSecond(event.created()));
  }

  public static void main(String[] args) {
    String route = "payments"; // build 1
    String route = "stripe"; // build 0,2,3
    Skald.run(args, config -> App.named("shop").object("wallet", new Wallet(false, 0))
        .webhook(route, (header, body, now) -> true, Notice.class, Shop::paid));
  }
}
