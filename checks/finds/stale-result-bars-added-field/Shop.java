import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.Optional;

/** Build 2 renames the field of a command's result. Build 3 only adds an optional field to that. */
public class Shop {
  public record Cart() {}

  public record Price(long cents) {} // build 1
  public record Price(long amount) {} // build 2
  public record Price(long amount, Optional<String> note) {} // build 3

  public record Item(int quotes) {
    public record Quote() implements Command<Item, Price> {
      public Reply<Item, Price> apply(Item item, Turn<Item> turn) {
        return turn.reply(new Item(item.quotes + 1), new Price(5)); // build 1,2
        return turn.reply(new Item(item.quotes + 1), new Price(5, Optional.empty())); // build 3
      }
    }
  }

  public static void main(String[] args) {
    Saga<Cart, Optional<Cart>> checkout = Saga.of("checkout", Cart.class, plan -> {
      plan.pointOfNoReturn();
      plan.finish("quote", (cart, done) -> new Item.Quote().to("i1"));
      return plan.awaitSignalOrContinue("review", Cart.class, Duration.ofDays(1));
    });
    Skald.run(args, config -> App.named("shop").object("item", new Item(0)).saga(checkout));
  }
}
