import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** Holds a seat until the client says that it has paid. Build 2 declares a service, which nothing calls. */
public class Desk {
  public record Show(long held) {
    public record Hold() implements Step<Show> {
      public Show apply(Show show, Turn<Show> turn) {
        return new Show(show.held + 1);
      }

      public Show undo(Show show, Turn<Show> turn) {
        return new Show(show.held - 1);
      }
    }
  }

  public record Booking(String show) {}

  public record Paid(long cents) {}

  public record Unused() {}

  static final Saga<Booking, Void> BOOK = Saga.of("book", Booking.class, plan -> {
    var held = plan.step("hold", (booking, done) -> new Show.Hold().to(booking.show()));
    plan.awaitSignal("paid", Paid.class, Duration.ofMinutes(2));
    return held;
  });

  public static void main(String[] args) {
    Skald.run(args, config -> {
      App app = App.named("desk").object("show", new Show(0)).saga(BOOK);
      app = app.service(Service.of("unused", Unused.class, new Unused()).withKeyLifetime(Duration.ofDays(1))); // build 2
      return app;
    });
  }
}
