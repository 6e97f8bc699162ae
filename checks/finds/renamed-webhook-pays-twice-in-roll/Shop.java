import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Instant;

/** The second build renames its webhook, and declares that. */
public class Shop {
  record Notice(String id, long created, long amount) {}

  public record Wallet(long balance) {
    @Exposed
    public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + amount);
      }
    }
  }

  static Delivery paid(Notice event) {
    return Delivery.call(new Wallet.Deposit(event.amount()), "ann", event.id(), Instant.ofEpochSecond(event.created()));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("wallet", new Wallet(0))
        .webhook("payments", (header, body, now) -> true, Notice.class, Shop::paid) // build 1
        .webhook("stripe", (header, body, now) -> true, Notice.class, Shop::paid) // build 2
        .renamedWebhook("payments", "stripe") // build 2
    );
  }
}
