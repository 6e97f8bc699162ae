import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.time.Instant;

/** The webhook of docs/webhooks.md, and a sale that is paid and then waits to be shipped. */
public class Orders {
  record Notice(String id, long created, long amount, String order) {}

  public record Paid(String payment) {}

  public record Wallet(long balance) {
    @Exposed // Only release 0.4.0 needs that.
    public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + amount);
      }
    }
  }

  static final Saga<String, Paid> SALE = Saga.of("sale", String.class, plan -> {
    var paid = plan.awaitSignal("paid", Paid.class, Duration.ofDays(1));
    plan.awaitSignal("shipped", String.class, Duration.ofDays(7));
    return paid;
  });

  static Delivery paid(Notice event) {
    return Delivery.signal(SALE, event.order(), "paid", new Paid(event.id()))
        .orElse(Delivery.call(new Wallet.Deposit(event.amount()), event.order(), event.id(), Instant.ofEpochSecond(event.created())));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("orders").object("wallet", new Wallet(0)).saga(SALE)
        .webhook("stripe", WebhookVerifier.stripe("whsec_a"), Notice.class, Orders::paid));
  }
}
