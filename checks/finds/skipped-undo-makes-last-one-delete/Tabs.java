import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** A customer's tab may be in credit or in debt. An undo that would leave it at zero deletes it. */
public class Tabs {
  public record Tab(long balance) {
    @Exposed
    public record Pay(long amount) implements Event<Tab> {
      public Tab apply(Tab tab, Turn<Tab> turn) {
        return new Tab(tab.balance + amount);
      }
    }

    public record Charge(long amount) implements Step<Tab> {
      public Tab apply(Tab tab, Turn<Tab> turn) {
        return new Tab(tab.balance - amount);
      }

      public Tab undo(Tab tab, Turn<Tab> turn) {
        if (tab.balance + amount == 0) {
          turn.delete();
          return tab;
        }
        return new Tab(tab.balance + amount);
      }
    }
  }

  public static void main(String[] args) {
    Saga<String, Void> order = Saga.of("order", String.class, plan -> {
      plan.step("first", (tab, done) -> new Tab.Charge(10).to(tab));
      plan.step("second", (tab, done) -> new Tab.Charge(10).to(tab));
      return plan.awaitSignal("approval", Void.class, Duration.ofDays(1));
    });
    Skald.run(args, config -> App.named("tabs").object("tab", new Tab(0)).saga(order));
  }
}
