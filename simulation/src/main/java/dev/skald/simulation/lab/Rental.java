package dev.skald.simulation.lab;

import dev.skald.api.Callback;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Outcome;
import dev.skald.api.Recurrence;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import java.time.Duration;
import java.util.List;

/**
 * Is billed until a schedule deletes it. A saga puts that off, and awaits a later schedule's
 * signal.
 *
 * @param wrong the bills that were due after its end
 */
public record Rental(long endsAt, List<Long> wrong) {
  @Exposed
  public record Begin(String repair, long period, long millis) implements Event<Rental> {
    @Override
    public Rental apply(Rental rental, Turn<Rental> turn) {
      turn.schedule("bill", Recurrence.every(Duration.ofMillis(period)), new Bill());
      turn.schedule("end", turn.now().plusMillis(millis), new End());
      turn.start(Repair.SAGA, repair, new Repair(turn.key(), repair, 2 * millis));
      return new Rental(turn.now().toEpochMilli() + millis, rental.wrong);
    }
  }

  public record Bill() implements Event<Rental> {
    @Override
    public Rental apply(Rental rental, Turn<Rental> turn) {
      long due = turn.dueAt().toEpochMilli();
      return due > rental.endsAt ? new Rental(rental.endsAt, Lab.with(rental.wrong, due)) : rental;
    }
  }

  /** Deletes it, unless that would destroy evidence. */
  public record End() implements Event<Rental> {
    @Override
    public Rental apply(Rental rental, Turn<Rental> turn) {
      turn.cancel("bill");
      if (rental.wrong.isEmpty()) {
        turn.delete();
      }
      return rental;
    }
  }

  /** Without its signal it outlasts any run. */
  public record Repair(String rental, String id, long millis) implements Step<Rental> {
    public static final Saga<Repair, Boolean> SAGA =
        Saga.of(
            "repair",
            Repair.class,
            plan -> {
              plan.step("book", (repair, done) -> repair.to(repair.rental));
              return plan.awaitSignal("over", Boolean.class, Duration.ofDays(300));
            });

    @Override
    public Rental apply(Rental state, Turn<Rental> turn) {
      turn.schedule("finish", turn.now().plusMillis(millis), new Finish(id));
      return state;
    }

    @Override
    public Rental undo(Rental state, Turn<Rental> turn) {
      turn.cancel("finish");
      return state;
    }
  }

  public record Finish(String repair) implements Event<Rental> {
    @Override
    public Rental apply(Rental rental, Turn<Rental> turn) {
      turn.signal(Repair.SAGA, repair, "over", true, new Told());
      return rental;
    }
  }

  /** A saga that is being undone refuses its signal. */
  public record Told() implements Callback<Rental, Void> {
    @Override
    public Rental apply(Rental rental, Outcome<Void> outcome, Turn<Rental> turn) {
      return rental;
    }
  }
}
