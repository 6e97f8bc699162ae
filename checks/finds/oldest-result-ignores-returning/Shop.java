import dev.skald.api.*;
import dev.skald.node.Skald;

/** Build 2 takes receipts from euros to cents, and declares the saga's result. */
public class Shop {
  public record Receipt(long amount) {}

  public record Euros(long amount) {}

  public record Till() {
    public record Pay(long amount) implements Command<Till, Receipt> {
      public Reply<Till, Receipt> apply(Till till, Turn<Till> turn) {
        return turn.reply(till, new Receipt(amount));
      }
    }
  }

  public static void main(String[] args) {
    Saga<Long, Receipt> sale = Saga.of("sale", Long.class,
        plan -> plan.pointOfNoReturn().finish("pay", (amount, done) -> new Till.Pay(amount).to("t")));
    Skald.run(args, config -> App.named("shop").object("till", new Till())
        .migration(Receipt.class, Euros.class, old -> new Receipt(100 * old.amount)) // build 2
        .saga(sale)); // build 1
        .saga(sale.returning(Receipt.class))); // build 2
  }
}
