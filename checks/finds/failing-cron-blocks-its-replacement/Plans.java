import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.ZoneOffset;

/** A plan's price is shared among its payers every minute. */
public class Plans {
  public record Plan(int bills, long share) {
    @Exposed
    public record Subscribe(int payers) implements Event<Plan> {
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.schedule("bill", Recurrence.cron("* * * * *", ZoneOffset.UTC), new Bill(payers));
        return plan;
      }
    }

    public record Bill(int payers) implements Event<Plan> {
      public Plan apply(Plan plan, Turn<Plan> turn) {
        return new Plan(plan.bills + 1, 100 / payers);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("plans").object("plan", new Plan(0, 0)));
  }
}
