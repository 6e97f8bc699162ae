import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Instant;

/** A payment goes towards the customer's debt or, if there is none, to their credit. */
public class Pots {
  record Notice(String id, long created, long amount, String order) {}

  public record Account(long debt, long credit) {
    @Exposed
    public record Book(boolean toDebt, long amount) implements Event<Account> {
      public Account apply(Account old, Turn<Account> turn) throws Refusal {
        if (!toDebt) {
          return new Account(old.debt, old.credit + amount);
        } else if (old.debt < amount) {
          throw new Refusal("that much is not owed");
        }
        return new Account(old.debt - amount, old.credit);
      }
    }

    @Exposed
    public record Credit(long amount) implements Event<Account> {
      public Account apply(Account old, Turn<Account> turn) {
        return new Account(old.debt, old.credit + amount);
      }
    }
  }

  static Delivery paid(Notice event) {
    Instant created = Instant.ofEpochSecond(event.created());
    Event<Account> fallback =
        event.order().equals("same-handler")
            ? new Account.Book(false, event.amount())
            : new Account.Credit(event.amount());
    return Delivery.call(new Account.Book(true, event.amount()), "ann", event.id(), created)
        .orElse(Delivery.call(fallback, "ann", event.id(), created));
  }

  public static void main(String[] args) {
    Skald.run(
        args,
        config ->
            App.named("pots")
                .object("account", new Account(0, 0))
                .webhook("stripe", WebhookVerifier.stripe("whsec_a"), Notice.class, Pots::paid));
  }
}
