import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** The address is only in the saga's input. */
public class Shop {
  public record Order(String address) {}

  static final Saga<Order, String> BUY = Saga.of("buy", Order.class, plan -> {
    plan.awaitSignal("paid", String.class, Duration.ofHours(1));
    return plan.awaitSignal("sent", String.class, Duration.ofHours(1));
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").saga(BUY));
  }
}
