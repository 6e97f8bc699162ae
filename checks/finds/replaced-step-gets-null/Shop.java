import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** In build 2, a step sends a new message that has a result. Build 3 makes that another version of the plan. */
public class Shop {
  public record Desk(long held) {
    public record Reserve() implements Step<Desk> {
      public Desk apply(Desk desk, Turn<Desk> turn) { return new Desk(desk.held + 1); }
      public Desk undo(Desk desk, Turn<Desk> turn) { return new Desk(desk.held - 1); }
    }

    public record ReserveBay() implements StepWithResult<Desk, String> {
      public Reply<Desk, String> apply(Desk desk, Turn<Desk> turn) { return turn.reply(new Desk(desk.held + 1), "bay 7"); }
      public Desk undo(Desk desk, String bay, Turn<Desk> turn) { return new Desk(desk.held - 1); }
    }

    public record Pack(String place) implements Step<Desk> {
      public Desk apply(Desk desk, Turn<Desk> turn) { return desk; }
      public Desk undo(Desk desk, Turn<Desk> turn) { return desk; }
    }

    public record Ship() implements Event<Desk> {
      public Desk apply(Desk desk, Turn<Desk> turn) { return desk; }
    }
  }

  static Saga<String, String> order(int version, boolean withBay) {
    return Saga.of("order", version, String.class, plan -> {
      Result<String> place =
          withBay
              ? plan.step("reserve", (key, done) -> new Desk.ReserveBay().to(key))
              : plan.step("reserve", (key, done) -> new Desk.Reserve().to(key)).map(none -> "the yard");
      plan.awaitSignal("paid", String.class, Duration.ofDays(1));
      plan.step("pack", (key, done) -> new Desk.Pack(done.get(place)).to(key));
      plan.pointOfNoReturn().finish("ship", (key, done) -> new Desk.Ship().to(key));
      return place.map(from -> "shipped from " + from);
    });
  }

  public static void main(String[] args) {
    App app = App.named("shop").object("desk", new Desk(0));
    Skald.run(args, config -> app.saga(order(1, false))); // build 1
    Skald.run(args, config -> app.saga(order(1, true))); // build 2
    Skald.run(args, config -> app.saga(order(1, false)).saga(order(2, true))); // build 3
  }
}
