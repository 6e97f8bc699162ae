import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A plan is billed as often as its client says. A bill throws while the plan has no address. */
public class Plans {
  public record Plan(String address, List<Long> sets, List<Long> bills) {
    @Exposed
    public record Move(String address) implements Event<Plan> {
      public Plan apply(Plan plan, Turn<Plan> turn) {
        return new Plan(address, plan.sets, plan.bills);
      }
    }

    @Exposed
    public record Renew(int millis, boolean once, boolean slow, boolean cancelFirst) implements Event<Plan> {
      public Plan apply(Plan plan, Turn<Plan> turn) {
        if (cancelFirst) {
          turn.cancel("bill");
        }
        if (once) {
          turn.schedule("bill", turn.now().plusMillis(millis), new Bill());
        } else {
          turn.schedule("bill", Recurrence.every(Duration.ofMillis(millis)), slow ? new SlowBill() : new Bill());
        }
        return new Plan(plan.address, plus(plan.sets, turn.now().toEpochMilli()), plan.bills);
      }
    }

    public record Bill() implements Event<Plan> {
      public Plan apply(Plan plan, Turn<Plan> turn) {
        if (plan.address.isEmpty()) {
          throw new IllegalStateException("no address");
        }
        return new Plan(plan.address, plan.sets, plus(plan.bills, turn.dueAt().toEpochMilli()));
      }
    }

    public record SlowBill() implements Event<Plan> {
      public Plan apply(Plan plan, Turn<Plan> turn) {
        long end = System.nanoTime() + 40_000_000;
        while (System.nanoTime() < end) {
          Thread.onSpinWait();
        }
        return new Bill().apply(plan, turn);
      }
    }
  }

  static List<Long> plus(List<Long> list, long more) {
    var all = new ArrayList<>(list);
    all.add(more);
    return all;
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("plans").object("plan", new Plan("", List.of(), List.of())));
  }
}
