import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionStage;

/** An order pays a fee unless its customer is a member, and then pays each of its sellers. */
public class Market {
  public record Receipt(String id) {}

  public record Pay(URI api) {
    public record Charge(String ref) implements HttpAction<Pay, String>, ExternalStep<Pay, String> {
      public Http.Request request(Pay pay, Attempt attempt) {
        return Http.post(pay.api().resolve("/charge"), this);
      }

      public String read(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return answer.json(Receipt.class).id();
      }

      public CompletionStage<?> undo(Pay pay, String charge, Attempt attempt) {
        return attempt.http(Http.post(pay.api().resolve("/refund"), this), this::read);
      }
    }
  }

  public record Customer(boolean member) {
    @Exposed
    public record Join() implements Event<Customer> {
      public Customer apply(Customer customer, Turn<Customer> turn) {
        return new Customer(true);
      }
    }

    public record IsMember() implements StepWithResult<Customer, Boolean> {
      public Reply<Customer, Boolean> apply(Customer customer, Turn<Customer> turn) {
        return turn.reply(customer, customer.member());
      }

      public Customer undo(Customer customer, Boolean member, Turn<Customer> turn) {
        return customer;
      }
    }
  }

  public record Order(String customer, List<String> sellers) {}

  static final Saga<Order, List<String>> ORDER = Saga.of("order", Order.class, plan -> {
    var member = plan.step("member", (order, done) -> new Customer.IsMember().to(order.customer()));
    plan.stepIf("fee", (order, done) -> !done.get(member), (order, done) -> new Pay.Charge("fee"));
    return plan.each("sellers", Order::sellers, Pay.Charge::new);
  });

  public static void main(String[] args) {
    var lifetime = Duration.ofSeconds(10);
    Skald.run(args, config -> App.named("market").object("customer", new Customer(false)).saga(ORDER)
        .service(Service.of("pay", Pay.class, new Pay(URI.create(config.app("pay")))).withKeyLifetime(lifetime)));
  }
}
