import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** Build 3 removes customers' phone numbers, as 0.6.0 allows. Build 2 has an Unknown in their place. */
public class Shop {
  public record Customer(String name, String phone) { // build 1
    static final Customer NOBODY = new Customer("", ""); // build 1
  public record Customer(String name, Unknown rest) { // build 2
    static final Customer NOBODY = new Customer("", Unknown.NONE); // build 2
  public record Customer(String name) { // build 3
    static final Customer NOBODY = new Customer(""); // build 3

    @Exposed public record Join(String name, String phone) implements Event<Customer> {
      public Customer apply(Customer old, Turn<Customer> turn) { return new Customer(name, phone); } // build 1
      public Customer apply(Customer old, Turn<Customer> turn) { return new Customer(name, old.rest); } // build 2
      public Customer apply(Customer old, Turn<Customer> turn) { return new Customer(name); } // build 3
    }

    @Exposed public record Anonymize() implements Event<Customer> {
      public Customer apply(Customer old, Turn<Customer> turn) { return NOBODY; }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object(ObjectType.of("customer", Customer.NOBODY).withJournalRetention(Duration.ofSeconds(2))));
  }
}
