import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** A saga takes before it gives: it puts a deposit in one room, and then opens another. Undoing an opening deletes the room. */
public class Rooms {
  public record Order(String deposit, String open) {}

  public record Room(boolean open, long deposits) {
    public record Open() implements Step<Room> {
      public Room apply(Room room, Turn<Room> turn) {
        return new Room(true, room.deposits);
      }

      public Room undo(Room room, Turn<Room> turn) {
        turn.delete();
        return new Room(false, room.deposits);
      }
    }

    public record Deposit() implements Step<Room> {
      public Room apply(Room room, Turn<Room> turn) {
        return new Room(room.open, room.deposits + 1);
      }

      public Room undo(Room room, Turn<Room> turn) {
        return new Room(room.open, room.deposits - 1);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("rooms").object("room", new Room(false, 0)).saga(Saga.of("rent", Order.class, plan -> {
      plan.stepIf("deposit", (order, done) -> !order.deposit().isEmpty(), (order, done) -> new Room.Deposit().to(order.deposit()));
      plan.stepIf("open", (order, done) -> !order.open().isEmpty(), (order, done) -> new Room.Open().to(order.open()));
      return plan.awaitSignal("confirm", Order.class, Duration.ofDays(1));
    })));
  }
}
