package dev.skald.marketplace;

import dev.skald.api.Index;
import dev.skald.api.Plan;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import java.time.Duration;
import java.util.List;

/** A basket from any number of sellers, bought whole or not at all. Its result is its total. */
public record Order(String buyer, String card, String address, List<Purchase> lines) {
  public static final long REVIEW_FROM_CENTS = 50_000;

  /** The first version of the plan, to which {@code skald route} can send new orders back. */
  public static final Saga<Order, Long> WITHOUT_REVIEW =
      Saga.of("order", Order.class, plan -> ship(plan, holdAndPay(plan)));

  public static final Saga<Order, Long> SAGA = Saga.of("order", 2, Order.class, Order::withReview);

  public static final Index<Void> BY_BUYER = Index.of(SAGA, "byBuyer").by("input.buyer", "status");
  public static final Index<Void> WAITING = Index.of(SAGA, "waiting").by("awaiting");

  /** What the fraud desk says of a large order. */
  public enum Verdict {
    PENDING,
    APPROVED,
    REJECTED
  }

  public Order {
    if (lines.isEmpty()
        || lines.stream().map(Purchase::listing).distinct().count() < lines.size()) {
      throw new IllegalArgumentException("an order needs lines, each for a different listing");
    }
  }

  private static Result<Long> withReview(Plan<Order> plan) {
    var total = holdAndPay(plan);
    var review =
        plan.awaitSignalIf(
                "review",
                (order, done) -> done.get(total) >= REVIEW_FROM_CENTS,
                Verdict.class,
                Duration.ofDays(2))
            .matching((order, verdict) -> verdict != Verdict.PENDING);
    plan.require(
        "approved",
        (order, done) -> done.get(review).orElse(Verdict.APPROVED) == Verdict.APPROVED,
        "rejected in review");
    return ship(plan, total);
  }

  private static Result<Long> holdAndPay(Plan<Order> plan) {
    plan.undoIndependently(); // Frees the stock even while a charge is in doubt.
    Result<Long> total =
        plan.children(
                "buy",
                Purchase.SAGA,
                (order, done) -> order.lines,
                Purchase::listing,
                Listing.Quote.class)
            .map(
                quotes ->
                    quotes.stream().mapToLong(Listing.Quote::cents).reduce(0, Math::addExact));
    plan.child(
        "pay",
        Payment.SAGA,
        (order, done) -> new Payment(order.buyer, order.card, done.get(total)));
    return total;
  }

  private static Result<Long> ship(Plan<Order> plan, Result<Long> total) {
    plan.pointOfNoReturn();
    plan.finish("ship", (order, done) -> new Courier.Book(order.address))
        .onRefused("ticket", (order, done, reason) -> new Ticket.Open(reason).to(done.id()));
    return total;
  }
}
