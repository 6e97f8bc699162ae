package dev.skald.simulation.lab;

import dev.skald.api.Callback;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Outcome;
import dev.skald.api.Turn;
import java.util.List;

/**
 * Starts sagas and actions, and lists the outcomes that come back, as "id=result" or "id refused".
 */
public record Desk(List<String> outcomes) {
  /** Starts {@link Trip#DIRECT}. The flaw is the callback's. */
  @Exposed
  public record Book(String id, Trip trip, Flaw flaw) implements Event<Desk> {
    @Override
    public Desk apply(Desk desk, Turn<Desk> turn) {
      turn.start(Trip.DIRECT, id, trip, new Booked(id, flaw));
      return desk;
    }
  }

  /** Hears how a trip ended. */
  public record Booked(String id, Flaw flaw) implements Callback<Desk, Integer> {
    @Override
    public Desk apply(Desk desk, Outcome<Integer> outcome, Turn<Desk> turn) {
      return flaw.pass(desk.with(id, outcome));
    }
  }

  /** Sends a letter. The flaw is the callback's. */
  @Exposed
  public record Mail(Post.Letter letter, Flaw flaw) implements Event<Desk> {
    @Override
    public Desk apply(Desk desk, Turn<Desk> turn) {
      turn.call(letter, new Mailed(letter.reference(), flaw));
      return desk;
    }
  }

  /** Has another desk send a letter. */
  @Exposed
  public record Delegate(String to, Post.Letter letter) implements Event<Desk> {
    @Override
    public Desk apply(Desk desk, Turn<Desk> turn) {
      turn.send(new Mail(letter, Flaw.NONE), to);
      return desk;
    }
  }

  /** Hears what became of a letter. */
  public record Mailed(String id, Flaw flaw) implements Callback<Desk, String> {
    @Override
    public Desk apply(Desk desk, Outcome<String> outcome, Turn<Desk> turn) {
      return flaw.pass(desk.with(id, outcome));
    }
  }

  private Desk with(String id, Outcome<?> outcome) {
    String end = outcome instanceof Outcome.Done<?> done ? "=" + done.result() : " refused";
    return new Desk(Lab.with(outcomes, id + end));
  }
}
