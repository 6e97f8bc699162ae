package dev.skald.simulation.lab;

import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Recurrence;
import dev.skald.api.Turn;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * Has an interval that its other schedules set again, which may be set for the past or throw. It
 * notes any beat that is not for a later time than the last.
 *
 * @param last the due time of the latest beat, or the time at which the first interval was set
 */
public record Metronome(long last, int beatsLeft, List<String> wrong) {
  private static final int BEATS = 12;

  /** Starts the interval unless it runs, and has it set again at {@code at}. */
  @Exposed
  public record Wind(String name, long period, long at, Retime retime) implements Event<Metronome> {
    @Override
    public Metronome apply(Metronome metronome, Turn<Metronome> turn) {
      turn.schedule(name, Instant.ofEpochMilli(at), retime);
      if (metronome.beatsLeft > 0) {
        return metronome;
      }
      beatEvery(period, turn);
      return new Metronome(turn.now().toEpochMilli(), BEATS, metronome.wrong);
    }
  }

  /** Sets the interval again, if it still runs. */
  public record Retime(long period, Flaw flaw) implements Event<Metronome> {
    @Override
    public Metronome apply(Metronome metronome, Turn<Metronome> turn) {
      if (metronome.beatsLeft > 0) {
        beatEvery(period, turn);
      }
      return flaw.pass(metronome);
    }
  }

  /** One occurrence of the interval. */
  public record Beat() implements Event<Metronome> {
    @Override
    public Metronome apply(Metronome metronome, Turn<Metronome> turn) {
      long due = turn.dueAt().toEpochMilli();
      if (metronome.beatsLeft == 1) {
        turn.cancel("beat");
      }
      List<String> wrong =
          due > metronome.last
              ? metronome.wrong
              : Lab.with(metronome.wrong, "it beat for " + due + " after " + metronome.last);
      return new Metronome(due, metronome.beatsLeft - 1, wrong);
    }
  }

  private static void beatEvery(long period, Turn<Metronome> turn) {
    turn.schedule("beat", Recurrence.every(Duration.ofMillis(period)), new Beat());
  }
}
