import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.node.Skald;
import dev.skald.tidewell.Tidewell;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;

/** Tidewell, with four kinds of bulk work. One piece in a thousand reports its end to a tally. */
public final class Shop {
  static final int GROUP = 1000;

  /** A plan for each length of wait, so that sagas which start apart can time out together. */
  private static final List<Saga<Piece, Void>> LAPSES =
      IntStream.range(1, 300).mapToObj(n -> holdFor("lapses" + n, Duration.ofSeconds(n))).toList();

  private static final Saga<Piece, Void> WAITS = holdFor("waits", Duration.ofHours(1));

  private static Saga<Piece, Void> holdFor(String name, Duration timeOut) {
    return Saga.of(
        name,
        Piece.class,
        plan -> {
          plan.step("hold", (piece, done) -> new Counter.Hold(piece).to(piece.key()));
          plan.awaitSignal("go", Boolean.class, timeOut);
          return plan.step("take", (piece, done) -> new Counter.Take(piece).to(piece.key()));
        });
  }

  public record Piece(String kind, int number) {
    String key() {
      return "k" + number % 50_000;
    }

    Counter end(Counter counter, Turn<Counter> turn) {
      if (number % GROUP == GROUP - 1) {
        turn.send(new Counter.Add(), kind);
      }
      return new Counter(counter.count + 1);
    }
  }

  public record Counter(long count) {
    /** Sets up the group of pieces that begins with {@code first}. */
    @Exposed
    public record Prepare(String kind, int first, long dueAt) implements Event<Counter> {
      public Counter apply(Counter counter, Turn<Counter> turn) {
        int seconds = (int) (dueAt - turn.now().toEpochMilli()) / 1000;
        for (int i = first; i < first + GROUP; i++) {
          Piece piece = new Piece(kind, i);
          switch (kind) {
            case "time-outs" -> turn.start(LAPSES.get(seconds), "s" + i, piece);
            case "signals" -> turn.start(WAITS, "s" + i, piece);
            case "schedules" -> turn.send(new Remind(piece, dueAt), piece.key());
            default -> {}
          }
        }
        turn.schedule("fan-out", Instant.ofEpochMilli(dueAt), new FanOut(kind, first));
        return counter;
      }
    }

    public record FanOut(String kind, int first) implements Event<Counter> {
      public Counter apply(Counter counter, Turn<Counter> turn) {
        for (int i = first; i < first + GROUP; i++) {
          Piece piece = new Piece(kind, i);
          switch (kind) {
            case "signals" -> turn.signal(WAITS, "s" + i, "go", true);
            case "events" -> turn.send(new End(piece), piece.key());
            default -> {}
          }
        }
        return counter;
      }
    }

    public record Remind(Piece piece, long dueAt) implements Event<Counter> {
      public Counter apply(Counter counter, Turn<Counter> turn) {
        turn.schedule("r" + piece.number, Instant.ofEpochMilli(dueAt), new End(piece));
        return counter;
      }
    }

    public record End(Piece piece) implements Event<Counter> {
      public Counter apply(Counter counter, Turn<Counter> turn) {
        return piece.end(counter, turn);
      }
    }

    public record Add() implements Event<Counter> {
      public Counter apply(Counter counter, Turn<Counter> turn) {
        return new Counter(counter.count + 1);
      }
    }

    public record Hold(Piece piece) implements Step<Counter> {
      public Counter apply(Counter counter, Turn<Counter> turn) {
        return new Counter(counter.count - 1);
      }

      public Counter undo(Counter counter, Turn<Counter> turn) {
        return piece.end(counter, turn);
      }
    }

    public record Take(Piece piece) implements Step<Counter> {
      public Counter apply(Counter counter, Turn<Counter> turn) {
        return piece.end(counter, turn);
      }

      public Counter undo(Counter counter, Turn<Counter> turn) {
        return new Counter(counter.count - 1);
      }
    }
  }

  public static void main(String[] args) {
    URI provider = URI.create(System.getProperty("provider"));
    App app = Tidewell.app(provider).object("counter", new Counter(0)).saga(WAITS);
    Skald.run(args, config -> LAPSES.stream().reduce(app, App::saga, (one, other) -> other));
  }
}
