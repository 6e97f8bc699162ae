import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Instant;

/** Two providers number their own payments. Build 2 only retires one webhook, and build 3 only renames the other. */
public class Shop {
  record Notice(String id, long created, long amount, String wallet) {}

  public record Wallet(long balance) {
    @Exposed public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) throws Refusal {
        if (amount > 1000) throw new Refusal("over the limit");
        return new Wallet(old.balance + amount);
      }
    }
  }

  static Delivery paid(Notice event) {
    return Delivery.call(new Wallet.Deposit(event.amount()), event.wallet(), event.id(), Instant.ofEpochSecond(event.created()));
  }

  public static void main(String[] args) {
    WebhookVerifier any = (header, body, now) -> true;
    Skald.run(args, config -> App.named("shop").object("wallet", new Wallet(0))
        .webhook("bank", any, Notice.class, Shop::paid) // build 1
        .webhook("psp", any, Notice.class, Shop::paid) // build 1,2
        .webhook("cards", any, Notice.class, Shop::paid) // build 3
    );
  }
}
