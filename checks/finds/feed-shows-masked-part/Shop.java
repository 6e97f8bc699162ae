import com.fasterxml.jackson.annotation.*;
import dev.skald.api.*;
import dev.skald.node.Skald;

/** Clients see only a card's last digits. Build 2 adds its PIN, which build 3 hides on the field itself. */
public class Shop {
  public record Card(String last4, Unknown rest) {} // build 1
  public record Card(String last4, String pin, Unknown rest) {} // build 2
  public record Card(String last4, @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) String pin, Unknown rest) {} // build 3

  public record Customer(@JsonIncludeProperties("last4") Card card) {
    static final Customer NOBODY = new Customer(new Card("", Unknown.NONE)); // build 1
    static final Customer NOBODY = new Customer(new Card("", "", Unknown.NONE)); // build 2,3

    @Exposed public record Join(String last4, String pin) implements Event<Customer> {
      public Customer apply(Customer old, Turn<Customer> turn) {
        return new Customer(new Card(last4, old.card.rest)); // build 1
        return new Customer(new Card(last4, pin, old.card.rest)); // build 2,3
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("customer", Customer.NOBODY).addToFeed("customer"));
  }
}
