package dev.skald.tidewell.nuisance;

import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Keyed;
import dev.skald.api.Recurrence;
import dev.skald.api.Reply;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/** An object with one handler for each mistake that an application might make. */
public record Nuisance(long turns) {
  private static final Keyed<Integer> ENTRIES = new Keyed<>("entries", Integer.class);

  public static App addTo(App app) {
    return app.object("nuisance", new Nuisance(0))
        .service(
            Service.of("sluggard", Sluggard.class, new Sluggard())
                .withKeyLifetime(Duration.ofHours(3)));
  }

  private Nuisance counted() {
    return new Nuisance(turns + 1);
  }

  /** Waits, and ignores interruption, as badly written code does. */
  static void block(long millis) {
    for (long end = System.nanoTime() + millis * 1_000_000; end - System.nanoTime() > 0; ) {
      Thread.interrupted();
      LockSupport.parkNanos(end - System.nanoTime());
    }
  }

  /** Computes for that long. */
  @Exposed
  public record Spin(long millis) implements Event<Nuisance> {
    @Override
    public Nuisance apply(Nuisance nuisance, Turn<Nuisance> turn) {
      for (long end = System.nanoTime() + millis * 1_000_000; end - System.nanoTime() > 0; ) {
        Thread.onSpinWait();
      }
      return nuisance.counted();
    }
  }

  /** Spins once a second from now on. */
  @Exposed
  public record Repeat(long millis) implements Event<Nuisance> {
    @Override
    public Nuisance apply(Nuisance nuisance, Turn<Nuisance> turn) {
      turn.schedule("spin", Recurrence.every(Duration.ofSeconds(1)), new Spin(millis));
      return nuisance;
    }
  }

  /** Asks for so many actions that block. */
  @Exposed
  public record Delegate(int count, long millis) implements Event<Nuisance> {
    @Override
    public Nuisance apply(Nuisance nuisance, Turn<Nuisance> turn) {
      for (int i = 0; i < count; i++) {
        turn.call(new Sluggard.Dawdle(millis));
      }
      return nuisance;
    }
  }

  /** Does not return within a day. */
  @Exposed
  public record Hang() implements Event<Nuisance> {
    @Override
    public Nuisance apply(Nuisance nuisance, Turn<Nuisance> turn) {
      block(Duration.ofDays(1).toMillis());
      return nuisance;
    }
  }

  /** Sends an event that always throws to each of so many objects. */
  @Exposed
  public record Spray(int count) implements Event<Nuisance> {
    @Override
    public Nuisance apply(Nuisance nuisance, Turn<Nuisance> turn) {
      for (int i = 0; i < count; i++) {
        turn.send(new Fail(), turn.key() + "-" + i);
      }
      return nuisance;
    }
  }

  /** Always throws. */
  public record Fail() implements Event<Nuisance> {
    @Override
    public Nuisance apply(Nuisance nuisance, Turn<Nuisance> turn) {
      throw new IllegalStateException("This handler always fails");
    }
  }

  /** Sends itself on twice, among a thousand objects. */
  @Exposed
  public record Breed(long seed) implements Event<Nuisance> {
    @Override
    public Nuisance apply(Nuisance nuisance, Turn<Nuisance> turn) {
      for (long child = 1; child <= 2; child++) {
        long next = Math.floorMod(seed * 48_271 + child, Integer.MAX_VALUE);
        turn.send(new Breed(next), "breeder-" + next % 1000);
      }
      return nuisance.counted();
    }
  }

  /** Adds so many entries, numbered from {@code first}. */
  @Exposed
  public record Fill(int first, int count) implements Event<Nuisance> {
    @Override
    public Nuisance apply(Nuisance nuisance, Turn<Nuisance> turn) {
      for (int i = first; i < first + count; i++) {
        turn.put(ENTRIES, Integer.toString(1_000_000_000 + i), i);
      }
      return nuisance.counted();
    }
  }

  /** Removes the first entries, as the reader of a queue would, and gives their number. */
  @Exposed
  public record Take(int count) implements Command<Nuisance, Integer> {
    @Override
    public Reply<Nuisance, Integer> apply(Nuisance nuisance, Turn<Nuisance> turn) {
      List<Map.Entry<String, Integer>> page = turn.page(ENTRIES, "", count);
      page.forEach(entry -> turn.remove(ENTRIES, entry.getKey()));
      return new Reply<>(nuisance.counted(), page.size());
    }
  }

  /** Deletes the object, with all its entries. */
  @Exposed
  public record Vanish() implements Event<Nuisance> {
    @Override
    public Nuisance apply(Nuisance nuisance, Turn<Nuisance> turn) {
      turn.delete();
      return nuisance;
    }
  }
}
