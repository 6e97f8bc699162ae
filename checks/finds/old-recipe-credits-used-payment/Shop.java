import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;

/** The webhook is the one that the manual of release 0.4.0 prints. */
public class Shop {
  record Paid(String payment) {}

  public record Wallet(long balance) {
    @Exposed
    public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + amount);
      }
    }
  }

  static final Saga<String, Paid> SALE =
      Saga.of("sale", String.class, plan -> plan.awaitSignal("paid", Paid.class, Duration.ofHours(1)));

  record StripeEvent(String id, String type, long created, Data data) {
    record Data(Intent object) {}
    record Intent(String id, long amount, Map<String, String> metadata) {}
  }

  static Delivery paid(StripeEvent event) {
    var intent = event.data().object();
    return Delivery.signal(SALE, intent.metadata().get("order"), "paid", new Paid(intent.id()))
        .orElse(Delivery.call(new Wallet.Deposit(intent.amount()), intent.metadata().get("customer"),
            event.id(), Instant.ofEpochSecond(event.created())));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("wallet", new Wallet(0)).saga(SALE)
        .webhook("stripe", WebhookVerifier.stripe("whsec_a"), StripeEvent.class, event ->
            event.type().equals("payment_intent.succeeded") ? paid(event) : Delivery.ignore()));
  }
}
