import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** A rental is billed each second, and ends after 3.5 s unless it has been renewed. Its renewal is due after 6 s. */
public class Rentals {
  static final Saga<String, Boolean> RENEWAL =
      Saga.of("renewal", String.class, plan -> {
        plan.step("book", (rental, done) -> new Rental.Book().to(rental));
        return plan.awaitSignal("renewed", Boolean.class, Duration.ofSeconds(12));
      });

  public record Rental(boolean renewed, int bills) {
    public record Book() implements Step<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        turn.schedule("bill", Recurrence.every(Duration.ofSeconds(1)), new Bill());
        turn.schedule("end", turn.now().plusMillis(3500), new End());
        turn.schedule("renew", turn.now().plusSeconds(6), new Renew());
        return rental;
      }

      public Rental undo(Rental rental, Turn<Rental> turn) {
        return rental;
      }
    }

    public record Bill() implements Event<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        return new Rental(rental.renewed, rental.bills + 1);
      }
    }

    public record End() implements Event<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        if (!rental.renewed) turn.delete();
        return rental;
      }
    }

    public record Renew() implements Event<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        turn.signal(RENEWAL, turn.key(), "renewed", true);
        return new Rental(!turn.key().equals("control"), rental.bills);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("rentals").object("rental", new Rental(false, 0)).saga(RENEWAL));
  }
}
