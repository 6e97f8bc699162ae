import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.time.Instant;

/** The webhook of docs/webhooks.md, and two plans that refund their payment by an undo. */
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

  static Result<String> awaitPayment(Plan<String> plan) {
    return plan.awaitSignal("paid", String.class, Duration.ofMinutes(10));
  }

  static Result<String> keepAndShip(Plan<String> plan) {
    plan.step("keep", (order, done) -> new Wallet.RefundIfUndone(100).to(order));
    return plan.awaitSignal("shipped", String.class, Duration.ofMinutes(10));
  }

  static final Saga<String, String> PAYMENT = Saga.of("payment", String.class, Sales::awaitPayment);

  /** Its child waits for the payment. */
  static final Saga<String, String> TREE =
      Saga.of(
          "tree",
          String.class,
          plan -> {
            plan.deadline(Duration.ofHours(1));
            plan.child("pay", PAYMENT, (order, done) -> order);
            return keepAndShip(plan);
          });

  /** The same steps in one saga. */
  static final Saga<String, String> FLAT =
      Saga.of(
          "flat",
          String.class,
          plan -> {
            awaitPayment(plan);
            return keepAndShip(plan);
          });

  static Delivery paid(Notice event) {
    String order = event.order();
    var credit = new Wallet.Deposit(event.amount());
    Delivery signal =
        order.startsWith("tree")
            ? Delivery.signal(PAYMENT, order + "~tree.pay", "paid", event.id())
            : Delivery.signal(FLAT, order, "paid", event.id());
    return signal.orElse(
        Delivery.call(credit, order, event.id(), Instant.ofEpochSecond(event.created())));
  }

  public static void main(String[] args) {
    Skald.run(
        args,
        config ->
            App.named("sales")
                .object("wallet", new Wallet(0))
                .saga(PAYMENT)
                .saga(TREE)
                .saga(FLAT)
                .webhook("stripe", WebhookVerifier.stripe("whsec_a"), Notice.class, Sales::paid));
  }
}
