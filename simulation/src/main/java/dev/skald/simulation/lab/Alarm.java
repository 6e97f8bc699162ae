package dev.skald.simulation.lab;

import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Recurrence;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Knows which schedules it has set, and notes any that fires early, twice or after its removal,
 * skips an occurrence, or is replaced while one is due.
 */
public record Alarm(Map<String, Armed> armed, int rings, List<String> wrong) {
  /**
   * A schedule, told from others of its name by {@code token}, that must not ring before {@code
   * due}.
   */
  public record Armed(int token, long due, long period, int ringsLeft) {}

  /** Sets or replaces a schedule that rings once, at {@code at} in epoch milliseconds. */
  @Exposed
  public record Once(String name, int token, long at, Flaw flaw) implements Event<Alarm> {
    @Override
    public Alarm apply(Alarm alarm, Turn<Alarm> turn) {
      turn.schedule(name, Instant.ofEpochMilli(at), new Ring(name, token, flaw));
      return alarm.replacing(name, turn).with(name, new Armed(token, at, 0, 1));
    }
  }

  /** Sets or replaces a schedule that rings every {@code period} milliseconds, so many times. */
  @Exposed
  public record Repeat(String name, int token, long period, int times, Flaw flaw)
      implements Event<Alarm> {
    @Override
    public Alarm apply(Alarm alarm, Turn<Alarm> turn) {
      turn.schedule(name, Recurrence.every(Duration.ofMillis(period)), new Ring(name, token, flaw));
      long first = turn.now().toEpochMilli() + period;
      return alarm.replacing(name, turn).with(name, new Armed(token, first, period, times));
    }
  }

  /** Cancels a schedule, if it is there. */
  @Exposed
  public record Disarm(String name) implements Event<Alarm> {
    @Override
    public Alarm apply(Alarm alarm, Turn<Alarm> turn) {
      turn.cancel(name);
      return alarm.with(name, null);
    }
  }

  /** Deletes the alarm with its schedules, unless that would destroy evidence. */
  @Exposed
  public record Scrap() implements Event<Alarm> {
    @Override
    public Alarm apply(Alarm alarm, Turn<Alarm> turn) {
      if (alarm.wrong.isEmpty()) {
        turn.delete();
      }
      return alarm;
    }
  }

  /** Has another alarm set, by an event. */
  @Exposed
  public record Forward(String to, Once once) implements Event<Alarm> {
    @Override
    public Alarm apply(Alarm alarm, Turn<Alarm> turn) {
      turn.send(once, to);
      return alarm;
    }
  }

  /** A saga that sets a schedule. If it is undone it sets another, or has the alarm scrapped. */
  public record Snooze(String alarm, Once set, @Nullable Once onUndo, boolean kept)
      implements Step<Alarm> {
    public static final Saga<Snooze, Void> SAGA =
        Saga.of(
            "snooze",
            Snooze.class,
            plan -> {
              Result<Void> set = plan.step("set", (snooze, done) -> snooze.to(snooze.alarm));
              plan.require("kept", (snooze, done) -> snooze.kept, "it is not kept");
              return set;
            });

    @Override
    public Alarm apply(Alarm state, Turn<Alarm> turn) {
      return set.apply(state, turn);
    }

    @Override
    public Alarm undo(Alarm state, Turn<Alarm> turn) {
      if (onUndo != null) {
        return onUndo.apply(state, turn);
      }
      turn.send(new Scrap(), turn.key());
      return new Disarm(set.name).apply(state, turn);
    }
  }

  /** One occurrence. */
  public record Ring(String name, int token, Flaw flaw) implements Event<Alarm> {
    @Override
    public Alarm apply(Alarm alarm, Turn<Alarm> turn) {
      Armed set = alarm.armed.get(name);
      if (set == null || set.token != token) {
        return alarm.blame(name + " #" + token + " rang, but is not set");
      }
      long early = set.due - Lab.time().trueMillis();
      Alarm next = early > 0 ? alarm.blame(name + " rang " + early + " ms early") : alarm;
      long skipped = turn.dueAt().toEpochMilli() - set.due;
      if (set.period > 0 && skipped != 0) {
        next = next.blame(name + " rang for a time " + skipped + " ms after its next occurrence");
      }
      Armed rest = new Armed(token, set.due + set.period, set.period, set.ringsLeft - 1);
      if (rest.ringsLeft == 0 && set.period > 0) {
        turn.cancel(name);
      }
      Map<String, Armed> armed = Lab.with(next.armed, name, rest.ringsLeft == 0 ? null : rest);
      return flaw.pass(new Alarm(armed, next.rings + 1, next.wrong));
    }
  }

  /** Judges the schedule that a turn replaces by that turn's own time. */
  private Alarm replacing(String name, Turn<Alarm> turn) {
    Armed old = armed.get(name);
    long overdue = old == null ? -1 : turn.now().toEpochMilli() - old.due;
    return overdue < 0 ? this : blame(name + " was replaced " + overdue + " ms after it was due");
  }

  private Alarm with(String name, @Nullable Armed set) {
    return new Alarm(Lab.with(armed, name, set), rings, wrong);
  }

  private Alarm blame(String what) {
    return new Alarm(armed, rings, Lab.with(wrong, what));
  }
}
