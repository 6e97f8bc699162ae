import dev.skald.api.*;
import dev.skald.node.Skald;

/** Sagas whose results wrap a price, which build 2 migrates from euros to cents. */
public class Quotes {
  public record Price(long amount) {}

  public record InEuros(long amount) {}

  public record Labelled<T>(String label, T value) {}

  public record LabelledPrice(String label, Price value) {}

  public record Item(long quotes) {
    public record Quote() implements StepWithResult<Item, Price> {
      public Reply<Item, Price> apply(Item item, Turn<Item> turn) {
        return turn.reply(new Item(item.quotes + 1), new Price(25)); // build 1
        return turn.reply(new Item(item.quotes + 1), new Price(2500)); // build 2
      }

      public Item undo(Item item, Price price, Turn<Item> turn) {
        return new Item(item.quotes - 1);
      }
    }
  }

  public record Ask() {}

  static Result<Price> quote(Plan<Ask> plan) {
    return plan.step("quote", (ask, done) -> new Item.Quote().to("rope"));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("quotes").object("item", new Item(0))
        .migration(Price.class, InEuros.class, old -> new Price(100 * old.amount())) // build 2
        .saga(Saga.of("generic", Ask.class, plan -> quote(plan).map(price -> new Labelled<>("rope", price))))
        .saga(Saga.of("plain", Ask.class, plan -> quote(plan).map(price -> new LabelledPrice("rope", price)))));
  }
}
