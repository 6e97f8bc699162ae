import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** The step right after the payment has a fallback, and the undo of either try refunds. A later check always fails. */
public class Seats {
  record Notice(String id, String order) {}

  public record Wallet(long balance) {
    public record Book(boolean free) implements Step<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) throws Refusal {
        if (!free) throw new Refusal("that seat is taken");
        return old;
      }

      public Wallet undo(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + 100);
      }
    }
  }

  static final Saga<String, String> SALE = Saga.of("sale", String.class, plan -> {
    var paid = plan.awaitSignal("paid", String.class, Duration.ofDays(1));
    plan.step("window", (free, done) -> new Wallet.Book(free.equals("window")).to(done.id()))
        .orElse("aisle", (free, done) -> new Wallet.Book(true).to(done.id()));
    plan.require("allowed", (free, done) -> false, "not allowed");
    return paid;
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("seats").object("wallet", new Wallet(0)).saga(SALE).webhook("stripe",
        WebhookVerifier.stripe("whsec_a"), Notice.class, event -> Delivery.signal(SALE, event.order(), "paid", event.id())));
  }
}
