package dev.skald.simulation;

import dev.skald.api.Action;
import dev.skald.api.Attempt;
import dev.skald.api.Callback;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Keyed;
import dev.skald.api.Outcome;
import dev.skald.api.Recurrence;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.testkit.cluster.Delay;
import dev.skald.testkit.cluster.Hang;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** An object whose handlers misbehave. {@code digest} depends on the order of its turns. */
public record Pest(long turns, long digest) {
  public static final Keyed<Long> ENTRIES = new Keyed<>("entries", Long.class);

  /** Takes one step on a pest. */
  static final Saga<Poke, Void> POKE =
      Saga.of("poke", Poke.class, plan -> plan.step("poke", (poke, done) -> poke.to(poke.key)));

  /** Counts the runs of {@link Hangs}, which no state can, since they never end. */
  static final ThreadLocal<int[]> HANGS = ThreadLocal.withInitial(() -> new int[1]);

  Pest plus(long mark) {
    return new Pest(turns + 1, (digest * 31 + mark) % 1_000_000_007);
  }

  @Exposed
  public record Work(long micros, long mark) implements Event<Pest> {
    @Override
    public Pest apply(Pest pest, Turn<Pest> turn) {
      Delay.thisTurn(micros);
      turn.put(ENTRIES, "sum", turn.get(ENTRIES, "sum").orElse(0L) + mark);
      return pest.plus(mark);
    }
  }

  @Exposed
  public record Quick(long mark) implements Event<Pest> {
    @Override
    public Pest apply(Pest pest, Turn<Pest> turn) {
      return pest.plus(mark);
    }
  }

  public record Poke(String key, long micros) implements Step<Pest> {
    @Override
    public Pest apply(Pest pest, Turn<Pest> turn) throws Refusal {
      Delay.thisTurn(micros);
      return pest.plus(0);
    }

    @Override
    public Pest undo(Pest pest, Turn<Pest> turn) {
      return new Pest(pest.turns - 1, pest.digest);
    }
  }

  /** Sends {@code count} slow events to one pest, and a quick one after each. */
  @Exposed
  public record Pass(String to, int count, long micros) implements Event<Pest> {
    @Override
    public Pest apply(Pest pest, Turn<Pest> turn) {
      for (int i = 0; i < count; i++) {
        turn.send(new Work(micros, 2L * i), to);
        turn.send(new Quick(2L * i + 1), to);
      }
      return pest;
    }
  }

  @Exposed
  public record Repeat(long periodMillis, long micros) implements Event<Pest> {
    @Override
    public Pest apply(Pest pest, Turn<Pest> turn) {
      turn.schedule("work", Recurrence.every(Duration.ofMillis(periodMillis)), new Work(micros, 1));
      return pest;
    }
  }

  /** Sets {@code count} quick schedules, all for one instant. */
  @Exposed
  public record Remind(int count, long at) implements Event<Pest> {
    @Override
    public Pest apply(Pest pest, Turn<Pest> turn) {
      for (int i = 0; i < count; i++) {
        turn.schedule("r" + i, Instant.ofEpochMilli(at), new Quick(0));
      }
      return pest;
    }
  }

  /** A service whose action takes 100 ms to return its stage. */
  public static final class Sluggard {
    public record Dawdle() implements Action<Sluggard, Long> {
      @Override
      public CompletionStage<Long> run(Sluggard service, Attempt attempt) {
        Delay.thisTurn(100_000);
        return CompletableFuture.completedFuture(1L);
      }
    }
  }

  @Exposed
  public record Delegate(int count) implements Event<Pest> {
    @Override
    public Pest apply(Pest pest, Turn<Pest> turn) {
      for (int i = 0; i < count; i++) {
        turn.call(new Sluggard.Dawdle(), new Delegated());
      }
      return pest;
    }
  }

  public record Delegated() implements Callback<Pest, Long> {
    @Override
    public Pest apply(Pest pest, Outcome<Long> outcome, Turn<Pest> turn) {
      return outcome instanceof Outcome.Done<Long> ? pest.plus(0) : pest;
    }
  }

  @Exposed
  public record Hangs() implements Event<Pest> {
    @Override
    public Pest apply(Pest pest, Turn<Pest> turn) {
      HANGS.get()[0]++;
      Hang.thisTurn();
      return pest;
    }
  }

  /** Sends an event to each of {@code count} pests, which throws until a given time. */
  @Exposed
  public record Spray(int count, long until) implements Event<Pest> {
    @Override
    public Pest apply(Pest pest, Turn<Pest> turn) {
      for (int i = 0; i < count; i++) {
        turn.send(new Throws(until), turn.key() + "-" + i);
      }
      return pest;
    }
  }

  public record Throws(long until) implements Event<Pest> {
    @Override
    public Pest apply(Pest pest, Turn<Pest> turn) {
      if (turn.now().toEpochMilli() < until) {
        throw new IllegalStateException("not yet");
      }
      return pest.plus(0);
    }
  }

  /** Sends itself twice, among so many pests. */
  @Exposed
  public record Breed(long seed, int pests) implements Event<Pest> {
    @Override
    public Pest apply(Pest pest, Turn<Pest> turn) {
      for (long child = 1; child <= 2; child++) {
        long next = (seed * 48_271 + child) % Integer.MAX_VALUE;
        turn.send(new Breed(next, pests), "b" + next % pests);
      }
      return pest.plus(0);
    }
  }

  @Exposed
  public record Fill(int from, int count) implements Event<Pest> {
    @Override
    public Pest apply(Pest pest, Turn<Pest> turn) {
      for (int i = from; i < from + count; i++) {
        turn.put(ENTRIES, "e" + i, 1L);
      }
      return pest.plus(0);
    }
  }

  /** Removes the first entries, as a queue's reader would, and gives their number. */
  @Exposed
  public record Take(int count) implements Command<Pest, Integer> {
    @Override
    public Reply<Pest, Integer> apply(Pest pest, Turn<Pest> turn) {
      List<Map.Entry<String, Long>> page = turn.page(ENTRIES, "", count);
      page.forEach(entry -> turn.remove(ENTRIES, entry.getKey()));
      return new Reply<>(pest, page.size());
    }
  }

  @Exposed
  public record Vanish() implements Event<Pest> {
    @Override
    public Pest apply(Pest pest, Turn<Pest> turn) {
      turn.delete();
      return pest;
    }
  }
}
