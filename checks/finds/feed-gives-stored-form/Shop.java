import com.fasterxml.jackson.annotation.*;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.*;
import java.util.Optional;

/** Build 2 adds three fields that clients see in another form than is stored. Build 3 adds only a plain date. */
public class Shop {
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind") // build 2
  public sealed interface Plan { record Gold(int seats) implements Plan {} } // build 2

  public record Customer(String name
      , @JsonFormat(pattern = "MM-dd") Optional<LocalDate> birthday // build 2
      , @JsonFormat(shape = JsonFormat.Shape.NUMBER) Optional<Instant> joined, Optional<Plan> plan // build 2
      , Optional<LocalDate> birthday // build 3
  ) {
    static final Customer NOBODY = new Customer(""); // build 1
    static final Customer NOBODY = new Customer("", Optional.empty(), Optional.empty(), Optional.empty()); // build 2
    static final Customer NOBODY = new Customer("", Optional.empty()); // build 3

    @Exposed public record Join(String name, LocalDate born) implements Event<Customer> {
      public Customer apply(Customer old, Turn<Customer> turn) {
        return new Customer(name); // build 1
        return new Customer(name, Optional.of(born), Optional.of(turn.now()), Optional.of(new Plan.Gold(2))); // build 2
        return new Customer(name, Optional.of(born)); // build 3
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("customer", Customer.NOBODY).addToFeed("customer"));
  }
}
