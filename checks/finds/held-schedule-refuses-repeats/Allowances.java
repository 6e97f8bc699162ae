import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** Accounts that a schedule pays into, and purchases that wait for their delivery. */
public class Allowances {
  public record Account(long balance) {
    @Exposed
    public record Open(long balance, long allowance, int afterSeconds) implements Event<Account> {
      public Account apply(Account old, Turn<Account> turn) {
        turn.schedule("allowance", turn.now().plusSeconds(afterSeconds), new Credit(allowance));
        return new Account(balance);
      }
    }

    public record Credit(long amount) implements Event<Account> {
      public Account apply(Account old, Turn<Account> turn) {
        return new Account(old.balance + amount);
      }
    }

    public record Debit(long amount) implements Step<Account> {
      public Account apply(Account old, Turn<Account> turn) throws Refusal {
        if (old.balance < amount) {
          throw new Refusal("insufficient funds");
        }
        return new Account(old.balance - amount);
      }

      public Account undo(Account old, Turn<Account> turn) {
        return new Account(old.balance + amount);
      }
    }
  }

  public record Order(String account, long amount) {}

  static final Saga<Order, Void> PURCHASE =
      Saga.of(
          "purchase",
          Order.class,
          plan -> {
            var debit =
                plan.step(
                    "debit", (order, done) -> new Account.Debit(order.amount).to(order.account));
            plan.awaitSignal("delivered", Boolean.class, Duration.ofHours(1));
            return debit;
          });

  public static void main(String[] args) {
    Skald.run(
        args, config -> App.named("allowances").object("account", new Account(0)).saga(PURCHASE));
  }
}
