import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.Optional;

/** Builds 2 and 3 add plan 2 beside plan 1, with a fuller result. Build 2 gives that to the same callback. */
public class Shop {
  public record Cart() {}

  public record Receipt(String id) {}

  public record FullReceipt(String id, Optional<String> url) {}

  public record Customer(int debits, String heard) {
    public record Debit() implements Step<Customer> {
      public Customer apply(Customer c, Turn<Customer> turn) {
        return new Customer(c.debits + 1, c.heard);
      }

      public Customer undo(Customer c, Turn<Customer> turn) {
        return new Customer(c.debits - 1, c.heard);
      }
    }

    @Exposed
    public record Buy() implements Event<Customer> {
      public Customer apply(Customer c, Turn<Customer> turn) {
        turn.start(FIRST, turn.key(), new Cart(), new Paid()); // build 1,3
        turn.start(SECOND, turn.key(), new Cart(), new Paid()); // build 2
        return c;
      }
    }

    public record Paid() implements Callback<Customer, Receipt> { // build 1,3
      public Customer apply(Customer c, Outcome<Receipt> outcome, Turn<Customer> turn) { // build 1,3
    public record Paid() implements Callback<Customer, FullReceipt> { // build 2
      public Customer apply(Customer c, Outcome<FullReceipt> outcome, Turn<Customer> turn) { // build 2
        return new Customer(c.debits, outcome.toString());
      }
    }
  }

  static Result<Void> steps(Plan<Cart> plan) {
    plan.awaitSignal("approved", Void.class, Duration.ofDays(1));
    plan.pointOfNoReturn();
    return plan.finish("debit", (cart, done) -> new Customer.Debit().to(done.id()));
  }

  static final Saga<Cart, Receipt> FIRST =
      Saga.of("checkout", Cart.class, plan -> steps(plan).map(none -> new Receipt("r1")));
  static final Saga<Cart, FullReceipt> SECOND =
      Saga.of("checkout", 2, Cart.class, plan -> steps(plan).map(none -> new FullReceipt("r2", Optional.empty())));

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop")
        .object("customer", new Customer(0, ""))
        .saga(SECOND) // build 2,3
        .saga(FIRST));
  }
}
