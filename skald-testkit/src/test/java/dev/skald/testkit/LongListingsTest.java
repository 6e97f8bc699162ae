package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Refusal;
import dev.skald.api.Turn;
import org.junit.jupiter.api.Test;

class LongListingsTest {
  public record Door() {
    @Exposed
    public record Visit(int first, int count) implements Event<Door> {
      @Override
      public Door apply(Door door, Turn<Door> turn) {
        for (int i = first; i < first + count; i++) {
          turn.send(new Knock(), "door" + i);
        }
        return door;
      }
    }

    public record Knock() implements Event<Door> {
      @Override
      public Door apply(Door door, Turn<Door> turn) throws Refusal {
        throw new Refusal("nobody is in");
      }
    }
  }

  @Test
  void aTestSeesAllStalledWorkAndNotOnlyItsFirstPage() throws Refusal {
    Sim sim = Sim.of(App.named("street").object("door", new Door()));
    for (int first = 0; first < 1500; first += 500) {
      sim.send(new Door.Visit(first, 500), "postman");
    }
    sim.settle();

    assertThat(sim.refusedMessages()).hasSize(1500).doesNotHaveDuplicates();
    assertThat(sim.stalled()).hasSize(1500);
  }
}
