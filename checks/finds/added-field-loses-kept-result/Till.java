import com.fasterxml.jackson.annotation.JsonFormat;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.Optional;

/** Both builds have the same migration. Build 2 only adds an optional field to the result. */
public class Till {
  public record Euros(long euros) {}

  public record Receipt(@JsonFormat(shape = JsonFormat.Shape.STRING) long cents) {} // build 1
  public record Receipt(@JsonFormat(shape = JsonFormat.Shape.STRING) long cents, Optional<String> note) { Receipt(long cents) { this(cents, Optional.empty()); } } // build 2

  public record Wallet(long count) {
    @Exposed public record Pay() implements Command<Wallet, Receipt> {
      public Reply<Wallet, Receipt> apply(Wallet w, Turn<Wallet> turn) { return turn.reply(new Wallet(w.count + 1), new Receipt(500)); }
    }
  }

  static final Saga<String, Receipt> BUY = Saga.<String, Receipt>of("buy", String.class,
      plan -> plan.pointOfNoReturn().finish("pay", (who, done) -> new Wallet.Pay().to(who))).returning(Receipt.class);

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("till").object("wallet", new Wallet(0))
        .migration(Receipt.class, Euros.class, old -> new Receipt(100 * old.euros()))
        .saga(BUY));
  }
}
