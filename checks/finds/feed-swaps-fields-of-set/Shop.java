import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.*;

/** Builds 2 and 4 add a price to a cart's items. In builds 1 and 2, the cart's constructor makes immutable copies. */
public class Shop {
  public record Item(String sku, Unknown rest) {} // build 1,3
  public record Item(String sku, @Added("0") long price, Unknown rest) {} // build 2,4

  public record Cart(Set<Item> items, Map<String, Item> saved) {
    public Cart {
      items = Set.copyOf(items); // build 1,2
      saved = Map.copyOf(saved); // build 1,2
    }

    @Exposed public record Fill(int count) implements Event<Cart> {
      public Cart apply(Cart old, Turn<Cart> turn) {
        Map<String, Item> items = new HashMap<>();
        for (int i = 1; i <= count; i++) {
          items.put("s" + i, new Item("s" + i, Unknown.NONE)); // build 1,3
          items.put("s" + i, new Item("s" + i, i, Unknown.NONE)); // build 2,4
        }
        return new Cart(new HashSet<>(items.values()), items);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("cart", new Cart(Set.of(), Map.of())).addToFeed("cart"));
  }
}
