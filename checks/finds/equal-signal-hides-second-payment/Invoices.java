import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.time.Instant;

/** An invoice waits for its amount. A payment that it does not take goes to the customer's wallet. */
public class Invoices {
  record Notice(String id, long created, long amount, String order) {}

  public record Paid(long amount) {}

  public record Wallet(long balance) {
    @Exposed // Only release 0.4.0 needs that.
    public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + amount);
      }
    }
  }

  static final Saga<String, Paid> INVOICE = Saga.of("invoice", String.class, plan -> {
    var paid = plan.awaitSignal("paid", Paid.class, Duration.ofMinutes(10));
    plan.awaitSignalIf("review", (kind, done) -> !kind.equals("completed"), String.class, Duration.ofMinutes(10));
    return paid;
  });

  static Delivery paid(Notice event) {
    return Delivery.signal(INVOICE, event.order(), "paid", new Paid(event.amount()))
        .orElse(Delivery.call(new Wallet.Deposit(event.amount()), event.order(), event.id(), Instant.ofEpochSecond(event.created())));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("invoices").object("wallet", new Wallet(0)).saga(INVOICE)
        .webhook("stripe", WebhookVerifier.stripe("whsec_a"), Notice.class, Invoices::paid));
  }
}
