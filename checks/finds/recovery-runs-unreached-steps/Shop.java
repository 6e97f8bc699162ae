import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionStage;

/** The second step is reached only with a number of seats that the hall has accepted. */
public class Shop {
  public record Hall(long free) {
    public record Take(long seats) implements Step<Hall> {
      public Hall apply(Hall hall, Turn<Hall> turn) throws Refusal {
        if (seats < 1 || seats > Math.min(10, hall.free)) throw new Refusal("not that many seats");
        return new Hall(hall.free - seats);
      }

      public Hall undo(Hall hall, Turn<Hall> turn) {
        return new Hall(hall.free + seats);
      }
    }
  }

  public record Tickets(URI api) {
    public record Issue(String ref) implements HttpAction<Tickets, String>, ExternalStep<Tickets, String> {
      public String callName() {
        return ref;
      }

      public Http.Request request(Tickets tickets, Attempt attempt) {
        return Http.post(tickets.api.resolve("/charge"), this);
      }

      public String read(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return "done";
      }

      public CompletionStage<?> undo(Tickets tickets, String result, Attempt attempt) {
        return attempt.http(Http.post(tickets.api.resolve("/refund"), this), this::read);
      }
    }
  }

  public record Booking(long seats) {}

  static final Saga<Booking, List<String>> BOOKING = Saga.of("booking", Booking.class, plan -> {
    plan.step("take", (booking, done) -> new Hall.Take(booking.seats()).to("main"));
    return plan.all("issue", (booking, done) -> {
      List<Work<String>> tickets = new ArrayList<>();
      for (long seat = 0; seat < booking.seats(); seat++) tickets.add(new Tickets.Issue(done.id() + "-" + seat));
      return tickets;
    });
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("hall", new Hall(100_000)).saga(BOOKING)
        .service(Service.of("tickets", Tickets.class, new Tickets(URI.create(config.app("tickets")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
