package dev.skald.marketplace;

import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Index;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.StepWithResult;
import dev.skald.api.Turn;

/** One seller's stock of one product. Units are {@code held} while their order is undecided. */
public record Listing(String seller, long priceCents, int available, int held) {
  public static final Index<Listing> SOLD_OUT =
      Index.of(Listing.class, "soldOut").by("seller").whereBelow("available", 1);

  /** Who is owed how much for the units that were held. */
  public record Quote(String seller, long cents) {}

  @Exposed
  public record Open(String seller, int priceCents, int units) implements Event<Listing> {
    public Open {
      if (seller.isEmpty() || priceCents < 1 || units < 1) {
        throw new IllegalArgumentException("a listing needs a seller, a price and some units");
      }
    }

    @Override
    public Listing apply(Listing listing, Turn<Listing> turn) throws Refusal {
      if (!listing.seller.isEmpty()) {
        throw new Refusal(turn.key() + " is already listed");
      }
      return new Listing(seller, priceCents, units, 0);
    }
  }

  public record Hold(int units) implements StepWithResult<Listing, Quote> {
    @Override
    public Reply<Listing, Quote> apply(Listing listing, Turn<Listing> turn) throws Refusal {
      if (listing.available < units) {
        throw new Refusal("sold out");
      }
      return turn.reply(
          listing.plus(-units, units), new Quote(listing.seller, units * listing.priceCents));
    }

    @Override
    public Listing undo(Listing listing, Quote quote, Turn<Listing> turn) {
      return listing.plus(units, -units);
    }
  }

  public record Sell(int units) implements Event<Listing> {
    @Override
    public Listing apply(Listing listing, Turn<Listing> turn) {
      return listing.plus(0, -units);
    }
  }

  private Listing plus(int moreAvailable, int moreHeld) {
    return new Listing(seller, priceCents, available + moreAvailable, held + moreHeld);
  }
}
