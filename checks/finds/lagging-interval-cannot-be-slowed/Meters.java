import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** A meter takes a sample, which costs 40 ms, as often as its client says. */
public class Meters {
  public record Meter(int samples) {
    @Exposed
    public record Pace(int millis) implements Event<Meter> {
      public Meter apply(Meter meter, Turn<Meter> turn) {
        turn.schedule("sample", Recurrence.every(Duration.ofMillis(millis)), new Sample());
        return meter;
      }
    }

    public record Sample() implements Event<Meter> {
      public Meter apply(Meter meter, Turn<Meter> turn) {
        long end = System.nanoTime() + 40_000_000;
        while (System.nanoTime() < end) {
          Thread.onSpinWait();
        }
        return new Meter(meter.samples + 1);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("meters").object("meter", new Meter(0)));
  }
}
