import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** In build 2, a step sends a new message that has a result. The old one is kept, and the plan allows for its null. */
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

  public static void main(String[] args) {
    Saga<String, Void> order = Saga.of("order", String.class, plan -> {
      plan.deadline(Duration.ofSeconds(10));
      plan.step("reserve", (key, done) -> new Desk.Reserve().to(key)); // build 1
      var bay = plan.step("reserve", (key, done) -> new Desk.ReserveBay().to(key)); // build 2
      plan.awaitSignal("paid", String.class, Duration.ofDays(1));
      plan.step("pack", (key, done) -> new Desk.Pack("the yard").to(key)); // build 1
      plan.step("pack", (key, done) -> new Desk.Pack(done.get(bay) == null ? "the yard" : done.get(bay)).to(key)); // build 2
      return plan.pointOfNoReturn().finish("ship", (key, done) -> new Desk.Ship().to(key));
    });
    Skald.run(args, config -> App.named("shop").object("desk", new Desk(0)).saga(order));
  }
}
