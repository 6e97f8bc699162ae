import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Instant;

/** Build 1 names an event as 0.4.0's manual does, and build 2 moves to this one's by the event's date. */
public class Shop {
  record Notice(String id, long created, long amount, String order) {}

  public record Wallet(long balance) {
    @Exposed public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) { return new Wallet(old.balance + amount); }
    }
  }

  static Delivery paid(Notice event) {
    String id = event.id(); // build 1
    String id = event.created() < Long.getLong("newIdsFrom") ? event.id() : "payment_intent.succeeded:pi_" + event.order(); // build 2
    return Delivery.call(new Wallet.Deposit(event.amount()), event.order(), id, Instant.ofEpochSecond(event.created()));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("wallet", new Wallet(0))
        .webhook("stripe", WebhookVerifier.stripe("whsec_a"), Notice.class, Shop::paid));
  }
}
