import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.*;
import dev.skald.client.SkaldClient;
import dev.skald.node.Skald;
import java.net.URI;
import java.util.List;

/** Accounts whose balance is marked as something that clients see, but don't send. */
public class Accounts {
  public record Account(
      @JsonProperty(access = JsonProperty.Access.READ_ONLY) // build 1
          long balance) {
    @Exposed
    public record Deposit(long amount) implements Event<Account> {
      public Account apply(Account old, Turn<Account> turn) {
        return new Account(old.balance + amount);
      }
    }
  }

  static final App APP = App.named("accounts").object("account", new Account(0));

  /** Usage: Reader URL TOKEN. Prints ann's balance as the Java client reads it, or "refused". */
  public static class Reader {
    public static void main(String[] args) {
      try (SkaldClient skald = SkaldClient.connect(APP, List.of(URI.create(args[0])), args[1])) {
        System.out.println(skald.state(Account.class, "ann").balance());
      } catch (IllegalStateException | IllegalArgumentException refused) {
        System.err.println(refused);
        System.out.println("refused");
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> APP);
  }
}
