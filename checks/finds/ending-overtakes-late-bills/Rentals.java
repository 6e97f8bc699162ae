import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** A rental is billed every second, until its term ends. */
public class Rentals {
  public record Rental(int bills, boolean ended) {
    @Exposed
    public record Begin() implements Event<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        turn.schedule("bill", Recurrence.every(Duration.ofSeconds(1)), new Bill());
        turn.schedule("end", turn.now().plusMillis(10_500), new End());
        return rental;
      }
    }

    public record Bill() implements Event<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        return new Rental(rental.bills + 1, rental.ended);
      }
    }

    public record End() implements Event<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        turn.cancel("bill");
        return new Rental(rental.bills, true);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("rentals").object("rental", new Rental(0, false)));
  }
}
