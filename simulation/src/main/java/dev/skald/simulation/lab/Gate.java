package dev.skald.simulation.lab;

import dev.skald.api.Callback;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Outcome;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Turn;
import java.util.List;

/**
 * Signals and cancels {@link Challenge}s, sends events that are refused, and notes what happens.
 */
public record Gate(List<Note> notes) {
  /** {@code millis} is by the simulation's own clock. */
  public record Note(String id, String what, long millis) {}

  /** A challenge's last step. */
  public record Pass(String id, int answer) implements Command<Gate, Integer> {
    @Override
    public Reply<Gate, Integer> apply(Gate gate, Turn<Gate> turn) {
      return turn.reply(gate.with(id, "passed"), answer);
    }
  }

  /** Gives a challenge its answer. */
  @Exposed
  public record Answer(String id, int value) implements Event<Gate> {
    @Override
    public Gate apply(Gate gate, Turn<Gate> turn) {
      turn.signal(Challenge.SAGA, id, Challenge.ANSWER, value, new Heard(id, "answer"));
      return gate;
    }
  }

  /** Cancels a challenge. */
  @Exposed
  public record Stop(String id) implements Event<Gate> {
    @Override
    public Gate apply(Gate gate, Turn<Gate> turn) {
      turn.cancel(Challenge.SAGA, id, new Heard(id, "stop"));
      return gate;
    }
  }

  /** Notes "answer taken", "stop refused" and the like. */
  public record Heard(String id, String what) implements Callback<Gate, Void> {
    @Override
    public Gate apply(Gate gate, Outcome<Void> outcome, Turn<Gate> turn) {
      return gate.with(id, what + (outcome instanceof Outcome.Done ? " taken" : " refused"));
    }
  }

  /** Sends a {@link Parcel} to another gate. */
  @Exposed
  public record Forward(String id, String gate) implements Event<Gate> {
    @Override
    public Gate apply(Gate state, Turn<Gate> turn) {
      turn.send(new Parcel(id), gate);
      return state;
    }
  }

  /** It is refused until its id has been mended. */
  public record Parcel(String id) implements Event<Gate> {
    @Override
    public Gate apply(Gate gate, Turn<Gate> turn) throws Refusal {
      if (Lab.strikes(id, Integer.MAX_VALUE)) {
        throw new Refusal("not yet");
      }
      return gate.with(id, "delivered");
    }
  }

  private Gate with(String id, String what) {
    return new Gate(Lab.with(notes, new Note(id, what, Lab.time().trueMillis())));
  }
}
