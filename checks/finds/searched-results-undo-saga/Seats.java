import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.List;
import java.util.stream.IntStream;

/** Holds a block of seats, and counts those that it did not get. Build 2 copies the step's results first. */
public class Seats {
  public record Seat(boolean held) {
    public record Hold(boolean free) implements StepWithResult<Seat, String> {
      public Reply<Seat, String> apply(Seat seat, Turn<Seat> turn) {
        return turn.reply(new Seat(free), free ? turn.key() : "");
      }

      public Seat undo(Seat seat, String held, Turn<Seat> turn) {
        return new Seat(false);
      }
    }
  }

  static List<String> wanted(int count) {
    return IntStream.range(0, count).mapToObj(i -> "seat" + i).toList();
  }

  static long missed(List<String> results) {
    List<String> held = results; // build 1
    List<String> held = List.copyOf(results); // build 2
    return wanted(held.size()).stream().filter(seat -> !held.contains(seat)).count();
  }

  static final Saga<Integer, Long> BLOCK =
      Saga.of("block", Integer.class, plan ->
          plan.each("hold", Seats::wanted, seat -> new Seat.Hold(seat.endsWith("0")).to(seat)).map(Seats::missed));

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("seats").object("seat", new Seat(false)).saga(BLOCK));
  }
}
