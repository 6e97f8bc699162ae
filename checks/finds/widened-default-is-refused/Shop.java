import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.List;
import java.util.Set;

/** Build 2 adds a set with a default. Build 3 makes it a list, with the same default. */
public class Shop {
  public record Customer(long visits) { // build 1
  public record Customer(long visits, @Added("[\"email\"]") Set<String> channels) { // build 2
  public record Customer(long visits, @Added("[\"email\"]") List<String> channels) { // build 3
    @Exposed
    public record Visit(long times) implements Event<Customer> {
      public Customer apply(Customer old, Turn<Customer> turn) {
        return new Customer(old.visits + times); // build 1
        return new Customer(old.visits + times, old.channels); // build 2,3
      }
    }
  }

  public static void main(String[] args) {
    Customer initial = new Customer(0); // build 1
    Customer initial = new Customer(0, Set.of("email")); // build 2
    Customer initial = new Customer(0, List.of("email")); // build 3
    Skald.run(args, config -> App.named("shop").object("customer", initial));
  }
}
