import dev.skald.api.*;
import dev.skald.node.Skald;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/** A wallet whose deposits have their time in milliseconds, as the sink of 0.4.0 sends it. */
public class Deposits {
  public record Wallet(long balance) {
    @Exposed
    @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
    public record Deposit(long amount, long paidAt) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + amount);
      }
    }

    @Exposed
    public record Plain(long amount, long paid_at) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + amount);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("deposits").object("wallet", new Wallet(0)));
  }
}
