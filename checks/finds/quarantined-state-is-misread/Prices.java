import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.skald.api.*;
import dev.skald.client.SkaldClient;
import dev.skald.node.Skald;
import java.math.BigDecimal;
import java.net.URI;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Wallets whose money is stored in cents, and shown to clients in euros. */
public class Prices {
  public static final class Money {
    final long cents;

    Money(long cents) {
      this.cents = cents;
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Money ofEuros(Number euros) {
      return new Money(new BigDecimal(euros.toString()).movePointRight(2).longValueExact());
    }

    @JsonValue
    public BigDecimal euros() {
      return BigDecimal.valueOf(cents, 2);
    }
  }

  public record Wallet(Money balance) {
    @Exposed
    public record Deposit(long cents) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(new Money(old.balance.cents + cents));
      }
    }

    @Exposed
    public record Hang() implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        while (true) {
          Thread.interrupted();
          LockSupport.park();
        }
      }
    }
  }

  static final App APP =
      App.named("prices")
          .object("wallet", new Wallet(new Money(0)))
          .addToFeed("wallet")
          .storeAs(Money.class, Long.class, money -> money.cents, Money::new);

  /** Usage: Reader URL TOKEN. Prints ann's euros as the Java client reads them, or null. */
  public static class Reader {
    public static void main(String[] args) {
      try (SkaldClient skald = SkaldClient.connect(APP, List.of(URI.create(args[0])), args[1])) {
        System.out.println(skald.state(Wallet.class, "ann").balance().euros());
      } catch (RuntimeException refused) {
        System.err.println(refused);
        System.out.println("null");
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> APP);
  }
}
