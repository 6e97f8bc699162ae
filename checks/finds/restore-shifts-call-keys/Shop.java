import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** A customer's first purchase earns a welcome gift, or sets a reminder. Every purchase is charged. */
public class Shop {
  public record Pay(URI uri) {
    public record Charge(String ref, long cents) implements HttpAction<Pay, String>, ExternalStep<Pay, String> {
      public String callName() { return ref; }
      public Http.Request request(Pay pay, Attempt a) { return Http.post(pay.uri.resolve("/charge"), this); }
      public String read(Http.Response answer) throws Refusal {
        if (answer.status() != 200) throw answer.retryLater();
        return answer.json(String.class);
      }
      public CompletionStage<?> undo(Pay pay, String charge, Attempt a) {
        return a.http(Http.post(pay.uri.resolve("/refund"), this), answer -> "");
      }
    }
  }

  public record Customer(long orders, long gifts, long paid) {
    public record Count() implements StepWithResult<Customer, Long> {
      public Reply<Customer, Long> apply(Customer c, Turn<Customer> t) { return t.reply(new Customer(c.orders + 1, c.gifts, c.paid), c.orders + 1); }
      public Customer undo(Customer c, Long n, Turn<Customer> t) { return new Customer(c.orders - 1, c.gifts, c.paid); }
    }
    public record Gift() implements Step<Customer> {
      public Customer apply(Customer c, Turn<Customer> t) { return new Customer(c.orders, c.gifts + 1, c.paid); }
      public Customer undo(Customer c, Turn<Customer> t) { return new Customer(c.orders, c.gifts - 1, c.paid); }
    }
    @Exposed public record Buy(String ref, long cents) implements Event<Customer> {
      public Customer apply(Customer c, Turn<Customer> t) {
        if (c.orders == 0) t.schedule("survey", t.now().plus(Duration.ofDays(7)), new Survey());
        t.call(new Pay.Charge(ref, cents), new Paid());
        return new Customer(c.orders + 1, c.gifts, c.paid);
      }
    }
    public record Survey() implements Event<Customer> {
      public Customer apply(Customer c, Turn<Customer> t) { return c; }
    }
    public record Paid() implements Callback<Customer, String> {
      public Customer apply(Customer c, Outcome<String> o, Turn<Customer> t) { return new Customer(c.orders, c.gifts, c.paid + 1); }
    }
  }

  public record Order(String customer, long cents) {}

  static final Saga<Order, String> ORDER = Saga.of("order", Order.class, plan -> {
    var number = plan.step("count", (order, done) -> new Customer.Count().to(order.customer()));
    plan.stepIf("gift", (order, done) -> done.get(number) == 1, (order, done) -> new Customer.Gift().to(order.customer()));
    return plan.step("charge", (order, done) -> new Pay.Charge(done.id(), order.cents()));
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("customer", new Customer(0, 0, 0)).saga(ORDER)
        .service(Service.of("pay", Pay.class, new Pay(URI.create(config.app("pay")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
