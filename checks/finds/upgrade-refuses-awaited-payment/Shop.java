import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.time.Instant;

/** The webhook of docs/webhooks.md. */
public class Shop {
  record Notice(String id, long created, long amount, String order) {}

  public record Wallet(long balance) {
    @Exposed public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) { return new Wallet(old.balance + amount); }
    }
  }

  static final Saga<String, String> SALE =
      Saga.of("sale", String.class, plan -> plan.awaitSignal("paid", String.class, Duration.ofHours(1)));

  static Delivery paid(Notice event) {
    return Delivery.signal(SALE, event.order(), "paid", event.id())
        .orElse(Delivery.call(new Wallet.Deposit(event.amount()), event.order(), event.id(), Instant.ofEpochSecond(event.created())));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("wallet", new Wallet(0)).saga(SALE)
        .webhook("stripe", WebhookVerifier.stripe("whsec_a"), Notice.class, Shop::paid));
  }
}
