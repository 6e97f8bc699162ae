package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Refusal;
import dev.skald.api.Turn;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

/** A test sends and reads the same values that a handler sees. */
class ExactAnswersTest {
  public record Gauge(double level, OptionalInt limit) {
    @Exposed
    public record Adjust(double level, OptionalInt limit) implements Event<Gauge> {
      @Override
      public Gauge apply(Gauge gauge, Turn<Gauge> turn) {
        return new Gauge(level, limit);
      }
    }
  }

  private final Sim sim = Sim.of(App.named("g").object("gauge", new Gauge(1, OptionalInt.of(1))));

  @Test
  void aNegativeZeroKeepsItsSign() throws Refusal {
    sim.send(new Gauge.Adjust(-0.0, OptionalInt.of(2)), "a");
    assertThat(sim.state(Gauge.class, "a")).isEqualTo(new Gauge(-0.0, OptionalInt.of(2)));
  }

  @Test
  void anEmptyOptionalIntCanBeSent() throws Refusal {
    sim.send(new Gauge.Adjust(2, OptionalInt.empty()), "a");
    assertThat(sim.state(Gauge.class, "a")).isEqualTo(new Gauge(2, OptionalInt.empty()));
  }
}
