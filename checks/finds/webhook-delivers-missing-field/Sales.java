import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.*;

/** A webhook that passes a payment's id on, in a signal or a message that requires it. */
public class Sales {
  public record Order(String payment, long shipped) {
    public record Ship(String payment) implements Step<Order> {
      public Order apply(Order order, Turn<Order> turn) {
        return new Order(payment, order.shipped + 1);
      }

      public Order undo(Order order, Turn<Order> turn) {
        return new Order("", order.shipped - 1);
      }
    }
  }

  public record Customer(String card) {
    @Exposed
    public record SetCard(String card) implements Event<Customer> {
      public Customer apply(Customer customer, Turn<Customer> turn) {
        return new Customer(card);
      }
    }
  }

  public record Sale() {}

  public record Paid(String payment) {}

  public record News(String type, long created, String subject, String payment, String card) {}

  static final Saga<Sale, Void> SALE = Saga.of("sale", Sale.class, plan -> {
    var paid = plan.awaitSignal("paid", Paid.class, Duration.ofMinutes(10));
    return plan.step("ship", (sale, done) -> new Order.Ship(done.get(paid).payment()).to(done.id()));
  });

  static Delivery deliver(News event) {
    return event.type().equals("paid")
        ? Delivery.signal(SALE, event.subject(), "paid", new Paid(event.payment()))
        : Delivery.call(new Customer.SetCard(event.card()), event.subject(), "e1", Instant.ofEpochSecond(event.created()));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("sales").object("order", new Order("", 0)).object("customer", new Customer(""))
        .saga(SALE).webhook("bank", (header, body, now) -> true, News.class, Sales::deliver));
  }
}
