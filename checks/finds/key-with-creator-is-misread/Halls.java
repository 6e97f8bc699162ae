import com.fasterxml.jackson.annotation.JsonCreator;
import dev.skald.api.*;
import dev.skald.client.SkaldClient;
import dev.skald.node.Skald;
import java.net.URI;
import java.util.List;
import java.util.Map;

/** A hall's bookings, in maps that are keyed by records. */
public class Halls {
  public record Ticket(String code, int persons) {
    public Ticket(String code) { this(code, 1); } // build 2
  }

  public record Guest(String name) {
    @JsonCreator // build 2
    public Guest {}
  }

  public record Hall(Map<Ticket, Integer> tickets, Map<Guest, Integer> guests) {
    @Exposed
    public record Book() implements Event<Hall> {
      public Hall apply(Hall old, Turn<Hall> turn) {
        return BOOKED;
      }
    }

    @Exposed
    public record Replace(Hall hall) implements Event<Hall> {
      public Hall apply(Hall old, Turn<Hall> turn) {
        return hall;
      }
    }
  }

  static final Hall BOOKED = new Hall(Map.of(new Ticket("t", 3), 1), Map.of(new Guest("ann"), 1));

  static final App APP = App.named("halls").object("hall", new Hall(Map.of(), Map.of()));

  /** Usage: Reader URL TOKEN. Prints what came of a read, and of a write. */
  public static class Reader {
    public static void main(String[] args) throws Refusal {
      try (SkaldClient skald = SkaldClient.connect(APP, List.of(URI.create(args[0])), args[1])) {
        skald.send(new Hall.Book(), "h");
        try {
          Hall hall = skald.state(Hall.class, "h");
          System.out.println(hall.equals(BOOKED) ? "read right" : "read wrongly as " + hall);
        } catch (IllegalStateException refused) {
          System.out.println("read refused");
        }
        try {
          skald.send(new Hall.Replace(BOOKED), "h");
          System.out.println("write sent");
        } catch (IllegalArgumentException refused) {
          System.out.println("write refused");
        }
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> APP);
  }
}
