package dev.skald.tidewell;

import dev.skald.api.Plan;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A cart, and the saga that buys it. Amounts are in cents. */
public record Checkout(
    String customer,
    List<Line> lines,
    long walletAmount,
    long cardAmount,
    String card,
    Address address,
    @Nullable String note) {
  private static final int MAX_LINES = 1000;

  /** Reserves, debits, charges and ships, or does none of them. */
  public static final Saga<Checkout, Void> SAGA = within(Duration.ofSeconds(30));

  static Saga<Checkout, Void> within(Duration deadline) {
    return Saga.of("checkout", Checkout.class, plan -> plan(plan.deadline(deadline)));
  }

  private static Result<Void> plan(Plan<Checkout> plan) {
    plan.undoIndependently(); // A dead provider must not hold up the return of stock.
    plan.fairBy("customer");
    plan.each("reserve", Checkout::lines, line -> new Stock.Reserve(line.quantity).to(line.sku));
    plan.step("debit", (cart, done) -> new Wallet.Debit(cart.walletAmount).to(cart.customer));
    Result<Optional<String>> charge =
        plan.stepIf(
            "charge",
            (cart, done) -> cart.cardAmount > 0,
            (cart, done) -> new Payments.Charge(done.id(), cart.cardAmount, cart.card));
    return plan.step("ship", (cart, done) -> cart.ship(done.get(charge)).to(done.id()));
  }

  public Checkout {
    lines = List.copyOf(lines); // Steps can share an input that can't change.
    Require.key("customer", customer);
    Require.that(
        !lines.isEmpty() && lines.size() <= MAX_LINES, "lines must have from 1 to 1,000 entries");
    Require.notNegative("walletAmount", walletAmount);
    Require.notNegative("cardAmount", cardAmount);
    Require.that(walletAmount <= Long.MAX_VALUE - cardAmount, "the total amount would overflow");
    Require.key("card", card);
  }

  /** So many of one item. */
  public record Line(String sku, long quantity) {
    public Line {
      Require.key("sku", sku);
      Require.notNegative("quantity", quantity);
    }
  }

  /** Where the order goes. */
  public record Address(String country) {
    public Address {
      Require.key("country", country);
    }
  }

  private Order.Ship ship(Optional<String> chargeId) {
    return new Order.Ship(
        new Order.Shipment(customer, lines, walletAmount, cardAmount, chargeId.orElse(null)),
        address.country);
  }
}
