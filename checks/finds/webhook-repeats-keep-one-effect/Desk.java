import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Set;

/** The webhook of docs/webhooks.md, whose signal and call also carry the payment's metadata. */
public class Desk {
  record StripeEvent(String id, String type, long created, Data data) {
    record Data(Intent object) {}

    record Intent(String id, long amount, Map<String, String> metadata) {}
  }

  public record Paid(String intent, Map<String, String> metadata, Set<String> labels) {
    public Paid {
      metadata = Map.copyOf(metadata);
      labels = Set.copyOf(labels);
    }
  }

  public record Wallet(long balance) {
    @Exposed
    public record Deposit(long amount, Paid payment) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + amount);
      }
    }
  }

  static final Saga<String, String> SALE =
      Saga.of(
          "sale",
          String.class,
          plan -> {
            plan.awaitSignal("paid", Paid.class, Duration.ofHours(1));
            return plan.awaitSignal("packed", String.class, Duration.ofHours(1));
          });

  static Delivery deliver(StripeEvent event) {
    if (!event.type().equals("payment_intent.succeeded")) {
      return Delivery.ignore();
    }
    var intent = event.data().object();
    String order = intent.metadata().get("order");
    var paid = new Paid(intent.id(), intent.metadata(), intent.metadata().keySet());
    var deposit = new Wallet.Deposit(intent.amount(), paid);
    return Delivery.signal(SALE, order, "paid", paid)
        .orElse(Delivery.call(deposit, order, event.id(), Instant.ofEpochSecond(event.created())));
  }

  public static void main(String[] args) {
    var stripe = WebhookVerifier.stripe("whsec_old", "whsec_new");
    var standard = WebhookVerifier.standard("whsec_c2VjcmV0");
    Skald.run(
        args,
        config ->
            App.named("desk")
                .object("wallet", new Wallet(0))
                .saga(SALE)
                .webhook("stripe", stripe, StripeEvent.class, Desk::deliver)
                .webhook("standard", standard, StripeEvent.class, Desk::deliver));
  }
}
