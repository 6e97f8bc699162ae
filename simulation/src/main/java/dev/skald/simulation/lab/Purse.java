package dev.skald.simulation.lab;

import dev.skald.api.Event;
import dev.skald.api.Refusal;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import java.util.List;

/** Notes each payment that has come back to it, by an undo or by a webhook's fallback. */
public record Purse(List<String> returned) {
  /** A webhook's fallback. */
  public record Credit(String payment) implements Event<Purse> {
    @Override
    public Purse apply(Purse purse, Turn<Purse> turn) {
      return new Purse(Lab.with(purse.returned, payment));
    }
  }

  /** A step whose undo gives the payment back. */
  public record Keep(String payment, boolean refuse) implements Step<Purse> {
    @Override
    public Purse apply(Purse purse, Turn<Purse> turn) throws Refusal {
      if (refuse) {
        throw new Refusal("asked to refuse");
      }
      return purse;
    }

    @Override
    public Purse undo(Purse purse, Turn<Purse> turn) {
      return new Purse(Lab.with(purse.returned, payment));
    }
  }

  /** A step whose undo gives nothing back. */
  public record Pack() implements Step<Purse> {
    @Override
    public Purse apply(Purse purse, Turn<Purse> turn) {
      return purse;
    }

    @Override
    public Purse undo(Purse purse, Turn<Purse> turn) {
      return purse;
    }
  }
}
