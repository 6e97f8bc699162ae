package dev.skald.tickets;

import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Keyed;
import dev.skald.api.Query;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.StepWithResult;
import dev.skald.api.Turn;
import dev.skald.api.View;
import java.util.Optional;

/** One performance. Its seats are numbered from 1, and it has none until it is opened. */
public record Show(int seats, long priceCents, int taken) {
  /** The sale that has each taken seat. It is a collection, so a turn pays for one seat only. */
  private static final Keyed<String> HOLDERS = new Keyed<>("holders", String.class);

  /** Puts the show on sale. */
  @Exposed
  public record Open(int seats, long priceCents) implements Event<Show> {
    public Open {
      if (seats < 1 || priceCents < 1) {
        throw new IllegalArgumentException("seats and priceCents must be positive");
      }
    }

    @Override
    public Show apply(Show show, Turn<Show> turn) throws Refusal {
      if (show.seats > 0) {
        throw new Refusal("the show is already on sale");
      }
      return new Show(seats, priceCents, 0);
    }
  }

  /** Takes a seat for a sale, and gives its price, so that the buyer can't choose that. */
  public record Hold(int seat, String sale) implements StepWithResult<Show, Long> {
    @Override
    public Reply<Show, Long> apply(Show show, Turn<Show> turn) throws Refusal {
      if (seat < 1 || seat > show.seats) {
        throw new Refusal("there is no seat " + seat);
      }
      if (turn.get(HOLDERS, String.valueOf(seat)).isPresent()) {
        throw new Refusal("seat " + seat + " is taken");
      }
      turn.put(HOLDERS, String.valueOf(seat), sale);
      return turn.reply(new Show(show.seats, show.priceCents, show.taken + 1), show.priceCents);
    }

    @Override
    public Show undo(Show show, Long price, Turn<Show> turn) {
      turn.remove(HOLDERS, String.valueOf(seat));
      return new Show(show.seats, show.priceCents, show.taken - 1);
    }
  }

  /** Gives the id of the sale that has a seat, if any does. */
  @Exposed
  public record Holder(int seat) implements Query<Show, Optional<String>> {
    @Override
    public Optional<String> read(Show show, View view) {
      return view.get(HOLDERS, String.valueOf(seat));
    }
  }
}
