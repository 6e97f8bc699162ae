import dev.skald.api.*;
import dev.skald.client.SkaldClient;
import dev.skald.node.Skald;
import java.net.URI;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;

/** A hall's bookings, in a map that is keyed by records. */
public class Halls {
  public record Seat(String row, String place) {
    @Override
    public String toString() {
      return row + ":" + place;
    }
  }

  public static class SeatKey extends KeyDeserializer {
    @Override
    public Object deserializeKey(String text, DeserializationContext context) {
      String[] parts = text.split(":", 2);
      return new Seat(parts[0], parts[1]);
    }
  }

  public record Hall(
      @JsonDeserialize(keyUsing = SeatKey.class) // build 1
          Map<Seat, Integer> seats) {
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

  static final Hall BOOKED = new Hall(Map.of(new Seat("A", "12"), 1));

  static final App APP = App.named("halls").object("hall", new Hall(Map.of()));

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
