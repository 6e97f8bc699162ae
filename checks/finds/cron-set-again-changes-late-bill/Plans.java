import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;

/** A subscription is billed by a cron, whose event holds the price. */
public class Plans {
  public record Billed(long due, int price) {}

  public record Plan(List<Billed> bills) {
    @Exposed
    public record Choose(String cron, int price) implements Event<Plan> {
      public Plan apply(Plan plan, Turn<Plan> turn) {
        turn.schedule("bill", Recurrence.cron(cron, ZoneOffset.UTC), new Bill(price));
        return plan;
      }
    }

    public record Bill(int price) implements Event<Plan> {
      public Plan apply(Plan plan, Turn<Plan> turn) {
        Billed billed = new Billed(turn.dueAt().getEpochSecond(), price);
        return new Plan(Stream.concat(plan.bills.stream(), Stream.of(billed)).toList());
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("plans").object("plan", new Plan(List.of())));
  }
}
