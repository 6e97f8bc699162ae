import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

public class Meters {
  public record Firing(long due, long at) {}

  public record Meter(List<Firing> firings) {
    @Exposed
    public record Start() implements Event<Meter> {
      public Meter apply(Meter meter, Turn<Meter> turn) {
        turn.schedule("tick", Recurrence.every(Duration.ofMillis(500)), new Tick());
        return meter;
      }
    }

    public record Tick() implements Event<Meter> {
      public Meter apply(Meter meter, Turn<Meter> turn) {
        var firings = new ArrayList<>(meter.firings);
        firings.add(new Firing(turn.dueAt().toEpochMilli(), System.currentTimeMillis()));
        return new Meter(firings);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("meters").object("meter", new Meter(List.of())));
  }
}
