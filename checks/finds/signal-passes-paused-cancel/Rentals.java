import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** A rental's schedules delete it after 3 s, cancel its repair after 5 s, and approve that after 7 s. */
public class Rentals {
  static final Saga<String, Boolean> REPAIR =
      Saga.of("repair", String.class, plan -> {
        plan.step("book", (rental, done) -> new Rental.Book().to(rental));
        return plan.awaitSignal("approved", Boolean.class, Duration.ofSeconds(60));
      });

  public record Rental(int repairs) {
    public record Book() implements Step<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        turn.schedule("end", turn.now().plusSeconds(3), new End());
        turn.schedule("withdraw", turn.now().plusSeconds(5), new Withdraw());
        turn.schedule("approve", turn.now().plusSeconds(7), new Approve());
        return new Rental(rental.repairs + 1);
      }

      public Rental undo(Rental rental, Turn<Rental> turn) {
        return new Rental(rental.repairs - 1);
      }
    }

    public record End() implements Event<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        if (turn.key().equals("ending")) turn.delete();
        return rental;
      }
    }

    public record Withdraw() implements Event<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        turn.cancel(REPAIR, turn.key());
        return rental;
      }
    }

    public record Approve() implements Event<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        turn.signal(REPAIR, turn.key(), "approved", true);
        return rental;
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("rentals").object("rental", new Rental(0)).saga(REPAIR));
  }
}
