import dev.skald.api.*;
import dev.skald.node.Skald;

/** Customers send payments and reviews to a shop, which refuses both until it is open. */
public class Till {
  public record Shop(boolean open, long paid, long reviews) {
    @Exposed
    public record Open() implements Event<Shop> {
      public Shop apply(Shop shop, Turn<Shop> turn) {
        return new Shop(true, shop.paid, shop.reviews);
      }
    }

    public record Credit() implements Event<Shop> {
      public Shop apply(Shop shop, Turn<Shop> turn) throws Refusal {
        if (!shop.open) throw new Refusal("closed");
        return new Shop(true, shop.paid + 1, shop.reviews);
      }
    }

    public record Review() implements Event<Shop> {
      public Shop apply(Shop shop, Turn<Shop> turn) throws Refusal {
        if (!shop.open) throw new Refusal("closed");
        return new Shop(true, shop.paid, shop.reviews + 1);
      }
    }
  }

  public record Customer(long sent) {
    @Exposed
    public record Pay() implements Event<Customer> {
      public Customer apply(Customer customer, Turn<Customer> turn) {
        turn.send(new Shop.Credit(), "main");
        return new Customer(customer.sent + 1);
      }
    }

    @Exposed
    public record Write() implements Event<Customer> {
      public Customer apply(Customer customer, Turn<Customer> turn) {
        turn.send(new Shop.Review(), "main");
        return new Customer(customer.sent + 1);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("till").object("shop", new Shop(false, 0, 0)).object("customer", new Customer(0)));
  }
}
