import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Instant;

/** Build 2 adds a second provider. Both number their events. */
public class Shop {
  record Notice(String id, long created, long amount, String customer) {}

  public record Wallet(long balance) {
    @Exposed public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) { return new Wallet(old.balance + amount); }
    }
  }

  static Delivery paid(Notice event) {
    return Delivery.call(new Wallet.Deposit(event.amount()), event.customer(), event.id(), Instant.ofEpochSecond(event.created()));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("wallet", new Wallet(0))
        .object("voucher", new Voucher(0)) // build 2
        .webhook("vouchers", WebhookVerifier.stripe("whsec_a"), Notice.class, Shop::paid) // build 2
        .webhook("bank", WebhookVerifier.stripe("whsec_a"), Notice.class, Shop::paid));
  }

  public record Voucher(long uses) {}
}
