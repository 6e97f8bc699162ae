import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.Optional;

/** Build 2 adds an overdraft, which is 0. Build 3 makes it optional, where none means no limit, and gives new wallets that. */
public class Bank {
  public record Wallet(long balance) { // build 1
  public record Wallet(long balance, long overdraft) { // build 2
  public record Wallet(long balance, Optional<Long> overdraft) { // build 3,4
    @Exposed
    public record Add(long cents) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) throws Refusal {
        long balance = old.balance + cents;
        if (balance < -old.overdraft) { throw new Refusal("overdrawn"); } // build 2
        if (balance < -old.overdraft.orElse(Long.MAX_VALUE)) { throw new Refusal("overdrawn"); } // build 3,4
        return new Wallet(balance); // build 1
        return new Wallet(balance, old.overdraft); // build 2,3,4
      }
    }
  }

  public static void main(String[] args) {
    Wallet initial = new Wallet(0); // build 1
    Wallet initial = new Wallet(0, 0); // build 2
    Wallet initial = new Wallet(0, Optional.empty()); // build 3
    Wallet initial = new Wallet(0, Optional.of(0L)); // build 4
    Skald.run(args, config -> App.named("bank").object("wallet", initial));
  }
}
