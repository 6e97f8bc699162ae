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
 * notes any beat that is not for a later time than the last, and any turn that is dated back.
 *
 * @param last the due time of the latest beat, or the time at which the first interval was set
 * @param woundAt the time that its latest {@link Wind} read
 */
public record Metronome(long last, long woundAt, int beatsLeft, List<String> wrong) {
  private static final int BEATS = 12;

  /** Starts the interval unless it runs, and has it set again at {@code at}. */
  @Exposed
  public record Wind(String name, long period, long at, Retime retime) implements Event<Metronome> {
    @Override
    public Metronome apply(Metronome metronome, Turn<Metronome> turn) {
      turn.schedule(name, Instant.ofEpochMilli(at), retime);
      long now = turn.now().toEpochMilli();
      List<String> wrong =
          now >= metronome.woundAt
              ? metronome.wrong
              : Lab.with(metronome.wrong, "it read " + now + " after " + metronome.woundAt);
      if (metronome.beatsLeft > 0) {
        return new Metronome(metronome.last, now, metronome.beatsLeft, wrong);
      }
      beatEvery(period, turn);
      return new Metronome(now, now, BEATS, wrong);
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
      return new Metronome(due, metronome.woundAt, metronome.beatsLeft - 1, wrong);
    }
  }

  private static void beatEvery(long period, Turn<Metronome> turn) {
    turn.schedule("beat", Recurrence.every(Duration.ofMillis(period)), new Beat());
  }
}
