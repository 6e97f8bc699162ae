import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** A saga holds a booking and then confirms it. Either undo deletes it, and the hold's checks what it finds. */
public class Rooms {
  public record Booking(String stage) {
    public record Hold() implements Step<Booking> {
      public Booking apply(Booking old, Turn<Booking> turn) {
        return new Booking("held");
      }

      public Booking undo(Booking old, Turn<Booking> turn) {
        if (old.stage.equals("confirmed")) throw new IllegalStateException("a confirmed booking can't be released");
        turn.delete();
        return new Booking("none");
      }
    }

    public record Confirm(boolean deletes) implements Step<Booking> {
      public Booking apply(Booking old, Turn<Booking> turn) {
        return new Booking("confirmed");
      }

      public Booking undo(Booking old, Turn<Booking> turn) {
        if (deletes) turn.delete();
        return new Booking("held");
      }
    }
  }

  public record Stay(boolean deletes) {}

  public static void main(String[] args) {
    Saga<Stay, Void> stay = Saga.of("stay", Stay.class, plan -> {
      plan.step("hold", (in, done) -> new Booking.Hold().to(done.id()));
      plan.step("confirm", (in, done) -> new Booking.Confirm(in.deletes()).to(done.id()));
      return plan.awaitSignal("approval", Void.class, Duration.ofDays(1));
    });
    Skald.run(args, config -> App.named("rooms").object("booking", new Booking("none")).saga(stay));
  }
}
