import dev.skald.api.*;
import dev.skald.node.Skald;

/** From build 2 on, reserving tells how many items were taken. Build 2 ships that many. */
public class Shop {
  public record Cart(int items) {}

  public record Stock(int reserved) {
    public record Reserve(int items) implements Step<Stock> { // build 1
      public Stock apply(Stock stock, Turn<Stock> turn) { // build 1
        return new Stock(stock.reserved + items); // build 1
    public record Reserve(int items) implements StepWithResult<Stock, Integer> { // build 2,3
      public Reply<Stock, Integer> apply(Stock stock, Turn<Stock> turn) { // build 2,3
        return turn.reply(new Stock(stock.reserved + items), items); // build 2,3
      }

      public Stock undo(Stock stock, Turn<Stock> turn) { // build 1
      public Stock undo(Stock stock, Integer taken, Turn<Stock> turn) { // build 2,3
        return new Stock(stock.reserved - items);
      }
    }
  }

  public record Depot(boolean open, int shipped) {
    @Exposed
    public record Open() implements Event<Depot> {
      public Depot apply(Depot depot, Turn<Depot> turn) {
        return new Depot(true, depot.shipped);
      }
    }

    public record Book() implements Event<Depot> {
      public Depot apply(Depot depot, Turn<Depot> turn) throws Refusal {
        if (!depot.open) throw new Refusal("the depot is closed");
        return depot;
      }
    }

    public record Ship(int items) implements Event<Depot> {
      public Depot apply(Depot depot, Turn<Depot> turn) {
        return new Depot(depot.open, depot.shipped + items);
      }
    }
  }

  public static void main(String[] args) {
    Saga<Cart, Void> checkout = Saga.of("checkout", Cart.class, plan -> {
      var reserved = plan.step("reserve", (cart, done) -> new Stock.Reserve(cart.items()).to("s1"));
      plan.pointOfNoReturn();
      plan.finish("book", (cart, done) -> new Depot.Book().to("d1"));
      return plan.finish("ship", (cart, done) -> new Depot.Ship(cart.items()).to("d1")); // build 1,3
      return plan.finish("ship", (cart, done) -> new Depot.Ship(done.get(reserved)).to("d1")); // build 2
    });
    Skald.run(args, config ->
        App.named("shop").object("stock", new Stock(0)).object("depot", new Depot(false, 0)).saga(checkout));
  }
}
