import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** A schedule deletes a rental. Another, set by a child's step, tells the parent that its repair is over. */
public class Rentals {
  static final Saga<String, ?> BOOKING =
      Saga.of(
          "booking",
          String.class,
          plan -> plan.step("book", (rental, done) -> new Rental.Book().to(rental)));

  static final Saga<String, Boolean> REPAIR =
      Saga.of(
          "repair",
          String.class,
          plan -> {
            plan.child("booking", BOOKING, (rental, done) -> rental);
            return plan.awaitSignal("done", Boolean.class, Duration.ofSeconds(25));
          });

  public record Rental(int repairs) {
    @Exposed
    public record Begin(int seconds) implements Event<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        turn.schedule("end", turn.now().plusSeconds(seconds), new End());
        return rental;
      }
    }

    public record Finish() implements Event<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        turn.signal(REPAIR, "x", "done", true);
        return rental;
      }
    }

    public record End() implements Event<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        turn.delete();
        return rental;
      }
    }

    public record Book() implements Step<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        turn.schedule("finish", turn.now().plusSeconds(6), new Finish());
        return new Rental(rental.repairs + 1);
      }

      public Rental undo(Rental rental, Turn<Rental> turn) {
        return new Rental(rental.repairs - 1);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("rentals").object("rental", new Rental(0)).saga(BOOKING).saga(REPAIR));
  }
}
