package dev.skald.tidewell;

import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Refusal;
import dev.skald.api.Step;
import dev.skald.api.Turn;

/** One item. The two numbers' sum always fits a long, so an undo can't overflow. */
public record Stock(long available, long reserved) {
  /** Adds to what is available. */
  @Exposed
  public record Restock(long quantity) implements Event<Stock> {
    public Restock {
      Require.notNegative("quantity", quantity);
    }

    @Override
    public Stock apply(Stock stock, Turn<Stock> turn) throws Refusal {
      if (quantity > Long.MAX_VALUE - stock.available - stock.reserved) {
        throw new Refusal("the stock would overflow");
      }
      return new Stock(stock.available + quantity, stock.reserved);
    }
  }

  /** Sets stock aside for a checkout. */
  public record Reserve(long quantity) implements Step<Stock> {
    @Override
    public Stock apply(Stock stock, Turn<Stock> turn) throws Refusal {
      if (stock.available < quantity) {
        throw new Refusal("too little of " + turn.key() + " is available");
      }
      return new Stock(stock.available - quantity, stock.reserved + quantity);
    }

    @Override
    public Stock undo(Stock stock, Turn<Stock> turn) {
      return new Stock(stock.available + quantity, stock.reserved - quantity);
    }
  }
}
