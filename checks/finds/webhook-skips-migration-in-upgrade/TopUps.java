import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Instant;

/** Only a webhook sends Deposit. Its amount is in euros in build 1, and in cents in build 2. */
public class TopUps {
  record Notice(String id, long created, long amount, String order) {}

  record DepositV1(long amount) {}

  public record Wallet(long cents) {
    @Exposed
    public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.cents + 100 * amount); // build 1
        return new Wallet(old.cents + amount); // build 2
      }
    }
  }

  static Wallet.Deposit migrate(DepositV1 old) {
    return new Wallet.Deposit(100 * old.amount());
  }

  static Delivery paid(Notice event) {
    var deposit = new Wallet.Deposit(event.amount()); // build 1
    var deposit = new Wallet.Deposit(100 * event.amount()); // build 2
    Instant created = Instant.ofEpochSecond(event.created());
    return Delivery.call(deposit, event.order(), event.id(), created);
  }

  public static void main(String[] args) {
    Skald.run(
        args,
        config ->
            App.named("top-ups")
                .object("wallet", new Wallet(0))
                .migration(Wallet.Deposit.class, DepositV1.class, TopUps::migrate) // build 2
                .webhook("stripe", WebhookVerifier.stripe("whsec_a"), Notice.class, TopUps::paid));
  }
}
