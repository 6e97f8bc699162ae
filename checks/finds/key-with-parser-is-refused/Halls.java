import com.fasterxml.jackson.annotation.JsonCreator;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.Map;

/** Clients spell a seat as A:12, in a message only. */
public class Halls {
  public record Seat(String row, int place) {
    @JsonCreator
    public static Seat valueOf(String text) {
      String[] parts = text.split(":", 2);
      return new Seat(parts[0], Integer.parseInt(parts[1]));
    }

    @Override public String toString() { return row + ":" + place; } // build 2
  }

  public record Hall(int taken) {
    @Exposed public record Book(Map<Seat, String> guests) implements Event<Hall> {
      public Hall apply(Hall old, Turn<Hall> turn) { return new Hall(old.taken + guests.size()); }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("halls").object("hall", new Hall(0)));
  }
}
