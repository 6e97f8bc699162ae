import dev.skald.api.*;
import dev.skald.node.Skald;

/** A saga holds a seat, which a client then closes. Other objects only count. */
public class Seats {
  public record Seat(long count) {
    public record Hold() implements Step<Seat> {
      public Seat apply(Seat seat, Turn<Seat> turn) {
        return new Seat(seat.count + 1);
      }

      public Seat undo(Seat seat, Turn<Seat> turn) {
        return new Seat(seat.count - 1);
      }
    }

    @Exposed
    public record Count() implements Event<Seat> {
      public Seat apply(Seat seat, Turn<Seat> turn) {
        return new Seat(seat.count + 1);
      }
    }

    @Exposed
    public record Close() implements Event<Seat> {
      public Seat apply(Seat seat, Turn<Seat> turn) {
        turn.delete();
        return seat;
      }
    }
  }

  public record Booking(String seat) {}

  public static void main(String[] args) {
    Saga<Booking, Void> book =
        Saga.of("book", Booking.class, plan -> plan.step("hold", (in, done) -> new Seat.Hold().to(in.seat())));
    Skald.run(args, config -> App.named("seats").object("seat", new Seat(0)).saga(book));
  }
}
