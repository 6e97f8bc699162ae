import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** A rental is billed each second, until a schedule deletes it. A saga may have a step on it. */
public class Rentals {
  public record Account(int bills) {
    public record Charge() implements Event<Account> {
      public Account apply(Account account, Turn<Account> turn) {
        return new Account(account.bills + 1);
      }
    }
  }

  public record Rental(int repairs) {
    @Exposed
    public record Begin() implements Event<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        turn.schedule("bill", Recurrence.every(Duration.ofSeconds(1)), new Bill());
        turn.schedule("end", turn.now().plusMillis(5500), new End());
        return rental;
      }
    }

    public record Bill() implements Event<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        turn.send(new Account.Charge(), "ann");
        return rental;
      }
    }

    public record End() implements Event<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        turn.cancel("bill");
        turn.delete();
        return rental;
      }
    }

    public record Book() implements Step<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        return new Rental(rental.repairs + 1);
      }

      public Rental undo(Rental rental, Turn<Rental> turn) {
        return new Rental(rental.repairs - 1);
      }
    }
  }

  public static void main(String[] args) {
    Saga<String, Void> repair =
        Saga.of(
            "repair",
            String.class,
            plan -> {
              plan.step("book", (rental, done) -> new Rental.Book().to(rental));
              return plan.awaitSignal("done", Void.class, Duration.ofDays(1));
            });
    Skald.run(
        args,
        config -> App.named("rentals").object("account", new Account(0)).object("rental", new Rental(0)).saga(repair));
  }
}
