import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.Map;

/** A plan is billed as often as its client says. A bill throws while the plan has no address. */
public class Plans {
  public record Plan(String address, int bills) {
    @Exposed
    public record Update(String address, int millis, Map<String, Integer> prices)
        implements Event<Plan> {
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.schedule("bill", Recurrence.every(Duration.ofMillis(millis)), new Bill(prices));
        return new Plan(address, plan.bills);
      }
    }

    public record Bill(Map<String, Integer> prices) implements Event<Plan> {
      public Plan apply(Plan plan, Turn<Plan> turn) {
        if (plan.address.isEmpty()) {
          throw new IllegalStateException("no address");
        }
        return new Plan(plan.address, plan.bills + 1);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("plans").object("plan", new Plan("", 0)));
  }
}
