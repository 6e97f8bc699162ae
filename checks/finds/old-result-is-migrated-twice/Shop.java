import dev.skald.api.*;
import dev.skald.node.Skald;

/** Receipts went from euros to cents long ago. Build 2 also declares the saga's result. */
public class Shop {
  public record Receipt(long amount) {}

  public record OldReceipt(long amount) {}

  public record Till(long taken) {
    @Exposed
    public record Pay(long cents) implements Command<Till, Receipt> {
      public Reply<Till, Receipt> apply(Till till, Turn<Till> turn) {
        return turn.reply(new Till(till.taken + cents), new Receipt(cents));
      }
    }
  }

  public static void main(String[] args) {
    Saga<Long, Receipt> sale = Saga.of("sale", Long.class,
        plan -> plan.pointOfNoReturn().finish("pay", (cents, done) -> new Till.Pay(cents).to("t")));
    Skald.run(args, config -> App.named("shop").object("till", new Till(0))
        .migration(Receipt.class, OldReceipt.class, old -> new Receipt(100 * old.amount))
        .saga(sale)); // build 1
        .saga(sale.returning(Receipt.class))); // build 2
  }
}
