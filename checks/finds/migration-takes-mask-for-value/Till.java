import com.fasterxml.jackson.annotation.*;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.*;

/** Build 2 migrates a receipt to what was paid, and a slip to its card's issuer. Builds 3 and 4 hide nothing. */
public class Till {
  public record Terms(long price, Optional<Long> discount) {}

  public record Receipt( // build 1,3
  public record OldReceipt( // build 2,4
      @JsonIgnoreProperties("discount") // build 1,2
      Terms terms) {}

  public record Receipt(long paid) {} // build 2,4

  public record Card(String number) {
    @JsonKey // build 1,2
    public String masked() {
      return "****" + number.substring(number.length() - 4);
    }
  }

  public record Slip(Map<Card, Long> paid) {} // build 1,3
  public record OldSlip(Map<Card, Long> paid) {} // build 2,4
  public record Slip(long byVisa) {} // build 2,4

  static long byVisa(Map<Card, Long> paid) {
    return paid.keySet().stream().filter(card -> card.number.startsWith("4")).mapToLong(paid::get).sum();
  }

  public record Wallet(long spent) {
    @Exposed
    public record Pay() implements Command<Wallet, Receipt> {
      public Reply<Wallet, Receipt> apply(Wallet wallet, Turn<Wallet> turn) {
        return turn.reply(new Wallet(wallet.spent + 20), new Receipt(new Terms(25, Optional.of(5L)))); // build 1,3
        return turn.reply(new Wallet(wallet.spent + 20), new Receipt(20)); // build 2,4
      }
    }

    @Exposed
    public record Swipe() implements Command<Wallet, Slip> {
      public Reply<Wallet, Slip> apply(Wallet wallet, Turn<Wallet> turn) {
        return turn.reply(new Wallet(wallet.spent + 20), new Slip(Map.of(new Card("41112222"), 20L))); // build 1,3
        return turn.reply(new Wallet(wallet.spent + 20), new Slip(20)); // build 2,4
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("till")
        .migration(Receipt.class, OldReceipt.class, old -> new Receipt(old.terms.price - old.terms.discount.orElse(0L))) // build 2,4
        .migration(Slip.class, OldSlip.class, old -> new Slip(byVisa(old.paid))) // build 2,4
        .object("wallet", new Wallet(0)));
  }
}
