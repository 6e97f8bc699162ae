import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.Optional;

/** A setting says whether new wallets have limits. Build 2 adds a limit for each payment. */
public class Shop {
  public record Limits(long daily) {} // build 1
  public record Limits(long daily, Optional<Long> each) {} // build 2

  public record Wallet(long spent, Optional<Limits> limits) {
    @Exposed public record Pay(long cents) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) throws Refusal {
        if (cents > old.limits.flatMap(Limits::each).orElse(Long.MAX_VALUE)) throw new Refusal("over the limit"); // build 2
        return new Wallet(old.spent + cents, old.limits);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> {
      String limit = config.app("limit");
      Optional<Limits> limits = limit.equals("none") ? Optional.empty() :
          Optional.of(new Limits(5000)); // build 1
          Optional.of(new Limits(5000, Optional.of(Long.parseLong(limit)))); // build 2
      return App.named("shop").object("wallet", new Wallet(0, limits));
    });
  }
}
