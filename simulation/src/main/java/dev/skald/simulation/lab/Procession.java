package dev.skald.simulation.lab;

import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Turn;
import dev.skald.testkit.cluster.Delay;
import java.time.Instant;
import java.util.List;

/**
 * Has more schedules than a backlog keeps in memory, which may be slow, and one that may throw. It
 * notes any of the others that fires out of order.
 */
public record Procession(int passed, int left, List<String> wrong) {
  /** Sets {@code count} schedules a millisecond apart, whose names are in no order. */
  @Exposed
  public record Form(int count, long at, long micros, Flaw flaw) implements Event<Procession> {
    @Override
    public Procession apply(Procession procession, Turn<Procession> turn) {
      if (procession.left > 0) {
        return procession;
      }
      turn.schedule("straggler", Instant.ofEpochMilli(at), new Straggle(flaw));
      for (int i = 0; i < count; i++) {
        turn.schedule("p" + i * 761 % count, Instant.ofEpochMilli(at + i), new Pass(i, micros));
      }
      return new Procession(0, count + 1, procession.wrong);
    }
  }

  /** One in its order. */
  public record Pass(int number, long micros) implements Event<Procession> {
    @Override
    public Procession apply(Procession procession, Turn<Procession> turn) {
      Delay.thisTurn(micros);
      List<String> wrong =
          number == procession.passed
              ? procession.wrong
              : Lab.with(procession.wrong, number + " came in place of " + procession.passed);
      return new Procession(number + 1, procession.left - 1, wrong);
    }
  }

  /** The one that the others pass while it throws. */
  public record Straggle(Flaw flaw) implements Event<Procession> {
    @Override
    public Procession apply(Procession procession, Turn<Procession> turn) {
      return flaw.pass(new Procession(procession.passed, procession.left - 1, procession.wrong));
    }
  }
}
