import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.*;

/** Build 1 stores a cart's total. Builds 2 and 3 remove that field and derive it, build 3 under another name. */
public class Carts {
  public record Cart(
      long total, // build 1
      List<Long> prices) {
    @JsonProperty("total") // build 2
    @JsonProperty("sum") // build 3
    public long sum() { // build 2,3
      return prices.stream().mapToLong(price -> price).sum(); // build 2,3
    } // build 2,3

    @Exposed
    public record Add(long price) implements Event<Cart> {
      public Cart apply(Cart cart, Turn<Cart> turn) {
        List<Long> prices = new ArrayList<>(cart.prices);
        prices.add(price);
        return new Cart(cart.total + price, prices); // build 1
        return new Cart(prices); // build 2,3
      }
    }
  }

  public static void main(String[] args) {
    Cart empty = new Cart(0, List.of()); // build 1
    Cart empty = new Cart(List.of()); // build 2,3
    Skald.run(args, config -> App.named("carts").object("cart", empty).addToFeed("cart"));
  }
}
