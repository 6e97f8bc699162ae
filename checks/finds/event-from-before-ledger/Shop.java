import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.time.Instant;

/** Build 1 puts each payment in a wallet. Build 2 has the webhook of docs/webhooks.md, with the same call as its fallback.
 * Build 3 also says when 0.4.0 took its last event. */
public class Shop {
  record Notice(String id, long created, long amount, String order) {}

  public record Wallet(long balance) {
    @Exposed public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) { return new Wallet(old.balance + amount); }
    }
  }

  static final Saga<String, String> SALE =
      Saga.of("sale", String.class, plan -> plan.awaitSignal("paid", String.class, Duration.ofDays(3)));

  static Delivery paid(Notice event) {
    Delivery credit = Delivery.call(new Wallet.Deposit(event.amount()), event.order(), event.id(), Instant.ofEpochSecond(event.created()));
    return credit; // build 1
    return Delivery.signal(SALE, event.order(), "paid", event.id()).orElse(credit); // build 2,3
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("wallet", new Wallet(0)).saga(SALE)
        .webhook("stripe", WebhookVerifier.stripe("whsec_a"), Notice.class, Shop::paid)
        .drainedWebhook("stripe", Instant.ofEpochSecond(Long.getLong("drained"))) // build 3
    );
  }
}
