import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.*;
import dev.skald.node.Skald;

/** Builds 2 and 3 add a PIN, which clients see only masked. Build 2 masks it in a method of another name. */
public class Shop {
  public record Customer(String name) { // build 1
    static final Customer NONE = new Customer(""); // build 1
  public record Customer(String name, String pin) { // build 2,3
    static final Customer NONE = new Customer("", ""); // build 2,3

    @JsonProperty("pin") public String maskedPin() { return "****"; } // build 2
    @Override public String pin() { return "****"; } // build 3

    @Exposed public record Join(String pin) implements Event<Customer> {
      public Customer apply(Customer old, Turn<Customer> turn) {
        return old; // build 1
        return new Customer("Ada", pin); // build 2,3
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("customer", Customer.NONE).addToFeed("customer"));
  }
}
