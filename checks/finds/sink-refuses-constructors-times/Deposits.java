import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Instant;

/** A wallet whose deposits make an Instant of the milliseconds that the sink of 0.4.0 sends. */
public class Deposits {
  public record Wallet(long balance) {
    @Exposed
    public record Deposit(long amount, Instant paid_at) implements Event<Wallet> {
      @JsonCreator
      public Deposit(@JsonProperty("amount") long amount, @JsonProperty("paid_at") long millis) {
        this(amount, Instant.ofEpochMilli(millis));
      }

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
