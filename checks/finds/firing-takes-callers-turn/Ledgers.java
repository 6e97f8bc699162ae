import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Each deposit asks for a statement at once. An audit takes 12 ms, and so does a large account's statement. */
public class Ledgers {
  /** Stands for 12 ms of work, so that the check needs few cores. */
  static void work() {
    LockSupport.parkNanos(12_000_000);
  }

  public record Account(long balance, long statements, boolean large) {
    @Exposed
    public record Deposit() implements Event<Account> {
      public Account apply(Account account, Turn<Account> turn) {
        turn.schedule("statement", turn.now(), new Statement());
        return new Account(account.balance + 1, account.statements, account.large);
      }
    }

    @Exposed
    public record Open(boolean large) implements Event<Account> {
      public Account apply(Account account, Turn<Account> turn) {
        turn.schedule("statement", Recurrence.every(Duration.ofMillis(80)), new Statement());
        return new Account(0, 0, large);
      }
    }

    @Exposed
    public record Audit() implements Query<Account, Long> {
      public Long read(Account account, View view) {
        work();
        return account.balance;
      }
    }

    public record Statement() implements Event<Account> {
      public Account apply(Account account, Turn<Account> turn) {
        if (account.large) work();
        return new Account(account.balance, account.statements + 1, account.large);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("ledgers").object("account", new Account(0, 0, false)).placeByPrefix("account"));
  }
}
