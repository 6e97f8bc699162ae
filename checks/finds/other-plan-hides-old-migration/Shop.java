import dev.skald.api.*;
import dev.skald.node.Skald;

/** Later builds take receipts from euros to cents. Every plan of theirs declares its result. */
public class Shop {
  public record Receipt(long amount) {}

  public record Euros(long amount) {}

  public record Ticket(String seat) {}

  public record Till() {
    public record Pay(long amount) implements Command<Till, Receipt> {
      public Reply<Till, Receipt> apply(Till till, Turn<Till> turn) {
        return turn.reply(till, new Receipt(amount));
      }
    }

    public record Book() implements Command<Till, Ticket> {
      public Reply<Till, Ticket> apply(Till till, Turn<Till> turn) {
        return turn.reply(till, new Ticket("a1"));
      }
    }
  }

  static Saga<Long, Receipt> paying(String name, int version) {
    return Saga.of(name, version, Long.class,
        plan -> plan.pointOfNoReturn().finish("pay", (amount, done) -> new Till.Pay(amount).to("t")));
  }

  static Saga<Long, Ticket> booking(String name, int version) {
    return Saga.of(name, version, Long.class,
        plan -> plan.pointOfNoReturn().finish("book", (amount, done) -> new Till.Book().to("t")));
  }

  static App app() {
    App app = App.named("shop").object("till", new Till());
    app = app.saga(paying("sale", 1)).saga(booking("order", 1)); // build 1
    app = app.migration(Receipt.class, Euros.class, Shop::inCents); // build 2,3,4
    app = app.saga(paying("sale", 1).returning(Receipt.class)); // build 2,3
    app = app.saga(booking("order", 1).returning(Ticket.class)); // build 2,3,4
    app = app.saga(booking("sale", 2).returning(Ticket.class)); // build 3
    app = app.saga(paying("order", 2).returning(Receipt.class)); // build 3
    app = app.saga(paying("sale", 2).returning(Receipt.class)); // build 4
    return app;
  }

  static Receipt inCents(Euros old) {
    return new Receipt(100 * old.amount);
  }

  public static void main(String[] args) {
    Skald.run(args, config -> app());
  }
}
