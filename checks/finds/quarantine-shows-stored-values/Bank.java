import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.concurrent.locks.LockSupport;

/** A wallet's PIN is hidden from clients. Build 2 adds a limit, and migrates payments from euros to cents. */
public class Bank {
  public record Payment(long amount) {}

  public record InEuros(long amount) {} // build 2

  public record Wallet(
      @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) String pin,
      long limit, // build 2
      long payments) {
    static final Keyed<Payment> PAYMENTS = new Keyed<>("payments", Payment.class);

    @Exposed
    public record Pay(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
        turn.put(PAYMENTS, "p" + wallet.payments, new Payment(amount));
        return new Wallet("secret-4711", wallet.payments + 1); // build 1
        return new Wallet("secret-4711", wallet.limit, wallet.payments + 1); // build 2
      }
    }

    @Exposed
    public record Hang() implements Event<Wallet> {
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
        while (true) {
          Thread.interrupted();
          LockSupport.park();
        }
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("bank")
        .object("wallet", new Wallet("", 0)) // build 1
        .object("wallet", new Wallet("", 500, 0)) // build 2
        .migration(Payment.class, InEuros.class, old -> new Payment(100 * old.amount())) // build 2
    );
  }
}
