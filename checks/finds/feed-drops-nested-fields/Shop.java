import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.*;

/** Build 2 adds a price to a cart's items. */
public class Shop {
  public record Item(List<Item> parts, Unknown rest) {} // build 1
  public record Item(List<Item> parts, @Added("0") long price, Unknown rest) {} // build 2

  public record Sku(String id) {}

  static Item item(Item... parts) {
    return new Item(List.of(parts), Unknown.NONE); // build 1
    return new Item(List.of(parts), 7, Unknown.NONE); // build 2
  }

  public record Cart(List<Item> items, Map<Sku, Item> bySku, Map<Date, Item> byDate) {
    @Exposed public record Fill(boolean plain) implements Event<Cart> {
      public Cart apply(Cart old, Turn<Cart> turn) {
        return plain
            ? new Cart(List.of(item()), Map.of(), Map.of())
            : new Cart(List.of(item(item())), Map.of(new Sku("s"), item()), Map.of(new Date(0), item()));
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("cart", new Cart(List.of(), Map.of(), Map.of())).addToFeed("cart"));
  }
}
