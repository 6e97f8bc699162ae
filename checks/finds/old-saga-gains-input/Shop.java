import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** In build 2, a plan that had no input has one. */
public class Shop {
  public static void main(String[] args) {
    Saga<Void, String> order = Saga.of("order", Void.class, plan -> { // build 1
    Saga<String, String> order = Saga.of("order", String.class, plan -> { // build 2
      plan.awaitSignal("paid", String.class, Duration.ofHours(1));
      return plan.step("ship", (input, done) -> new Desk.Ship("shipped").to("d")); // build 1
      return plan.step("ship", (input, done) -> new Desk.Ship("shipped to " + input).to("d")); // build 2
    });
    Skald.run(args, config -> App.named("shop").object("desk", new Desk()).saga(order));
  }

  public record Desk() {
    public record Ship(String label) implements StepWithResult<Desk, String> {
      public Reply<Desk, String> apply(Desk desk, Turn<Desk> turn) { return turn.reply(desk, label); }
      public Desk undo(Desk desk, String label, Turn<Desk> turn) { return desk; }
    }
  }
}
