import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.time.Instant;

/** The webhook of docs/webhooks.md, for a sale whose only step is refused. */
public class Sales {
  record Notice(String id, long created, long amount, String order) {}

  public record Wallet(long balance) {
    public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + amount);
      }
    }

    public record Ship() implements Step<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) throws Refusal {
        throw new Refusal("sold out");
      }

      public Wallet undo(Wallet old, Turn<Wallet> turn) {
        return old;
      }
    }
  }

  static final Saga<String, Void> SALE =
      Saga.of(
          "sale",
          String.class,
          plan -> {
            plan.awaitSignal("paid", String.class, Duration.ofHours(1));
            return plan.step("ship", (item, done) -> new Wallet.Ship().to(done.id()));
          });

  static Delivery paid(Notice event) {
    Instant created = Instant.ofEpochSecond(event.created());
    return Delivery.signal(SALE, event.order(), "paid", event.id())
        .orElse(Delivery.call(new Wallet.Deposit(event.amount()), event.order(), event.id(), created));
  }

  public static void main(String[] args) {
    Skald.run(
        args,
        config ->
            App.named("sales")
                .object("wallet", new Wallet(0))
                .saga(SALE)
                .webhook("stripe", WebhookVerifier.stripe("whsec_a"), Notice.class, Sales::paid));
  }
}
