import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/** Each customer has one document that is to be rendered at a set time. */
public class Letters {
  static final long WORK_NANOS = Long.getLong("millis") * 1_000_000;

  public record Customer(long rendered) {
    @Exposed
    public record Plan(int bytes, long at) implements Event<Customer> {
      public Customer apply(Customer customer, Turn<Customer> turn) {
        turn.schedule("letter", Instant.ofEpochMilli(at), new Render("x".repeat(bytes)));
        return customer;
      }
    }

    public record Render(String document) implements Event<Customer> {
      public Customer apply(Customer customer, Turn<Customer> turn) {
        LockSupport.parkNanos(WORK_NANOS);
        return new Customer(customer.rendered + 1);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("letters").object("customer", new Customer(0)));
  }
}
