package dev.skald.marketplace;

import dev.skald.api.Plan;
import dev.skald.api.Result;
import dev.skald.api.Saga;

/** One line of an order. It holds its units, and sells them only if the whole order completes. */
public record Purchase(String listing, int units) {
  public static final Saga<Purchase, Listing.Quote> SAGA =
      Saga.of("purchase", Purchase.class, Purchase::plan);

  public Purchase {
    if (units < 1) {
      throw new IllegalArgumentException("units must be positive");
    }
  }

  private static Result<Listing.Quote> plan(Plan<Purchase> plan) {
    plan.internal();
    var quote = plan.step("hold", (line, done) -> new Listing.Hold(line.units).to(line.listing));
    plan.pointOfNoReturn(); // A child waits here for its order to decide.
    plan.finish("sell", (line, done) -> new Listing.Sell(line.units).to(line.listing));
    plan.finish(
        "credit",
        (line, done) ->
            new Seller.Credit(done.id(), done.get(quote).cents()).to(done.get(quote).seller()));
    return quote;
  }
}
