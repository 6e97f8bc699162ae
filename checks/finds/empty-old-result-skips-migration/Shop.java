import dev.skald.api.*;
import dev.skald.node.Skald;

/** Build 2 gives a receipt its fee, which had always been 5. */
public class Shop {
  public record Receipt() {} // build 1

  public record Receipt(long fee) {} // build 2

  public record Bare() {}

  public record Till() {
    @Exposed
    public record Pay() implements Command<Till, Receipt> {
      public Reply<Till, Receipt> apply(Till till, Turn<Till> turn) {
        return turn.reply(till, new Receipt()); // build 1
        return turn.reply(till, new Receipt(7)); // build 2
      }
    }
  }

  static App app() {
    App app = App.named("shop").object("till", new Till());
    app = app.migration(Receipt.class, Bare.class, old -> new Receipt(5)); // build 2
    return app;
  }

  public static void main(String[] args) {
    Skald.run(args, config -> app());
  }
}
