import dev.skald.api.*;
import dev.skald.node.Skald;

/** Two types of object, which keep their notes in order. */
public class Tapes {
  public record Wallet(String notes) {
    @Exposed
    public record Write(String note) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.notes + note);
      }
    }
  }

  public record Account(String notes) {
    @Exposed
    public record Write(String note) implements Event<Account> {
      public Account apply(Account old, Turn<Account> turn) {
        return new Account(old.notes + note);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("tapes").object("wallet", new Wallet("")).object("account", new Account("")));
  }
}
