import dev.skald.api.*;
import dev.skald.node.Skald;

/** In build 2, a step that had no result has one. */
public class Shop {
  public record Desk(boolean open) {
    public record Reserve() implements Step<Desk> { // build 1
      public Desk apply(Desk desk, Turn<Desk> turn) { return desk; } // build 1
      public Desk undo(Desk desk, Turn<Desk> turn) { return desk; } // build 1
    public record Reserve() implements StepWithResult<Desk, String> { // build 2
      public Reply<Desk, String> apply(Desk desk, Turn<Desk> turn) { return turn.reply(desk, "bay 7"); } // build 2
      public Desk undo(Desk desk, String bay, Turn<Desk> turn) { return desk; } // build 2
    }

    @Exposed
    public record Open() implements Event<Desk> {
      public Desk apply(Desk desk, Turn<Desk> turn) {
        return new Desk(true);
      }
    }

    public record Ship() implements Event<Desk> {
      public Desk apply(Desk desk, Turn<Desk> turn) throws Refusal {
        if (!desk.open) {
          throw new Refusal("it is shut");
        }
        return desk;
      }
    }
  }

  public static void main(String[] args) {
    Saga<String, String> order = Saga.of("order", String.class, plan -> {
      var reserved = plan.step("reserve", (key, done) -> new Desk.Reserve().to(key));
      plan.pointOfNoReturn().finish("ship", (key, done) -> new Desk.Ship().to(key));
      return reserved.map(none -> "shipped"); // build 1
      return reserved.map(bay -> "shipped from " + bay); // build 2
    });
    Skald.run(args, config -> App.named("shop").object("desk", new Desk(false)).saga(order));
  }
}
