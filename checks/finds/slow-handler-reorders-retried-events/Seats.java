import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.concurrent.locks.LockSupport;

/** Customers book the seats of a show, which refuses once it has none. */
public class Seats {
  public record Show(long free, String seated) {
    @Exposed
    public record Open(long seats) implements Event<Show> {
      public Show apply(Show show, Turn<Show> turn) {
        return new Show(show.free + seats, show.seated);
      }
    }

    public record Book(String customer, long millis) implements Event<Show> {
      public Show apply(Show show, Turn<Show> turn) throws Refusal {
        for (long end = System.nanoTime() + millis * 1_000_000; System.nanoTime() < end; ) {
          LockSupport.parkNanos(1_000_000);
        }
        if (show.free == 0) throw new Refusal("sold out");
        return new Show(show.free - 1, show.seated + " " + customer);
      }
    }
  }

  public record Customer(long bookings) {
    @Exposed
    public record Ask(long millis) implements Event<Customer> {
      public Customer apply(Customer customer, Turn<Customer> turn) {
        turn.send(new Show.Book(turn.key(), millis), "gala");
        return new Customer(customer.bookings + 1);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("seats").object("show", new Show(0, "")).object("customer", new Customer(0)));
  }
}
