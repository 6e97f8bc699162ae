import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.time.Instant;

/** The webhook of docs/webhooks.md, with the step that it advises right after the wait. */
public class Sales {
  record Notice(String id, long created, long amount, String order) {}

  public record Wallet(long balance) {
    @Exposed
    public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + amount);
      }
    }

    /** It never refuses, and is there only for its undo. */
    public record RefundIfUndone(long amount) implements Step<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return old;
      }

      public Wallet undo(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + amount);
      }
    }
  }

  static final Saga<String, String> SALE =
      Saga.of(
          "sale",
          String.class,
          plan -> {
            plan.awaitSignal("paid", String.class, Duration.ofHours(1));
            plan.step("keep", (item, done) -> new Wallet.RefundIfUndone(100).to("of-" + done.id()));
            return plan.awaitSignal("shipped", String.class, Duration.ofHours(1));
          });

  static Delivery paid(Notice event) {
    var credit = new Wallet.Deposit(event.amount());
    Instant created = Instant.ofEpochSecond(event.created());
    return Delivery.signal(SALE, event.order(), "paid", event.id())
        .orElse(Delivery.call(credit, "of-" + event.order(), event.id(), created));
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
