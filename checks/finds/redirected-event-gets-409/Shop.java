import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Instant;

/** Builds 2 and 3 send payments to another wallet. Build 3 also has another type of object. */
public class Shop {
  record Notice(String id, long created, long amount) {}

  public record Note(String text) {}

  public record Wallet(long balance) {
    @Exposed
    public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + amount);
      }
    }
  }

  static Delivery paid(Notice event) {
    String wallet = "old"; // build 1
    String wallet = "new"; // build 2,3
    return Delivery.call(new Wallet.Deposit(event.amount()), wallet, event.id(), Instant.ofEpochSecond(event.created()));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("wallet", new Wallet(0))
        .object("note", new Note("")) // build 3
        .webhook("stripe", (header, body, now) -> true, Notice.class, Shop::paid));
  }
}
