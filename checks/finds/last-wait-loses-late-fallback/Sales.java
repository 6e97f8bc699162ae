import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.time.Instant;

/** The webhook of docs/webhooks.md. A sale ends with its payment, or with -Dships=true waits for its parcel too. */
public class Sales {
  record Notice(String id, long created, long amount, String order) {}

  static final Saga<String, String> SALE = Saga.of("sale", String.class, plan -> {
    var paid = plan.awaitSignal("paid", String.class, Duration.ofHours(1));
    if (Boolean.getBoolean("ships")) plan.awaitSignal("shipped", String.class, Duration.ofHours(1));
    return paid;
  });

  static Delivery paid(Notice event) {
    var credit = new Till.Wallet.Deposit(event.amount());
    return Delivery.signal(SALE, event.order(), "paid", event.id())
        .orElse(Delivery.call(credit, event.order(), event.id(), Instant.ofEpochSecond(event.created())));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("sales").object("wallet", new Till.Wallet(0, 0, 0)).saga(SALE)
        .webhook("stripe", WebhookVerifier.stripe("whsec_a"), Notice.class, Sales::paid));
  }
}
