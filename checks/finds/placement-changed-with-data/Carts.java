import dev.skald.api.*;
import dev.skald.node.Skald;

/** Build 2 places by prefix what build 1 places by whole key. */
public class Carts {
  public record Cart(int items) {
    @Exposed
    public record Add() implements Event<Cart> {
      public Cart apply(Cart cart, Turn<Cart> turn) {
        return new Cart(cart.items + 1);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("carts")
        .object("cart", new Cart(0))
        .placeByPrefix("cart") // build 2
    );
  }
}
