package dev.skald.tidewell;

import dev.skald.api.Refusal;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of one checkout, under the checkout's id. */
public record Order(@Nullable Shipment shipment) {
  /** What was bought, and how it was paid for. {@code chargeId} is null if no card was charged. */
  public record Shipment(
      String customer,
      List<Checkout.Line> lines,
      long walletAmount,
      long cardAmount,
      @Nullable String chargeId) {}

  /** Creates the shipment. */
  public record Ship(Shipment shipment, String country) implements Step<Order> {
    @Override
    public Order apply(Order order, Turn<Order> turn) throws Refusal {
      if (country.equals("ZZ")) {
        throw new Refusal("nothing ships to ZZ");
      }
      return new Order(shipment);
    }

    @Override
    public Order undo(Order order, Turn<Order> turn) {
      return new Order(null);
    }
  }
}
