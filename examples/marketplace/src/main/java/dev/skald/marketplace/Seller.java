package dev.skald.marketplace;

import dev.skald.api.Event;
import dev.skald.api.Index;
import dev.skald.api.Keyed;
import dev.skald.api.Refusal;
import dev.skald.api.Step;
import dev.skald.api.Turn;

/** What the marketplace owes a seller. */
public record Seller(long cents) {
  public static final Index<Seller> OWED = Index.of(Seller.class, "owed").whereAbove("cents", 0);

  /** What each purchase earned. It grows, so it is a collection and not a part of the state. */
  private static final Keyed<Long> SALES = new Keyed<>("sales", Long.class);

  public record Credit(String purchase, long cents) implements Event<Seller> {
    @Override
    public Seller apply(Seller seller, Turn<Seller> turn) {
      turn.put(SALES, purchase, cents);
      return new Seller(seller.cents + cents);
    }
  }

  public record Debit(long cents) implements Step<Seller> {
    @Override
    public Seller apply(Seller seller, Turn<Seller> turn) throws Refusal {
      if (seller.cents < cents) {
        throw new Refusal("the seller is not owed that much");
      }
      return new Seller(seller.cents - cents);
    }

    @Override
    public Seller undo(Seller seller, Turn<Seller> turn) {
      return new Seller(seller.cents + cents);
    }
  }
}
