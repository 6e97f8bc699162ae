import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;

/** Payouts that have an hour to reach a bank that takes 20 calls a second. One plan limits its hold to a second. */
public class Payouts {
  static Saga<Trees.Go, String> plan(String name, boolean limited) {
    return Saga.of(name, Trees.Go.class, plan -> {
      plan.deadline(Duration.ofHours(1));
      var hold = plan.step("hold", (input, done) -> new Trees.Box.Hold(done.id(), false).to(done.id()));
      if (limited) hold.within(Duration.ofSeconds(1));
      return plan.step("pay", (input, done) -> new Trees.Bank.Charge(done.id()));
    });
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("payouts")
        .object("box", new Trees.Box(0))
        .service(Service.of("bank", Trees.Bank.class, new Trees.Bank(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofHours(3)).withLimits(20, 0))
        .saga(plan("plain", false))
        .saga(plan("limited", true)));
  }
}
