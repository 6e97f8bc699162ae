import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** Seats whose holds expire, and bookings that wait for their payment. */
public class Seats {
  public record Seat(String holder, boolean sold) {
    public record Hold(String buyer) implements Step<Seat> {
      public Seat apply(Seat old, Turn<Seat> turn) throws Refusal {
        if (!old.holder.isEmpty()) {
          throw new Refusal("it is taken");
        }
        turn.schedule("expiry", turn.now().plusSeconds(20), new Expire());
        return new Seat(buyer, false);
      }

      public Seat undo(Seat old, Turn<Seat> turn) {
        return old.holder.equals(buyer) ? new Seat("", false) : old;
      }
    }

    public record Expire() implements Event<Seat> {
      public Seat apply(Seat old, Turn<Seat> turn) {
        return old.sold ? old : new Seat("", false);
      }
    }

    public record Sell(String buyer) implements Step<Seat> {
      public Seat apply(Seat old, Turn<Seat> turn) throws Refusal {
        if (!old.holder.equals(buyer)) {
          throw new Refusal("the hold has expired");
        }
        return new Seat(buyer, true);
      }

      public Seat undo(Seat old, Turn<Seat> turn) {
        return new Seat(old.holder, false);
      }
    }
  }

  public record Order(String seat, String buyer) {}

  static final Saga<Order, Void> BOOKING =
      Saga.of(
          "booking",
          Order.class,
          plan -> {
            plan.step("hold", (order, done) -> new Seat.Hold(order.buyer).to(order.seat));
            plan.awaitSignal("paid", Boolean.class, Duration.ofHours(1));
            return plan.step("sell", (order, done) -> new Seat.Sell(order.buyer).to(order.seat));
          });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("seats").object("seat", new Seat("", false)).saga(BOOKING));
  }
}
