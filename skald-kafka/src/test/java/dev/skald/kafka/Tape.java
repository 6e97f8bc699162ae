package dev.skald.kafka;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.node.Skald;

/** The tests' application. A tape expects the numbers from 0 up, and counts any that is amiss. */
public record Tape(long length, long amiss) {
  @Exposed
  public record Append(long n) implements Event<Tape> {
    @Override
    public Tape apply(Tape tape, Turn<Tape> turn) throws Refusal {
      if (n < 0) {
        throw new Refusal("no negative numbers");
      }
      return new Tape(tape.length + 1, tape.amiss + (n == tape.length ? 0 : 1));
    }
  }

  /** Another name for {@link Append}. */
  @Exposed
  public record Add(long n) implements Event<Tape> {
    @Override
    public Tape apply(Tape tape, Turn<Tape> turn) throws Refusal {
      return new Append(n).apply(tape, turn);
    }
  }

  @Exposed
  public record Jam() implements Event<Tape> {
    @Override
    public Tape apply(Tape tape, Turn<Tape> turn) {
      throw new IllegalStateException("jammed");
    }
  }

  public record Extend(long by) implements Step<Tape> {
    @Override
    public Tape apply(Tape tape, Turn<Tape> turn) {
      return new Tape(tape.length + by, tape.amiss);
    }

    @Override
    public Tape undo(Tape tape, Turn<Tape> turn) {
      return new Tape(tape.length - by, tape.amiss);
    }
  }

  public record Splice(String tape, long by) {}

  static App app() {
    return App.named("tapes")
        .object("tape", new Tape(0, 0))
        .saga(
            Saga.of(
                "splice",
                Splice.class,
                plan -> plan.step("extend", (s, done) -> new Extend(s.by).to(s.tape))));
  }

  static String append(long n) {
    return "{\"n\":" + n + "}";
  }

  public static void main(String[] args) {
    Skald.run(args, config -> app());
  }
}
