import dev.skald.api.*;
import dev.skald.node.Skald;

/** Pays out to the account that its settings name. */
public class Shop {
  static String account;

  public record Till(String lastPaid) {
    @Exposed
    public record Pay() implements Command<Till, String> {
      public Reply<Till, String> apply(Till till, Turn<Till> turn) {
        return turn.reply(new Till(account), account);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> {
      account = config.app("account");
      return App.named("shop").object("till", new Till(""));
    });
  }
}
