package dev.skald.marketplace;

import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Index;
import dev.skald.api.Turn;

/** A problem with a paid order, for the support staff. Its key is the order's id. */
public record Ticket(String problem) {
  public static final Index<Ticket> OPEN = Index.of(Ticket.class, "open").wherePresent("problem");

  public record Open(String problem) implements Event<Ticket> {
    @Override
    public Ticket apply(Ticket ticket, Turn<Ticket> turn) {
      return new Ticket(problem);
    }
  }

  @Exposed
  public record Close() implements Event<Ticket> {
    @Override
    public Ticket apply(Ticket ticket, Turn<Ticket> turn) {
      turn.delete();
      return ticket;
    }
  }
}
