import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.ArrayList;

/** A swap gives up one seat and takes another. An undo closes an account that it leaves with no seat. */
public class Accounts {
  static final Keyed<String> SEATS = new Keyed<>("seats", String.class);

  /** Its key says how it keeps its seats. */
  public record Account(long deposit, ArrayList<String> seats) {
    Account with(String seat, boolean held, Turn<Account> turn) {
      if (turn.key().startsWith("collection")) {
        if (held) turn.put(SEATS, seat, seat);
        else turn.remove(SEATS, seat);
        return this;
      }
      Account next = turn.key().startsWith("in-place") ? this : new Account(deposit, new ArrayList<>(seats));
      if (held) next.seats.add(seat);
      else next.seats.remove(seat);
      return next;
    }

    @Exposed
    public record Open(long deposit, String seat) implements Event<Account> {
      public Account apply(Account account, Turn<Account> turn) {
        return new Account(deposit, account.seats).with(seat, true, turn);
      }
    }

    public record GiveUp(String seat) implements Step<Account> {
      public Account apply(Account account, Turn<Account> turn) {
        return account.with(seat, false, turn);
      }

      public Account undo(Account account, Turn<Account> turn) {
        return account.with(seat, true, turn);
      }
    }

    public record Take(String seat) implements Step<Account> {
      public Account apply(Account account, Turn<Account> turn) {
        return account.with(seat, true, turn);
      }

      public Account undo(Account account, Turn<Account> turn) {
        Account next = account.with(seat, false, turn);
        if (next.seats.isEmpty() && turn.page(SEATS, "", 1).isEmpty()) turn.delete();
        return next;
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("accounts").object("account", new Account(0, new ArrayList<>()))
        .saga(Saga.of("swap", String.class, plan -> {
          plan.step("give-up", (key, done) -> new Account.GiveUp("1A").to(key));
          plan.step("take", (key, done) -> new Account.Take("2B").to(key));
          return plan.awaitSignal("confirm", String.class, Duration.ofDays(1));
        })));
  }
}
