import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Keyed;
import dev.skald.api.Turn;
import dev.skald.node.Skald;

public class Accounts {
  public record Account(String fired) {
    static final Keyed<Integer> LINES = new Keyed<>("lines", Integer.class);

    @Exposed
    public record Fill(int from) implements Event<Account> {
      public Account apply(Account account, Turn<Account> turn) {
        for (int line = from; line < from + 2000; line++) {
          turn.put(LINES, "line" + line, line);
        }
        return account;
      }
    }

    @Exposed
    public record Close() implements Event<Account> {
      public Account apply(Account account, Turn<Account> turn) {
        turn.delete();
        return account;
      }
    }

    @Exposed
    public record Plan(String name) implements Event<Account> {
      public Account apply(Account account, Turn<Account> turn) {
        turn.schedule(name, turn.now(), name.equals("bill") ? new Bill() : new Dun());
        return account;
      }
    }

    public record Bill() implements Event<Account> {
      public Account apply(Account account, Turn<Account> turn) {
        return new Account(account.fired + "bill ");
      }
    }

    public record Dun() implements Event<Account> {
      public Account apply(Account account, Turn<Account> turn) {
        return new Account(account.fired + "dun ");
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("accounts").object("account", new Account("")));
  }
}
