import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.Optional;

/** Build 2 migrates a receipt to what was paid. Builds 3 and 4 are the same, with the discount shown. */
public class Till {
  public record Receipt(long price, // build 1,3
  public record OldReceipt(long price, // build 2,4
      @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) // build 1,2
      Optional<Long> discount) {}

  public record Receipt(long paid) {} // build 2,4

  public record Wallet(long spent) {
    @Exposed
    public record Pay() implements Command<Wallet, Receipt> {
      public Reply<Wallet, Receipt> apply(Wallet wallet, Turn<Wallet> turn) {
        return turn.reply(new Wallet(wallet.spent + 20), new Receipt(25, Optional.of(5L))); // build 1,3
        return turn.reply(new Wallet(wallet.spent + 20), new Receipt(20)); // build 2,4
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("till")
        .migration(Receipt.class, OldReceipt.class, old -> new Receipt(old.price - old.discount.orElse(0L))) // build 2,4
        .object("wallet", new Wallet(0)));
  }
}
