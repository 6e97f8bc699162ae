package dev.skald.system;

import dev.skald.api.App;
import dev.skald.api.Delivery;
import dev.skald.api.Saga;
import dev.skald.api.WebhookVerifier;
import dev.skald.node.Skald;
import dev.skald.tidewell.Stock;
import dev.skald.tidewell.Wallet;
import java.time.Duration;
import java.time.Instant;

/** A node of a shop that holds an item until its provider's webhook says that it is paid for. */
public final class WebhookShop {
  static final String SECRET = "whsec_example";

  record Notice(String id, String type, long created, Intent data) {}

  record Intent(String id, long amount, String order, String customer) {}

  private static final Saga<String, String> SALE =
      Saga.of(
          "sale",
          String.class,
          plan -> {
            plan.step("reserve", (sku, done) -> new Stock.Reserve(1).to(sku));
            plan.awaitSignal("approved", Boolean.class, Duration.ofHours(1)).exposed();
            return plan.awaitSignal("paid", String.class, Duration.ofHours(1));
          });

  private WebhookShop() {}

  public static void main(String[] args) {
    Skald.run(
        args,
        config ->
            App.named("shop")
                .object("stock", new Stock(0, 0))
                .object("wallet", new Wallet(0, 0))
                .saga(SALE)
                .webhook("stripe", WebhookVerifier.stripe(SECRET), Notice.class, WebhookShop::map));
  }

  private static Delivery map(Notice event) {
    if (!event.type().equals("payment_intent.succeeded")) {
      return Delivery.ignore();
    }
    Intent intent = event.data();
    Instant created = Instant.ofEpochSecond(event.created());
    var credit = new Wallet.Deposit(intent.amount());
    return Delivery.signal(SALE, intent.order(), "paid", intent.id())
        .orElse(Delivery.call(credit, intent.customer(), intent.id(), created));
  }
}
