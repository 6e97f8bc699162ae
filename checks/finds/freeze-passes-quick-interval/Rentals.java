import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** A quick interval meters a rental each second, and a single time makes its invoice after 5.5 s. */
public class Rentals {
  public record Rental(int metered, int invoiced) {
    @Exposed
    public record Start() implements Event<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        turn.schedule("meter", Recurrence.every(Duration.ofSeconds(1)), new Meter());
        turn.schedule("invoice", turn.now().plusMillis(5500), new Invoice());
        return rental;
      }
    }

    public record Meter() implements Event<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        return new Rental(rental.metered + 1, rental.invoiced);
      }
    }

    public record Invoice() implements Event<Rental> {
      public Rental apply(Rental rental, Turn<Rental> turn) {
        return new Rental(rental.metered, rental.metered);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("rentals").object("rental", new Rental(0, -1)));
  }
}
