import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.time.Instant;

/** A sale that books a paid seat, or else a spare one, and is then undone. */
public class Shop {
  record Notice(String id, long created, String order) {}

  public record Wallet(long balance) {
    public record Deposit() implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + 100);
      }
    }

    public record Book(boolean free) implements Step<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) throws Refusal {
        if (!free) {
          throw new Refusal("the seat is taken");
        }
        return old;
      }

      public Wallet undo(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + 100);
      }
    }
  }

  static final Saga<Boolean, String> SALE =
      Saga.of(
          "sale",
          Boolean.class,
          plan -> {
            var paid = plan.awaitSignal("paid", String.class, Duration.ofHours(1));
            var book = plan.step("book", (free, done) -> new Wallet.Book(free).to("ann"))
                .orElse("spare", (free, done) -> new Wallet.Book(true).to("ann"));
            paid.refundedBy(book); // build 1
            plan.require("fits", (free, done) -> false, "the seat does not suit");
            return paid;
          });

  static Delivery paid(Notice event) {
    Instant created = Instant.ofEpochSecond(event.created());
    return Delivery.signal(SALE, event.order(), "paid", event.id())
        .orElse(Delivery.call(new Wallet.Deposit(), "ann", event.id(), created));
  }

  public static void main(String[] args) {
    Skald.run(
        args,
        config ->
            App.named("shop")
                .object("wallet", new Wallet(0))
                .saga(SALE)
                .webhook("pay", (header, body, now) -> true, Notice.class, Shop::paid));
  }
}
