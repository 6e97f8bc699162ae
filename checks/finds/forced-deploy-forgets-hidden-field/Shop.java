import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** Build 2 adds a phone number. Build 3 lacks that, and also a tier that no customer has. */
public class Shop {
  public enum Tier { PLAIN, TRIAL } // build 1,2
  public enum Tier { PLAIN } // build 3

  public record Customer(String name, Tier tier) { // build 1,3
    static final Customer NOBODY = new Customer("", Tier.PLAIN); // build 1,3
  public record Customer(String name, Tier tier, String phone) { // build 2
    static final Customer NOBODY = new Customer("", Tier.PLAIN, ""); // build 2

    @Exposed public record Join(String name, String phone) implements Event<Customer> {
      public Customer apply(Customer old, Turn<Customer> turn) { return new Customer(name, Tier.PLAIN); } // build 1,3
      public Customer apply(Customer old, Turn<Customer> turn) { return new Customer(name, Tier.PLAIN, phone); } // build 2
    }

    @Exposed public record Anonymize() implements Event<Customer> {
      public Customer apply(Customer old, Turn<Customer> turn) { return NOBODY; }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object(ObjectType.of("customer", Customer.NOBODY).withJournalRetention(Duration.ofSeconds(2))));
  }
}
